package admit

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
)

const (
	// Only what a request's headers have beyond smallHeaderBytes is charged.
	smallHeaderBytes = 4 << 10
	// fieldBytes is what a header's field takes besides its text.
	fieldBytes = 128
	// maxWaiting bounds the requests that wait for their clients and were not admitted. Beyond it, a connection
	// may have maxOwnWaiting at its own charge, so that a flood on other connections cuts no probe off.
	maxWaiting    = 8192
	maxOwnWaiting = 2
)

// door bounds what callers hold before anything has checked their credentials. A request that finds no room
// is cut off, since an answer would be kept in turn until its client took it.
type door struct {
	headers *budget.Part
	waiting atomic.Int64
	lobby   *lobby
}

func newDoor(b *budget.Budget) *door {
	return &door{headers: b.Part(budget.Headers), lobby: newLobby(b)}
}

type admittedKey struct{}

// markAdmitted tells the door that something else counts the request until its answer is delivered.
func markAdmitted(r *http.Request) (delivered func()) {
	admitted, ok := r.Context().Value(admittedKey{}).(*bool)
	if !ok {
		return func() {}
	}
	*admitted = true
	return visitorOf(connOf(r)).admit()
}

// guard charges every request for its headers, and bounds what is left to do once next has returned.
func (d *door) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor > 1 {
			visitorOf(connOf(r)).addStream()
		} else {
			visitorOf(connOf(r)).serve()
		}
		held, admitted := budget.Reservation{Part: d.headers}, false
		defer held.Release()
		if !held.Grow(max(0, headerBytes(r)-smallHeaderBytes)) {
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), admittedKey{}, &admitted)))
		switch {
		case r.ProtoMajor == 1 && r.ContentLength != 0: // net/http waits for the rest of the body.
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(headerTimeout)) // fails only on a closed connection
		case r.ProtoMajor > 1 && !admitted:
			d.wait(r, func() { deliver(w, r, headerTimeout) })
		}
	})
}

// open serves a handler that needs no credential, and yet reads a body or flushes.
func (d *door) open(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d.wait(r, func() {
			control, deadline := http.NewResponseController(w), time.Now().Add(headerTimeout)
			_, _ = control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline) // fail only on a closed connection
			next.ServeHTTP(w, r)
		})
	})
}

func (d *door) wait(r *http.Request, forClient func()) {
	if d.waiting.Add(1) <= maxWaiting {
		defer d.waiting.Add(-1)
		forClient()
		return
	}
	d.waiting.Add(-1)
	v := visitorOf(connOf(r))
	defer v.addOwnWaiting(-1)
	if v.addOwnWaiting(1) > maxOwnWaiting {
		panic(http.ErrAbortHandler)
	}
	forClient()
}

// deliver sends what HTTP/2 has buffered of an answer. Left to itself it would do so after the handler, where
// nothing counts, and keep thousands of requests on each connection whose client gives it no window.
func deliver(w http.ResponseWriter, r *http.Request, limit time.Duration) {
	if r.ProtoMajor > 1 {
		control := http.NewResponseController(w)
		_, _ = control.SetWriteDeadline(time.Now().Add(limit)), control.Flush() // fail only if the client has gone
	}
}

func headerBytes(r *http.Request) int64 {
	size := len(r.Host) + len(r.RequestURI) + fieldBytes*len(r.Trailer)
	for name, values := range r.Header {
		for _, value := range values {
			size += fieldBytes + len(name) + len(value)
		}
	}
	return int64(size)
}
