package sim

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// quickError is how long a store with QuickErrors takes to turn a request away.
const quickError = 2 * time.Millisecond

// Manners are the ways in which a real store differs from an ideal one, for every node alike.
type Manners struct {
	// Writing is how long a write takes once it has arrived, and Uploading what a data file adds to
	// that. The condition is judged before the body and again after it, so a write that fails it is quick.
	Writing, Uploading time.Duration
	// Overlaps answers 409 to a write of a key while another is under way.
	Overlaps bool
	// Spacing answers 429 to a write of the ledger or a witness that comes sooner after the last one.
	Spacing time.Duration
	// Listing is how long a listing takes once it has arrived.
	Listing time.Duration
	// QuickErrors turns a request away at once, however long a good one takes.
	QuickErrors bool
	// Ailing is the share of the keys that lie on a machine which loses most requests. Each Placement gives it other keys.
	Ailing    float64
	Placement int
	// Even makes each round trip take just the node's BucketLatency, so that a tight limit does not depend on luck.
	Even bool
}

// ailingLoss is the share of its requests that such a machine loses.
const ailingLoss = 0.9

// ails reports whether a key lies on that machine.
func (m Manners) ails(key string) bool {
	return m.Ailing > 0 && float64(xxhash.Sum64String(fmt.Sprint(m.Placement, key))) < m.Ailing*math.MaxUint64
}

// keyWrites is what the bucket knows of the writes of one key.
type keyWrites struct {
	underWay int
	// count is how many have landed, and last is when.
	count int
	last  time.Duration
}

func (c *Cluster) serveSlowly(d time.Duration, apply func() error) serving {
	return func(reply func(error)) {
		if d == 0 {
			reply(apply())
		} else {
			c.After(d, func() { reply(apply()) })
		}
	}
}

// serveWrite serves a write whose condition is the ETag, or with none that the key is absent.
func (c *Cluster) serveWrite(key, etag string, apply func() error) serving {
	return func(reply func(error)) {
		if c.keys[key] == nil {
			c.keys[key] = &keyWrites{}
		}
		m, writes := c.Manners, c.keys[key]
		spaced := strings.HasPrefix(key, ledgerPrefix) || strings.HasPrefix(key, witnessPrefix)
		took := m.Writing
		if _, stands, _ := c.store.Get(context.Background(), key); stands != etag { // An absent key has none.
			took = 0
		} else if !strings.HasPrefix(key, model.OwnPrefix) {
			took += m.Uploading + c.uploadingAt(key)
		}
		switch {
		case m.Overlaps && writes.underWay > 0:
			c.Reached["409 to a write that overlaps"]++
			reply(bucket.ErrConflict)
		case spaced && writes.count > 0 && c.now < writes.last+m.Spacing:
			reply(bucket.ErrThrottled)
		default:
			writes.underWay++
			c.serveSlowly(took, apply)(func(err error) {
				if writes.underWay--; err == nil {
					writes.count, writes.last = writes.count+1, c.now
				}
				reply(err)
			})
		}
	}
}

// LedgerWrites counts the writes of the ledger that have landed.
func (c *Cluster) LedgerWrites() (count int) {
	for key, writes := range c.keys {
		if strings.HasPrefix(key, ledgerPrefix) {
			count += writes.count
		}
	}
	return count
}
