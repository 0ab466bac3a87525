package admit

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
)

const (
	// The first bytes that a connection sends may be headers, which take parsedBytes each if their fields are short.
	maxUnparsedBytes = maxHeaderBytes + 4<<10 // net/http reads that much before it refuses them
	parsedBytes      = 28
	// maxQueuedBytes is what HTTP/2 queues for one connection at most, of bodies and of answers to pings.
	maxQueuedBytes = 2 << 20
	// streamBytes is what HTTP/2 holds of a request besides its handler, until the client has taken the answer.
	streamBytes = 8 << 10
	// An answer to a ping that waits to be sent takes queuedPerByte times the ping's bytes.
	queuedPerByte = 12
	// busyBytes is what a connection with admitted requests may hold beside them without being counted.
	busyBytes = 256 << 10
)

// visitor is a connection as the lobby counts it. It lies below TLS, where no handler sees what net/http
// holds, so it is charged the most that the bytes which it has sent could take.
type visitor struct {
	net.Conn
	lobby *lobby
	host  string

	mu   sync.Mutex
	held budget.Reservation
	// admitted counts its requests that the server's other limits cover.
	admitted int
	// received counts the bytes since it began to wait.
	received int64
	since    time.Time
	// streams counts its recent requests over HTTP/2 that were not admitted, the first of which began at streamsSince.
	// Each can be sent in a dozen bytes.
	streams      int64
	streamsSince time.Time
	// ownWaiting counts its requests that wait although the door is full. Each holds as much as a connection does.
	ownWaiting int64
	// multiplexed is set once it has had one. Over HTTP/1, all that follows an admitted request is that request's body.
	multiplexed bool
	// steps counts its reads and streams since its last turn.
	steps int
	// unanswered is by how much it has sent more than it took, while an answer was waiting for it.
	unanswered int64
	writing    bool
	// serving is set over HTTP/1 from the end of a request's headers until its answer has been sent.
	serving bool
	// hurried is set while net/http waits for the rest of a request, which shows only in its deadline.
	hurried bool
	// gone is set once it is no longer counted: it is closed or evicted, or a peer has hijacked it.
	gone, hijacked bool
	// evicted is closed at once, and on a busy node the connection only later.
	evicted chan struct{}
	// turn ends the one that it has.
	turn func()
}

// NetConn returns the connection underneath.
func (v *visitor) NetConn() net.Conn { return v.Conn }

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
	in, more := v.held.Part, v.charge()-v.held.Bytes()
	v.held.Force(more)
	v.mu.Unlock()
	if more > 0 {
		v.lobby.makeRoom(in.Usage, in, true)
	}
}

func (v *visitor) charge() int64 {
	if v.gone {
		return 0
	}
	unadmitted := streamBytes*v.streams + connectionBytes*min(v.ownWaiting, maxOwnWaiting)
	if v.admitted > 0 {
		return max(unadmitted+min(queuedPerByte*v.unanswered, maxQueuedBytes)-busyBytes, 0)
	}
	least := v.lobby.strangerBytes
	if v.regular() {
		least = connectionBytes
	}
	return least + parsedBytes*min(v.received, maxUnparsedBytes) + min(v.received, maxQueuedBytes) + unadmitted
}

func (v *visitor) regular() bool { return v.held.Part == v.lobby.regulars }

func (v *visitor) Read(p []byte) (int, error) {
	v.update(func() {
		v.endTurn()
		if v.hurried && v.regular() { // Its headers may have come with the request before, uncounted.
			v.received = max(v.received, maxUnparsedBytes)
		}
	})
	n, err := v.Conn.Read(p)
	var needs turns
	v.update(func() {
		if v.received += int64(n); v.writing && v.multiplexed {
			v.unanswered += int64(n)
		}
		v.steps++
		if needs = v.turns(); needs != nil {
			v.steps = 0
		}
	})
	if needs != nil && n > 0 && !v.takeTurn(needs) {
		n, err = 0, net.ErrClosed
	}
	if err != nil && v.isCutOff(err) {
		// net/http would take the headers so far for malformed, and answer 400, on which agents drop their points.
		_ = v.CloseWrite() // fails only on a closed connection
	}
	return n, err
}

// isCutOff reports whether a read has failed because this node would wait no longer for a request.
func (v *visitor) isCutOff(err error) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.hijacked || v.multiplexed || v.serving {
		return false
	}
	return v.gone || errors.Is(err, os.ErrDeadlineExceeded)
}

func (v *visitor) Write(p []byte) (int, error) {
	v.update(func() { v.writing = true })
	n, err := v.Conn.Write(p)
	v.update(func() { v.writing, v.unanswered = false, max(v.unanswered-int64(n), 0) })
	return n, err
}

// turns returns those of which it needs one to have its next bytes parsed, or nil.
func (v *visitor) turns() turns {
	switch {
	case v.hijacked, v.admitted > 0 && !v.multiplexed:
	case v.regular() && v.multiplexed && v.steps < stepsPerTurn:
	case v.regular():
		return v.lobby.regularsTurns
	case v.received <= probeBytes || v.lobby.strangers.Held() <= crowdedBytes:
	case v.streams > stepsPerTurn:
		return v.lobby.refusedTurns
	default:
		return v.lobby.strangersTurns
	}
	return nil
}

// takeTurn reports whether the visitor is still wanted. The turn lasts until it reads again, a request
// of it is admitted, or it leaves the lobby.
func (v *visitor) takeTurn(among turns) (wanted bool) {
	end := among.await(v.evicted)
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

// serve notes that the headers of a request over HTTP/1 are whole.
func (v *visitor) serve() { v.update(func() { v.serving = true }) }

// addStream charges for a request over HTTP/2.
func (v *visitor) addStream() {
	v.update(func() {
		if v.regular() { // A stranger's are forgotten only when none is open.
			v.forgetStreams()
		}
		if v.streams == 0 {
			v.streamsSince = time.Now()
		}
		v.streams, v.steps, v.multiplexed = v.streams+1, v.steps+1, true
	})
}

// addOwnWaiting changes that count, and returns it.
func (v *visitor) addOwnWaiting(more int64) (count int64) {
	v.update(func() {
		v.ownWaiting += more
		count = v.ownWaiting
	})
	return count
}

// forgetStreams waits until the handlers of those that were reset have surely run.
func (v *visitor) forgetStreams() {
	if time.Since(v.streamsSince) > headerTimeout {
		v.streams = 0
	}
}

// admit leaves a request to the server's other limits until it is done, and makes the connection a regular.
func (v *visitor) admit() (done func()) {
	v.update(func() {
		if !v.regular() {
			v.held.Release()
			v.held.Part = v.lobby.regulars
		}
		v.streams = max(v.streams-1, 0)
		if v.admitted++; v.admitted == 1 {
			v.lobby.busy.Add(1)
		}
		v.endTurn()
	})
	return func() {
		v.update(func() {
			if v.admitted--; v.admitted == 0 {
				v.lobby.busy.Add(-1)
			}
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
			v.forgetStreams()
			v.serving = false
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
		v.lobby.open.Add(-1)
	}
}

func (v *visitor) stayIn(b *budget.Part) (s stay, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return stay{visitor: v, bytes: v.held.Bytes(), waited: time.Since(v.since)}, v.waitsIn(b)
}

func (v *visitor) waitsIn(b *budget.Part) bool { return v.held.Part == b && v.held.Bytes() > 0 }

// evictFrom closes the connection, unless it no longer holds anything there.
func (v *visitor) evictFrom(b *budget.Part) {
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
