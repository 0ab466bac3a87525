package requests

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// answers records what each request is told, in order.
type answers []string

func (a *answers) done(name string) Done {
	return func(at model.Position, err error) {
		outcome := fmt.Sprint("at ", at.Index)
		if _, refused := errors.AsType[*model.Refusal](err); refused {
			outcome = "refused"
		} else if err != nil {
			outcome = "unknown"
		}
		*a = append(*a, name+" "+outcome)
	}
}

func (a *answers) expect(t *testing.T, want ...string) {
	t.Helper()
	if !slices.Equal(*a, want) {
		t.Fatalf("got %q, want %q", *a, want)
	}
	*a = nil
}

func TestARefusalMeansThatNoAttemptWasApplied(t *testing.T) {
	var got answers
	q, key := Queue{MaxCount: 10, MaxBytes: 10}, uint64(0)
	add := func(name string, op *peerpb.Op) { q.Add(&Request{Op: op, Done: got.done(name)}) }
	send := func(r *Request) bool {
		key++
		q.Sent(key, r)
		return true
	}
	for _, name := range []string{"a", "b", "c"} {
		add(name, &peerpb.Op{})
	}
	add("read", &peerpb.Op{Read: true})
	q.Serve(send)
	add("d", &peerpb.Op{})
	q.Recall()
	q.Conclude(1, model.Position{Index: 5}, nil)
	got.expect(t) // The key of an earlier attempt answers nothing.

	q.Serve(send)
	q.Conclude(5, model.Position{}, ErrNoMajority)
	q.Conclude(6, model.Position{Index: 9}, model.Refuse(model.Conflict, "the log's verdict"))
	q.Conclude(9, model.Position{}, ErrNoMajority)
	add("e", &peerpb.Op{})
	q.Expire(0, ErrNoMajority)
	q.ExpireSent(0, ErrNoMajority)
	got.expect(t, "a unknown", "b refused", "d refused", "e refused", "c unknown", "read refused")
	if q.Len() != 0 {
		t.Fatalf("%d are left", q.Len())
	}
}

func TestAFullQueueRefusesAndMakesRoomAgain(t *testing.T) {
	var got answers
	q := Queue{MaxCount: 2, MaxBytes: 10}
	add := func(name string, size int, since time.Duration) {
		q.Add(&Request{Op: &peerpb.Op{Command: make([]byte, size)}, Done: got.done(name), Since: since})
	}
	add("a", 8, 1)
	add("large", 3, 1)
	add("b", 2, 2)
	add("third", 0, 2)
	q.Expire(1, ErrNoMajority)
	add("c", 8, 3)
	got.expect(t, "large refused", "third refused", "a refused")
}

func TestAReadIsServedOnlyByARoundThatBeganAfterIt(t *testing.T) {
	var got answers
	var r Reads
	var fresh []uint64
	confirm := func(seq, index uint64) {
		r.Confirmed(seq, model.Position{Index: index}, func(index uint64, _ time.Time) { fresh = append(fresh, index) })
	}
	first := r.Begin(time.Second, time.Time{})
	r.Add(time.Second, got.done("a"))
	if r.Begin(time.Second, time.Time{}) != 0 {
		t.Fatal("a second round began while one was in flight")
	}
	confirm(first, 5)
	got.expect(t)

	lost := r.Begin(time.Second, time.Time{})
	confirm(r.Begin(time.Second+timers.Retry, time.Time{}), 7)
	confirm(lost, 6)
	if got.expect(t, "a at 7"); !slices.Equal(fresh, []uint64{5, 7}) {
		t.Fatalf("the rounds vouched for %v", fresh)
	}
	r.Add(2*time.Second, got.done("b"))
	r.Expire(2*time.Second, ErrNoMajority)
	got.expect(t, "b refused")
}
