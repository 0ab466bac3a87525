package requests

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// outcome is what became of the changes that were offered to a queue.
type outcome struct {
	saved, refused int
	slowest        time.Duration
}

// offer plays a minute in which changes of 1 KB come at one rate, and are saved in order at another, each no
// sooner than the latency.
func offer(t *testing.T, burst, offered, capacity int, latency time.Duration) (o outcome) {
	type sent struct {
		key uint64
		due time.Duration
	}
	q, op := Queue{MaxCount: 1 << 16, MaxBytes: 1 << 28}, &peerpb.Op{Command: make([]byte, 1000)}
	var line []sent
	var key uint64
	var free, now time.Duration
	for added := 0; now < time.Minute; now += timers.Tick {
		q.Tick(now)
		for ; len(line) > 0 && line[0].due <= now; line = line[1:] {
			q.Conclude(line[0].key, model.Position{Index: 1}, nil)
		}
		for since := now; added < burst+int(now.Seconds()*float64(offered)); added++ {
			q.Add(&Request{Op: op, Since: since, Done: func(_ model.Position, err error) {
				if refusal, ok := errors.AsType[*model.Refusal](err); ok && refusal.Reason == model.Overloaded {
					o.refused++
				} else if o.saved++; err != nil {
					t.Error(err)
				}
				o.slowest = max(o.slowest, now-since)
			}})
		}
		q.Send(func(*Request) bool { return true }, func(batch []*Request) (uint64, bool) {
			for range batch {
				key, free = key+1, max(free, now)+time.Second/time.Duration(capacity)
				line = append(line, sent{key, free + latency})
			}
			return key + 1 - uint64(len(batch)), true
		})
		q.Shed()
	}
	return o
}

func TestWithinCapacityNothingIsRefused(t *testing.T) {
	for name, o := range map[string]outcome{
		"a burst on an idle node": offer(t, 20_000, 0, 100_000, timers.Tick),
		"close to capacity":       offer(t, 0, 900, 1000, timers.Tick),
		"slow answers":            offer(t, 0, 25, 1000, 2*time.Second),
		"a paced ledger":          offer(t, 0, 1000, 100_000, timers.LedgerGap),
	} {
		if o.refused > 0 || o.saved == 0 {
			t.Errorf("%s: %+v", name, o)
		}
	}
}

func TestPastCapacityTheExcessIsRefusedAndTheRestIsServedInTime(t *testing.T) {
	const capacity = 50
	for name, o := range map[string]outcome{
		"twice":             offer(t, 0, 2*capacity, capacity, timers.Tick),
		"a hundred times":   offer(t, 0, 100*capacity, capacity, timers.Tick),
		"a burst, and more": offer(t, 20_000, 2*capacity, capacity, timers.Tick),
	} {
		if o.saved < 57*capacity || o.slowest >= timers.Answer {
			t.Errorf("%s: %+v", name, o)
		}
	}
}

func TestAFullWindowHoldsUpNoMaintenanceAndNoRead(t *testing.T) {
	var got answers
	q, large := Queue{MaxCount: 10, MaxBytes: 1 << 20}, &peerpb.Op{Command: make([]byte, leastWindow)}
	q.Add(&Request{Op: large, Done: got.done("first")})
	q.Add(&Request{Op: large, Done: got.done("client")})
	q.Add(&Request{Op: large, Done: got.done("relayed"), Term: 1, Relayed: true})
	q.Add(&Request{Op: large, Done: got.done("maintenance"), Term: 1})
	q.Add(&Request{Op: &peerpb.Op{Read: true}, Done: got.done("read")})
	q.Send(func(*Request) bool { return true }, func([]*Request) (uint64, bool) { return 1, true })
	q.Tick(timers.Congested)
	q.Shed()
	for key := range uint64(3) {
		q.Conclude(key+1, model.Position{Index: 7}, nil)
	}
	got.expect(t, "client refused", "relayed refused", "first at 7", "maintenance at 7", "read at 7")
}
