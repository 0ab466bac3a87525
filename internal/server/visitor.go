package server

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// The first bytes that a connection sends may be headers, which take parsedBytes each if their fields are short.
	maxUnparsedBytes = maxHeaderBytes + 4<<10 // net/http reads that much before it refuses them
	parsedBytes      = 28
	// maxQueuedBytes is what HTTP/2 queues for one connection at most, of bodies and of answers to pings.
	maxQueuedBytes = 2 << 20
)

// visitor is a connection as the lobby counts it. It lies below TLS, where no handler sees what net/http
// holds, so it is charged the most that the bytes which it has sent could take.
type visitor struct {
	net.Conn
	lobby *lobby
	host  string

	mu   sync.Mutex
	held share
	// admitted counts its requests that the server's other limits cover. With any, it is charged nothing here.
	admitted int
	// received counts the bytes since it began to wait.
	received int64
	since    time.Time
	// hurried is set while net/http waits for the rest of a request, which shows only in its deadline.
	hurried bool
	gone    bool
}

func visitorOf(conn net.Conn) *visitor {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*visitor)
}

// update makes a change, and charges for what the connection may hold after it.
func (v *visitor) update(change func()) {
	v.mu.Lock()
	change()
	in, more := v.held.budget, v.charge()-v.held.taken
	if more != 0 {
		v.held.force(more)
	}
	v.mu.Unlock()
	if more > 0 {
		v.lobby.makeRoom(in)
	}
}

func (v *visitor) charge() int64 {
	if v.gone || v.admitted > 0 {
		return 0
	}
	least := v.lobby.strangerBytes
	if v.regular() {
		least = connectionBytes
	}
	return least + parsedBytes*min(v.received, maxUnparsedBytes) + min(v.received, maxQueuedBytes)
}

func (v *visitor) regular() bool { return v.held.budget == &v.lobby.regulars }

func (v *visitor) Read(p []byte) (int, error) {
	v.update(func() {
		if v.hurried && v.regular() { // Its headers may have come with the request before, uncounted.
			v.received = max(v.received, maxUnparsedBytes)
		}
	})
	n, err := v.Conn.Read(p)
	v.update(func() { v.received += int64(n) })
	return n, err
}

func (v *visitor) SetReadDeadline(t time.Time) error {
	v.update(func() { v.hurried = !t.IsZero() && time.Until(t) <= headerTimeout })
	return v.Conn.SetReadDeadline(t)
}

// admit takes the connection out of the lobby until a request is done, and makes it a regular.
func (v *visitor) admit() (done func()) {
	v.update(func() {
		v.held.release()
		v.held.budget = &v.lobby.regulars
		v.admitted++
	})
	return func() {
		v.update(func() {
			v.admitted--
			v.received, v.since = 0, time.Now()
		})
	}
}

// follow is the server's ConnState.
func follow(conn net.Conn, state http.ConnState) {
	switch v := visitorOf(conn); state {
	case http.StateIdle:
		v.update(func() {
			if v.regular() { // A stranger's count only grows, or a probe now and then would clear it.
				v.received = 0
			}
		})
	case http.StateHijacked, http.StateClosed: // Only a peer that was accepted gets its connection.
		v.update(func() { v.gone = true })
		v.lobby.visitors.Delete(v)
	}
}

func (v *visitor) stayIn(b *budget) (s stay, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return stay{visitor: v, bytes: v.held.taken, waited: time.Since(v.since)}, v.waitsIn(b)
}

func (v *visitor) waitsIn(b *budget) bool { return v.held.budget == b && v.held.taken > 0 }

// evictFrom closes the connection, unless a request of it was admitted meanwhile.
func (v *visitor) evictFrom(b *budget) {
	evicted := false
	v.update(func() {
		evicted = v.waitsIn(b)
		v.gone = v.gone || evicted
	})
	if evicted {
		go v.Close() // It waits for the reader, which on a busy node would hold up the listener.
	}
}

// CloseWrite lets net/http deliver an answer to a client that is still sending.
func (v *visitor) CloseWrite() error {
	if half, ok := v.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
