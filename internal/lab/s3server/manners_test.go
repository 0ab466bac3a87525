package s3server

import (
	"io"
	"net/http"
	"testing"
	"testing/iotest"
	"time"
)

func TestAWriteThatOverlapsAnotherGets409OnRequest(t *testing.T) {
	h := newHarness(t)
	h.manners.NoOverlaps = true
	body, sender := io.Pipe()
	first, status := sign(unsigned("PUT /bkt/k", "first"), testKey, time.Now()), make(chan int)
	first.Body = body
	go func() { status <- h.send(first).Code }()
	_, _ = io.WriteString(sender, "fir") // It returns once the server reads.
	h.want("409 ConditionalRequestConflict", "PUT /bkt/k", "second")
	h.want("200", "PUT /bkt/other", "second")
	_, _ = io.WriteString(sender, "st")
	sender.Close()
	if code := <-status; code != http.StatusOK {
		t.Fatalf("the first write got %d", code)
	}
	h.want("200", "PUT /bkt/k", "third")
}

func TestAConditionIsJudgedBeforeTheBodyAndTheWorkOnRequest(t *testing.T) {
	h := newHarness(t)
	h.want("200", "PUT /bkt/k", "first")
	h.manners.Manners = Manners{ConditionsFirst: true, WriteTime: time.Hour}
	r := sign(unsigned("PUT /bkt/k", "second", "If-None-Match: *"), testKey, time.Now())
	r.Body = io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))
	if reply := h.send(r); reply.Code != http.StatusPreconditionFailed {
		t.Fatalf("got %d %s", reply.Code, reply.Body)
	}
}

func TestAKeyRestsAndTheWorkTakesTimeOnRequest(t *testing.T) {
	const delay = 20 * time.Millisecond
	h, began := newHarness(t), time.Now()
	h.manners.Manners = Manners{KeySpacing: time.Hour, WriteTime: delay, ListTime: delay}
	h.want("200", "PUT /bkt/k", "first")
	h.want("429 TooManyRequests", "PUT /bkt/k", "second")
	h.want("200 <Key>k</Key>", "GET /bkt?list-type=2", "")
	if took := time.Since(began); took < 2*delay {
		t.Fatalf("a write and a listing took %v", took)
	}
}
