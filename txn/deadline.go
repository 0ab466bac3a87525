package txn

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// Patience is how long after its arrival a write can take its place, unless its client has a Deadline. It is shorter
	// than the 5 s after which Telegraf gives up.
	Patience = 4 * time.Second
	// DeadlineHeader is where a client says when it will give up, in RFC 3339.
	DeadlineHeader = "Keelson-Deadline"
	// TimeHeader is where the answer to a ping has the time by the writers' clocks, from which a client can count a deadline.
	TimeHeader = "Keelson-Time"
	// StartHeader is where a proxy says when it got a request. The usual X-Request-Start will not do, since a common
	// rule of HAProxy gives it the end of the connection's previous request.
	StartHeader = "Keelson-Request-Start"
)

// ErrNoPlace says that the write's deadline had passed when its index was reserved. It may be sent again.
var ErrNoPlace = fmt.Errorf("nothing was written: the write had no place in the log by its deadline, which is its %s, "+
	"or else %v after its arrival or its %s", DeadlineHeader, Patience, StartHeader)

// StatedDeadline returns the time in a request's DeadlineHeader, which is zero if it has none.
func StatedDeadline(header http.Header) (time.Time, error) {
	text := strings.TrimSpace(header.Get(DeadlineHeader))
	if text == "" {
		return time.Time{}, nil
	}
	stated, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return stated, model.Refuse(model.Invalid, "%s is %.40q, and not a time like 2027-01-10T08:15:04.5Z", DeadlineHeader, text)
	}
	if stated.IsZero() { // It has passed, like any other of that age.
		return time.Unix(0, 0), nil
	}
	return stated, nil
}

// deadline is when a write's client may give up. It is kept by two clocks, since the cluster's stands still while
// there is no leader, and this machine's may do so while it is suspended.
type deadline struct{ cluster, local time.Time }

func deadlineOf(client Client, now time.Time) deadline {
	at := client.Deadline
	if at.IsZero() {
		at = client.Arrived.Add(Patience)
	}
	return deadline{at, time.Now().Add(at.Sub(now))}
}

func (d deadline) hasPassed(now time.Time) bool {
	return now.After(d.cluster) || time.Now().After(d.local)
}

// dropUnplaced answers the writes whose clients may have given up before the index that was just reserved. What such a
// client has sent since could have a lower one.
func dropUnplaced(members []member, now time.Time) (placed []member) {
	for _, m := range members {
		if m.deadline.hasPassed(now) {
			m.outcome <- ErrNoPlace
		} else {
			placed = append(placed, m)
		}
	}
	return placed
}
