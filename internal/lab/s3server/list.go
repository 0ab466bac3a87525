package s3server

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/url"
	"strconv"
	"unicode/utf8"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// listTimeLayout shows whole seconds, as S3 does, so that a listing agrees with Last-Modified.
const listTimeLayout = "2006-01-02T15:04:05Z"

var listParameters = []string{
	"list-type", "prefix", "delimiter", "max-keys", "encoding-type",
	"marker",                                           // version 1
	"start-after", "continuation-token", "fetch-owner", // version 2
}

// listResult is the reply to both versions of the call.
type listResult struct {
	XMLName      xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name         string
	Prefix       string
	Delimiter    string `xml:",omitempty"`
	EncodingType string `xml:",omitempty"`
	MaxKeys      int
	IsTruncated  bool

	Marker     *string
	NextMarker string `xml:",omitempty"`

	KeyCount              *int
	StartAfter            string `xml:",omitempty"`
	ContinuationToken     string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`

	Contents       []listedObject
	CommonPrefixes []listedPrefix
}

type listedObject struct {
	Key, LastModified, ETag, StorageClass string
	Size                                  int64
}

type listedPrefix struct{ Prefix string }

func (s *Server) listObjects(w http.ResponseWriter, r *request) error {
	machine.Sleep(r.Context(), s.manners.ListTime)
	query, err := parseListQuery(r.query)
	if err != nil {
		return err
	}
	page, more, err := s.disk.List(r.bucket, query)
	if err != nil {
		return err
	}
	encode := func(name string) string { return name }
	if r.query.Get("encoding-type") == "url" {
		encode = escapePath
	}
	result := listResult{
		Name: r.bucket, Prefix: encode(query.Prefix), Delimiter: encode(query.Delimiter),
		EncodingType: r.query.Get("encoding-type"), MaxKeys: query.Limit, IsTruncated: more,
	}
	for _, entry := range page {
		if o := entry.Object; o != nil {
			result.Contents = append(result.Contents, listedObject{encode(entry.Name), o.Modified.Format(listTimeLayout), o.ETag, "STANDARD", o.Size})
		} else {
			result.CommonPrefixes = append(result.CommonPrefixes, listedPrefix{encode(entry.Name)})
		}
	}
	var next string
	if more {
		next = page[len(page)-1].Name
	}
	if r.query.Has("list-type") {
		result.KeyCount, result.StartAfter = new(len(page)), encode(r.query.Get("start-after"))
		result.ContinuationToken = r.query.Get("continuation-token")
		result.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(next))
	} else {
		result.Marker, result.NextMarker = new(encode(query.After)), encode(next)
	}
	writeXML(w, http.StatusOK, result)
	return nil
}

func parseListQuery(values url.Values) (disk.Query, error) {
	query := disk.Query{Prefix: values.Get("prefix"), Delimiter: values.Get("delimiter"), After: values.Get("marker")}
	token, tokenErr := base64.RawURLEncoding.DecodeString(values.Get("continuation-token"))
	if values.Has("list-type") {
		query.After = cmp.Or(string(token), values.Get("start-after"))
	}
	limit, limitErr := strconv.ParseUint(cmp.Or(values.Get("max-keys"), strconv.Itoa(bucket.MaxBatch)), 10, 31)
	query.Limit = min(int(limit), bucket.MaxBatch)
	switch {
	case values.Has("list-type") && values.Get("list-type") != "2":
		return query, errInvalidArgument.because("list-type must be 2")
	case values.Has("encoding-type") && values.Get("encoding-type") != "url":
		return query, errInvalidArgument.because("encoding-type must be url")
	case tokenErr != nil:
		return query, errInvalidArgument.because("the continuation token is not one of this server's")
	case limitErr != nil:
		return query, errInvalidArgument.because("max-keys must be a whole number, 0 or more")
	case !utf8.ValidString(query.Prefix) || !utf8.ValidString(query.Delimiter):
		return query, errInvalidArgument.because("prefix and delimiter must be UTF-8")
	}
	return query, nil
}
