package s3server

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// Keelson never uploads in parts, but the AWS CLI does so by default for any file over 8 MiB.
const (
	maxParts     = 10_000
	minPartBytes = 5 << 20
)

func (s *Server) createUpload(w http.ResponseWriter, r *request) error {
	headers, err := objectHeaders(r.Header)
	if err != nil {
		return err
	}
	started, err := s.uploads.start(s.disk, r, headers)
	if err != nil {
		return err
	}
	writeXML(w, http.StatusOK, struct {
		XMLName     xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ InitiateMultipartUploadResult"`
		Bucket, Key string
		UploadID    string `xml:"UploadId"`
	}{Bucket: r.bucket, Key: r.key, UploadID: started.id})
	return nil
}

func (s *Server) uploadPart(w http.ResponseWriter, r *request) error {
	number, err := strconv.Atoi(r.query.Get("partNumber"))
	if err != nil || number < 1 || number > maxParts {
		return errInvalidArgument.because("partNumber must be from 1 to %d", maxParts)
	}
	body, err := r.checkedPayload(maxPutBytes)
	if err != nil {
		return err
	}
	content, err := s.disk.ReceiveBlob(body)
	if err != nil {
		return err
	}
	spare := content
	err = s.uploads.with(r, func(u *upload) error {
		spare, u.parts[number] = u.parts[number].content, part{content, body.md5.Sum(nil), body.etag()}
		w.Header().Set("ETag", body.etag())
		return nil
	})
	s.disk.Discard(spare)
	return err
}

func (s *Server) abortUpload(w http.ResponseWriter, r *request) error {
	return s.uploads.with(r, func(u *upload) error {
		s.uploads.end(s.disk, u)
		w.WriteHeader(http.StatusNoContent)
		return nil
	})
}

type completeRequest struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
	} `xml:"Part"`
}

func (s *Server) completeUpload(w http.ResponseWriter, r *request) error {
	condition, err := putCondition(r.Header)
	if err != nil {
		return err
	}
	body, err := r.payload(maxXMLBytes)
	if err != nil {
		return err
	}
	var list completeRequest
	if err := body.decodeXML(&list); err != nil {
		return err
	}
	return s.uploads.with(r, func(u *upload) error {
		parts, err := list.choose(u.parts)
		if err != nil {
			return err
		}
		object := disk.Object{ETag: multipartETag(parts), Headers: u.headers}
		if object.Content, err = s.join(parts); err != nil {
			return err
		}
		if err := s.disk.Put(r.bucket, r.key, object, condition); err != nil {
			return err
		}
		s.uploads.end(s.disk, u)
		writeXML(w, http.StatusOK, struct {
			XMLName           xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUploadResult"`
			Bucket, Key, ETag string
		}{Bucket: r.bucket, Key: r.key, ETag: object.ETag})
		return nil
	})
}

// choose returns the uploaded parts that the request lists.
func (c completeRequest) choose(uploaded map[int]part) (parts []part, err error) {
	if len(c.Parts) == 0 {
		return nil, errMalformedXML.because("an upload needs at least one part")
	}
	for i, listed := range c.Parts {
		p, exists := uploaded[listed.PartNumber]
		switch {
		case i > 0 && listed.PartNumber <= c.Parts[i-1].PartNumber:
			return nil, errPartOrder
		case !exists || !sameETag(p.etag, listed.ETag):
			return nil, errInvalidPart
		case i > 0 && parts[i-1].content.Size < minPartBytes:
			return nil, errPartTooSmall
		}
		parts = append(parts, p)
	}
	return parts, nil
}

func multipartETag(parts []part) string {
	digest := bucket.NewMD5()
	for _, p := range parts {
		digest.Write(p.md5)
	}
	return fmt.Sprintf(`"%x-%d"`, digest.Sum(nil), len(parts))
}

func (s *Server) join(parts []part) (disk.Content, error) {
	var readers []io.Reader
	for _, p := range parts {
		reader, err := s.disk.Read(p.content)
		if err != nil {
			return disk.Content{}, err
		}
		defer reader.Close()
		readers = append(readers, reader)
	}
	return s.disk.Receive(io.MultiReader(readers...))
}
