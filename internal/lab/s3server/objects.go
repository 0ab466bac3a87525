package s3server

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
)

const (
	userHeaderPrefix   = "X-Amz-Meta-"
	maxUserHeaderBytes = 2 << 10
	maxHeaderBytes     = 8 << 10
)

var storedHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

func (s *Server) putObject(w http.ResponseWriter, r *request) error {
	condition, err := putCondition(r.Header)
	if err != nil {
		return err
	}
	headers, err := objectHeaders(r.Header)
	if err != nil {
		return err
	}
	body, err := r.checkedPayload(maxPutBytes)
	if err != nil {
		return err
	}
	end, err := s.manners.beginPut(s.disk, r, condition)
	if err != nil {
		return err
	}
	defer end()
	content, err := s.disk.Receive(body)
	if err != nil {
		return err
	}
	if err := s.disk.Put(r.bucket, r.key, disk.Object{Content: content, ETag: body.etag(), Headers: headers}, condition); err != nil {
		return err
	}
	w.Header().Set("ETag", body.etag())
	return nil
}

// objectHeaders picks the headers that are stored with an object and sent back with it.
func objectHeaders(header http.Header) (map[string]string, error) {
	headers := map[string]string{}
	var userBytes, allBytes int
	for name, values := range header {
		value := strings.Join(values, ",")
		if name == "Content-Encoding" {
			value = strings.Trim(strings.ReplaceAll(value, "aws-chunked", ""), ", ")
		}
		if field, isUsers := strings.CutPrefix(name, userHeaderPrefix); isUsers {
			name = strings.ToLower(name) // as S3 sends it; clients take the field's case from the wire
			userBytes += len(field) + len(value)
		} else if value == "" || !slices.Contains(storedHeaders, name) {
			continue
		}
		if !utf8.ValidString(value) {
			return nil, errInvalidArgument.because("the header %s is not UTF-8", name)
		}
		headers[name] = value
		allBytes += len(name) + len(value)
	}
	if userBytes > maxUserHeaderBytes || allBytes > maxHeaderBytes {
		return nil, errMetadataTooLarge
	}
	return headers, nil
}

// getObject serves GET and HEAD.
func (s *Server) getObject(w http.ResponseWriter, r *request) error {
	object, content, err := s.disk.Get(r.bucket, r.key)
	if err != nil {
		return err
	} else if object == nil {
		return errNoSuchKey
	}
	defer content.Close()
	if err := ifMatchHeader(r.Header)(object); err != nil {
		return err
	}
	ranged, err := checkRange(r.Header.Get("Range"), object.Size)
	if err != nil {
		return err
	}
	// ServeContent does the rest, once it cannot see the headers that it reads unlike S3.
	plain := r.Clone(r.Context())
	if plain.Header.Get("If-Match") != "" {
		plain.Header.Set("If-Match", "*")
	}
	if !ranged {
		plain.Header.Del("Range")
		w.Header().Set("Content-Length", strconv.FormatInt(object.Size, 10))
	}
	w.Header().Set("ETag", object.ETag)
	w.Header().Set("Content-Type", "binary/octet-stream")
	for name, value := range object.Headers {
		w.Header()[name] = []string{value}
	}
	http.ServeContent(w, plain, "", object.Modified, content)
	return nil
}

var singleRange = regexp.MustCompile(`^bytes=(\d*)-(\d*)$`)

// checkRange reports whether a Range header applies. S3 ignores all but one well-formed range.
func checkRange(header string, size int64) (ranged bool, err error) {
	match := singleRange.FindStringSubmatch(header)
	if match == nil {
		return false, nil
	}
	first, firstErr := strconv.ParseInt(match[1], 10, 64)
	last, lastErr := strconv.ParseInt(match[2], 10, 64)
	switch {
	case match[1] == "" && lastErr == nil: // the last so many bytes
		if last == 0 {
			return false, errInvalidRange
		}
		return size > 0, nil
	case firstErr != nil || (match[2] != "" && (lastErr != nil || last < first)):
		return false, nil
	case first >= size:
		return false, errInvalidRange
	}
	return true, nil
}
