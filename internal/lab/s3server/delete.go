package s3server

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

func (s *Server) deleteObject(w http.ResponseWriter, r *request) error {
	refusals, err := s.disk.Delete(r.bucket, []disk.Deletion{{Key: r.key, If: ifMatchHeader(r.Header)}})
	if err != nil {
		return err
	}
	if refusals[0] == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return refusals[0]
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []struct {
		Key         string
		ETag        *string
		Unsupported []struct{ XMLName xml.Name } `xml:",any"` // a version, or another condition
	} `xml:"Object"`
}

type deleteResult struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
	Deleted []deleteOutcome
	Error   []deleteOutcome
}

type deleteOutcome struct {
	Key     string
	Code    string `xml:",omitempty"`
	Message string `xml:",omitempty"`
}

func (s *Server) deleteObjects(w http.ResponseWriter, r *request) error {
	body, err := r.checkedPayload(maxXMLBytes)
	if err != nil {
		return err
	}
	if !body.hasChecksum() {
		return errInvalidRequest.because("a batch delete needs Content-MD5 or an X-Amz-Checksum header")
	}
	var batch deleteRequest
	if err := body.decodeXML(&batch); err != nil {
		return err
	}
	deletions, err := batch.deletions()
	if err != nil {
		return err
	}
	refusals, err := s.disk.Delete(r.bucket, deletions)
	if err != nil {
		return err
	}
	var result deleteResult
	for i, deletion := range deletions {
		if refusal, refused := errors.AsType[*s3Error](refusals[i]); refused {
			result.Error = append(result.Error, deleteOutcome{deletion.Key, refusal.Code, refusal.Message})
		} else if !batch.Quiet {
			result.Deleted = append(result.Deleted, deleteOutcome{Key: deletion.Key})
		}
	}
	writeXML(w, http.StatusOK, result)
	return nil
}

func (d deleteRequest) deletions() (deletions []disk.Deletion, err error) {
	if n := len(d.Objects); n == 0 || n > bucket.MaxBatch {
		return nil, errMalformedXML.because("a batch delete takes 1 to %d keys, not %d", bucket.MaxBatch, n)
	}
	for _, object := range d.Objects {
		if len(object.Unsupported) > 0 {
			return nil, errNotImplemented.because("%s in a batch delete is not implemented", object.Unsupported[0].XMLName.Local)
		}
		err = cmp.Or(err, checkKey(object.Key))
		deletions = append(deletions, disk.Deletion{Key: object.Key, If: ifMatch(object.ETag)})
	}
	return deletions, err
}
