package bucket

import (
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// storeClock follows a store's clock by the Date of its replies, and by monotonic time between them.
//
// A Date is rounded down to the second, and is old when it arrives, so each one is a lower bound.
// The clock keeps the highest bound that the latest reply does not contradict.
type storeClock struct {
	mu sync.Mutex
	// The store's clock had reached date by the instant at.
	date, at time.Time
}

func (c *storeClock) read(now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.date.IsZero() {
		return time.Time{}
	}
	return c.date.Add(now.Sub(c.at))
}

func (c *storeClock) note(date, sent, received time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	higher := date.After(c.date.Add(received.Sub(c.at)))
	contradicts := !date.Add(time.Second).After(c.date.Add(sent.Sub(c.at)))
	if c.date.IsZero() || higher || contradicts {
		c.date, c.at = date, received
	}
}

// readsDates shows every reply to a storeClock.
type readsDates struct {
	s3.HTTPClient
	clock *storeClock
}

func (c readsDates) Do(r *http.Request) (*http.Response, error) {
	sent := time.Now()
	reply, err := c.HTTPClient.Do(r)
	if err == nil {
		if date, err := http.ParseTime(reply.Header.Get("Date")); err == nil {
			c.clock.note(date, sent, time.Now())
		}
	}
	return reply, err
}

// Time implements Store.
func (s *S3) Time() time.Time { return s.clock.read(time.Now()) }
