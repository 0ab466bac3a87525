package admit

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
	// streamBytes is what HTTP/2 holds of a request besides its handler, until the client has taken the answer.
	streamBytes = 8 << 10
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
	// streams counts its requests over HTTP/2, the first of which began at streamsSince. Each can be sent in a dozen bytes.
	streams      int64
	streamsSince time.Time
	// hurried is set while net/http waits for the rest of a request, which shows only in its deadline.
	hurried bool
	// gone is set once it is no longer counted: it is closed or evicted, or a peer has hijacked it.
	gone, hijacked bool
	// evicted is closed at once, and on a busy node the connection only later.
	evicted chan struct{}
	// turn ends the one that it has.
	turn func()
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
	in, more := v.held.Budget, v.charge()-v.held.taken
	if more != 0 {
		v.held.force(more)
	}
	v.mu.Unlock()
	if more > 0 {
		v.lobby.makeRoom(in, in, in.limit/2)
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
	return least + parsedBytes*min(v.received, maxUnparsedBytes) + min(v.received, maxQueuedBytes) + streamBytes*v.streams
}

func (v *visitor) regular() bool { return v.held.Budget == &v.lobby.regulars }

func (v *visitor) Read(p []byte) (int, error) {
	v.update(func() {
		v.endTurn()
		if v.hurried && v.regular() { // Its headers may have come with the request before, uncounted.
			v.received = max(v.received, maxUnparsedBytes)
		}
	})
	n, err := v.Conn.Read(p)
	var crowded bool
	v.update(func() {
		v.received += int64(n)
		crowded = !v.regular() && !v.hijacked && v.received > probeBytes && v.lobby.strangers.held.Load() > crowdedBytes
	})
	if crowded && n > 0 && !v.takeTurn() {
		return 0, net.ErrClosed
	}
	return n, err
}

// takeTurn reports whether the visitor is still wanted. The turn lasts until it reads again, or leaves the lobby.
func (v *visitor) takeTurn() (wanted bool) {
	end := v.lobby.turns.await(v.evicted)
	v.update(func() {
		if v.turn, wanted = end, !v.gone || v.hijacked; !wanted {
			v.endTurn()
		}
	})
	return wanted
}

func (v *visitor) endTurn() {
	if v.turn != nil {
		v.turn()
		v.turn = nil
	}
}

func (v *visitor) SetReadDeadline(t time.Time) error {
	v.update(func() { v.hurried = !t.IsZero() && time.Until(t) <= headerTimeout })
	return v.Conn.SetReadDeadline(t)
}

// addStream charges for a request over HTTP/2.
func (v *visitor) addStream() {
	v.update(func() {
		if v.streams++; v.streams == 1 {
			v.streamsSince = time.Now()
		}
	})
}

// admit takes the connection out of the lobby until a request is done, and makes it a regular.
func (v *visitor) admit() (done func()) {
	v.update(func() {
		v.held.release()
		v.held.Budget = &v.lobby.regulars
		if v.admitted++; v.admitted == 1 {
			v.lobby.busy.held.Add(1)
		}
		v.endTurn()
	})
	return func() {
		v.update(func() {
			if v.admitted--; v.admitted == 0 {
				v.lobby.busy.held.Add(-1)
			}
			v.received, v.streams, v.since = 0, 0, time.Now()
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
			if time.Since(v.streamsSince) > headerTimeout { // The handlers of streams that were reset may have yet to run.
				v.streams = 0
			}
		})
	case http.StateHijacked, http.StateClosed: // Only a peer that was accepted gets its connection.
		v.update(func() {
			v.hijacked = state == http.StateHijacked
			v.leave()
		})
		v.lobby.visitors.Delete(v)
	}
}

func (v *visitor) leave() {
	if v.endTurn(); !v.gone {
		v.gone = true
		v.lobby.open.held.Add(-1)
	}
}

func (v *visitor) stayIn(b *Budget) (s stay, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return stay{visitor: v, bytes: v.held.taken, waited: time.Since(v.since)}, v.waitsIn(b)
}

func (v *visitor) waitsIn(b *Budget) bool { return v.held.Budget == b && v.held.taken > 0 }

// evictFrom closes the connection, unless a request of it was admitted meanwhile.
func (v *visitor) evictFrom(b *Budget) {
	v.update(func() {
		if v.waitsIn(b) {
			v.lobby.closeSoon(v)
			v.leave()
			close(v.evicted)
		}
	})
}

// CloseWrite lets net/http deliver an answer to a client that is still sending.
func (v *visitor) CloseWrite() error {
	if half, ok := v.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
