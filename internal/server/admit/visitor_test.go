package admit

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

const soundWrite = "POST /index.html HTTP/1.1\r\nHost: localhost\r\nContent-Length: 7\r\n\r\nm f=1 1"

// answerTo sends some bytes, lets the node do something to the connection, and returns all that the node then says.
func (r *rig) answerTo(sent string, before, after func(*visitor)) string {
	r.t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
	r.check(err)
	defer conn.Close()
	var v *visitor
	r.await("the node has the connection", func() bool {
		for key := range r.door.lobby.visitors.Range {
			v = key.(*visitor)
		}
		return v != nil && v.holds(func() bool { return v.hurried })
	})
	before(v)
	_, err = io.WriteString(conn, sent)
	r.check(err)
	r.await("the node has read it", func() bool { return v.holds(func() bool { return v.received > 0 }) })
	after(v)
	r.check(conn.SetReadDeadline(time.Now().Add(20 * time.Second)))
	answer, _ := io.ReadAll(conn) // A reset is no answer either.
	return string(answer)
}

func (v *visitor) holds(condition func() bool) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return condition()
}

func TestARequestWhoseHeadersComeTooSlowlyGetsNoAnswer(t *testing.T) {
	for sent := 1; sent < strings.Index(soundWrite, "\r\n\r\n"); sent += 5 {
		r := start(t)
		timeOut := func(v *visitor) { r.check(v.SetReadDeadline(time.Now())) }
		if answer := r.answerTo(soundWrite[:sent], func(*visitor) {}, timeOut); answer != "" {
			t.Errorf("%q got %q", soundWrite[:sent], answer)
		}
	}
}

// On a busy node the connection is closed only some time after that.
func TestARequestThatIsEvictedBeforeItsTurnGetsNoAnswer(t *testing.T) {
	r := start(t)
	evict := func(v *visitor) {
		v.admit()() // A regular needs a turn for each request.
		v.update(v.leave)
	}
	if answer := r.answerTo(soundWrite, evict, func(*visitor) {}); answer != "" {
		t.Errorf("it got %q", answer)
	}
}
