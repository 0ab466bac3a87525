package s3server

import (
	"crypto/rand"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
)

const (
	maxUploads     = 1000
	uploadLifetime = 24 * time.Hour
)

// uploads are the unfinished multipart uploads. They are not durable: after a restart a client gets
// NoSuchUpload and starts again, and the parts are removed as spare blobs.
type uploads struct {
	mu   sync.Mutex
	byID map[string]*upload
}

type upload struct {
	id          string
	bucket, key string
	headers     map[string]string
	started     time.Time

	mu    sync.Mutex
	parts map[int]part // nil once the upload has ended
}

type part struct {
	content disk.Content
	md5     []byte
	etag    string
}

// start adds an upload, and ends those that are past their lifetime.
func (u *uploads) start(storage *disk.Disk, r *request, headers map[string]string) (*upload, error) {
	for _, old := range u.expired() {
		old.mu.Lock()
		u.end(storage, old)
		old.mu.Unlock()
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.byID) >= maxUploads {
		return nil, errTooManyUploads
	}
	added := &upload{id: rand.Text(), bucket: r.bucket, key: r.key, headers: headers, started: time.Now(), parts: map[int]part{}}
	u.byID[added.id] = added
	return added, nil
}

func (u *uploads) expired() (expired []*upload) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, candidate := range u.byID {
		if time.Since(candidate.started) > uploadLifetime {
			expired = append(expired, candidate)
		}
	}
	return expired
}

// with runs f while it holds the lock of the unfinished upload that a request names.
func (u *uploads) with(r *request, f func(*upload) error) error {
	u.mu.Lock()
	found := u.byID[r.query.Get("uploadId")]
	u.mu.Unlock()
	if found == nil || found.bucket != r.bucket || found.key != r.key {
		return errNoSuchUpload
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	if found.parts == nil {
		return errNoSuchUpload
	}
	return f(found)
}

// end frees an upload. The caller holds its lock.
func (u *uploads) end(storage *disk.Disk, ended *upload) {
	for _, p := range ended.parts {
		storage.Discard(p.content)
	}
	ended.parts = nil
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.byID, ended.id)
}
