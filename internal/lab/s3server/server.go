// Package s3server is a small, durable S3 server for one machine: `keelson bucket`.
//
// It has Amazon S3's semantics and status codes for the calls that it offers, and answers 501 to
// the rest. It knows nothing about terms and has no fault hooks, so what passes on it relies only
// on what S3 itself promises. On request it takes the liberties that real stores take (Manners).
package s3server

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// transferTimeout bounds how long a stalled client can hold a request's resources.
const transferTimeout = 15 * time.Minute

// Config describes a server.
type Config struct {
	Dir string
	// Credentials must have signed every request.
	Credentials bucket.Credentials
	// Buckets are created if they are absent. Clients can create more.
	Buckets []string
	// Logger receives internal errors. The default is slog's.
	Logger  *slog.Logger
	Manners Manners
}

// Server is an http.Handler for S3 requests in path style. Serve it directly: a ServeMux would
// redirect keys that are not clean paths.
type Server struct {
	credentials bucket.Credentials
	logger      *slog.Logger
	disk        *disk.Disk
	uploads     uploads
	manners     mannerly

	serving sync.RWMutex // read-locked by each request, and locked for good by Close
	close   func() error
}

// Open opens or creates the server's directory, which only one process may use at a time.
func Open(cfg Config) (*Server, error) {
	return open(vfs.Default, cfg)
}

func open(fileSystem vfs.FS, cfg Config) (*Server, error) {
	if cfg.Credentials.AccessKeyID == "" || cfg.Credentials.SecretAccessKey == "" {
		return nil, errors.New("the bucket needs a key to check signatures: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	storage, err := disk.Open(fileSystem, cfg.Dir)
	if err != nil {
		return nil, err
	}
	s := &Server{credentials: cfg.Credentials, logger: cmp.Or(cfg.Logger, slog.Default()), disk: storage}
	s.uploads.byID, s.manners.Manners = map[string]*upload{}, cfg.Manners
	s.close = sync.OnceValue(func() error {
		s.serving.Lock()
		return storage.Close()
	})
	for _, name := range cfg.Buckets {
		if err := s.ensureBucket(name); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

// Close waits for the requests in progress and releases the directory.
func (s *Server) Close() error { return s.close() }

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	deadline, connection := time.Now().Add(transferTimeout), http.NewResponseController(w)
	_, _ = connection.SetReadDeadline(deadline), connection.SetWriteDeadline(deadline)
	// net/http sends no 100 Continue for an empty body. S3 does, and without it the AWS CLI misreads
	// the next reply on the connection and hangs for a minute.
	if r.ContentLength == 0 && strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
		w.WriteHeader(http.StatusContinue)
	}
	err := s.serve(w, r)
	if err == nil {
		return
	}
	refusal, ok := errors.AsType[*s3Error](err)
	if !ok {
		s.logger.Error("bucket request failed", "method", r.Method, "path", r.URL.Path, "err", err)
		refusal = errInternal
	}
	writeXML(w, refusal.status, refusal)
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	if !s.serving.TryRLock() {
		return errClosing
	}
	defer s.serving.RUnlock()
	req, err := parseRequest(r, s.credentials, time.Now(), cmp.Or(s.manners.SignatureLife, bucket.SignatureLife))
	if err != nil {
		return err
	}
	call, err := route(req)
	if err != nil {
		return err
	}
	creates := req.key == "" && req.Method == http.MethodPut
	if req.bucket != "" && !creates && !s.disk.HasBucket(req.bucket) {
		return errNoSuchBucket
	}
	return call(s, w, req)
}
