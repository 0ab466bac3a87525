package keelson

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/txn"
)

// usualReservations is how many a write may take to get its place, where they are so slow that txn.Patience would let none in.
const usualReservations = 4

// deadlines says by when each write must have its place in the log.
type deadlines struct {
	// now is the cluster's clock, and wall the one that other machines' clocks can be compared with.
	now  func() time.Time
	wall func() (_ time.Time, known bool)

	mu sync.Mutex
	// took holds the times of the last two reservations that did not overlap, so one stall is never in both.
	took  [2]time.Duration
	ended time.Time
}

// noteReservation records one that has just succeeded.
func (d *deadlines) noteReservation(began time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !began.Before(d.ended) {
		d.ended = time.Now()
		d.took = [2]time.Duration{d.took[1], d.ended.Sub(began)}
	}
}

func (d *deadlines) patience() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(txn.Patience, usualReservations*min(d.took[0], d.took[1]))
}

// of returns, by the cluster's clock, the deadline of a request whose header this node saw at some time by its own.
// One that is stated and cannot be read has passed.
func (d *deadlines) of(header http.Header, seen, arrived time.Time) time.Time {
	now := d.now()
	wall, known := d.wall()
	if !known {
		wall = time.Now()
	}
	if stated, err := txn.StatedDeadline(header); err != nil || !stated.IsZero() {
		return now.Add(max(stated.Sub(wall), -time.Hour))
	}
	if text := header.Get(txn.StartHeader); text != "" {
		// The time that the body took is left out, as it is without a proxy.
		held := wall.Add(-time.Since(seen)).Sub(proxyStart(text))
		if earlier := now.Add(-min(held, time.Hour)); earlier.Before(arrived) {
			arrived = earlier
		}
	}
	return arrived.Add(d.patience())
}

// proxyStart reads a Unix time, with or without "t=". Proxies count in any unit from seconds to nanoseconds.
// One that cannot be read is long ago.
func proxyStart(text string) time.Time {
	const earliest, latest = 1e9, 1e10 // seconds: the years 2001 and 2286
	number, err := strconv.ParseFloat(strings.TrimPrefix(text, "t="), 64)
	for _, perSecond := range []float64{1, 1e3, 1e6, 1e9} {
		if seconds := number / perSecond; err == nil && earliest <= seconds && seconds < latest {
			return time.UnixMicro(int64(seconds * 1e6))
		}
	}
	return time.Unix(0, 0)
}
