package s3server

import (
	"encoding/xml"
	"net/http"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// createBucket succeeds if the bucket exists already, as it does in us-east-1.
func (s *Server) createBucket(_ http.ResponseWriter, r *request) error {
	return s.ensureBucket(r.bucket)
}

func (s *Server) ensureBucket(name string) error {
	if err := bucket.CheckName(name); err != nil {
		return errInvalidBucketName.because("%v", err)
	}
	return s.disk.CreateBucket(name)
}

// headBucket has nothing left to do: no call is routed to a bucket that does not exist.
func (s *Server) headBucket(http.ResponseWriter, *request) error { return nil }

// bucketLocation answers with the empty location, which means us-east-1.
func (s *Server) bucketLocation(w http.ResponseWriter, _ *request) error {
	writeXML(w, http.StatusOK, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
	}{})
	return nil
}

func (s *Server) listBuckets(w http.ResponseWriter, _ *request) error {
	type entry struct{ Name, CreationDate string }
	var result struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
		Buckets []entry  `xml:"Buckets>Bucket"`
	}
	for _, b := range s.disk.Buckets() {
		result.Buckets = append(result.Buckets, entry{b.Name, b.Created.Format(listTimeLayout)})
	}
	writeXML(w, http.StatusOK, result)
	return nil
}
