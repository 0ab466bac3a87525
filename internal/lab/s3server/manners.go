package s3server

import (
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
)

var (
	errOverlap = newError(409, "ConditionalRequestConflict", "another write of this key is under way")
	errTooSoon = newError(429, "TooManyRequests", "this key was written a moment ago")
)

// Manners make the server as awkward as a real store may be. Each is off unless a test asks for it, since
// it only costs time. Their delays are of the work alone, so a request that is refused is answered quickly.
// See journal/slow-worlds.md.
type Manners struct {
	// WriteTime is added to a PUT, and ListTime to a listing.
	WriteTime, ListTime time.Duration
	// ConditionsFirst judges a PUT's condition before its body is asked for, and again after it.
	ConditionsFirst bool
	// NoOverlaps answers 409 to a PUT of a key while another is under way.
	NoOverlaps bool
	// KeySpacing answers 429 to a PUT that comes sooner after the last write of its key.
	KeySpacing time.Duration
	// SignatureLife takes the place of bucket.SignatureLife, so that a test can outlast it.
	SignatureLife time.Duration
}

// mannerly gives PUTs their Manners.
type mannerly struct {
	Manners
	// underWay holds the path of each PUT that is.
	underWay sync.Map
}

// beginPut refuses a PUT whose body has not been read, or returns what to call when it ends.
func (m *mannerly) beginPut(objects *disk.Disk, r *request, condition disk.Condition) (end func(), err error) {
	end = func() {}
	if m.NoOverlaps {
		if _, taken := m.underWay.LoadOrStore(r.URL.Path, true); taken {
			return nil, errOverlap
		}
		end = func() { m.underWay.Delete(r.URL.Path) }
	}
	if err := m.judge(objects, r, condition); err != nil {
		end()
		return nil, err
	}
	time.Sleep(m.WriteTime)
	return end, nil
}

func (m *mannerly) judge(objects *disk.Disk, r *request, condition disk.Condition) error {
	if !m.ConditionsFirst && m.KeySpacing == 0 {
		return nil
	}
	current, content, err := objects.Get(r.bucket, r.key)
	if current != nil {
		defer content.Close()
	}
	switch {
	case err != nil:
		return err
	case current != nil && time.Since(current.Modified) < m.KeySpacing:
		return errTooSoon
	case m.ConditionsFirst:
		return condition(current)
	}
	return nil
}
