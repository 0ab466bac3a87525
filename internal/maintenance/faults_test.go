package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

var (
	errLost   = errors.New("connection reset")
	errDenied = errors.New("access denied")
)

// describe names a proposal, so that a fault can pick it.
func describe(data []byte) string {
	var command logpb.Command
	_ = proto.Unmarshal(data, &command)
	lands := func(has func(*logpb.JobResult) bool) bool {
		ends := append(command.GetJobs().GetEnds().GetEnds(), command.GetJobs().GetEnd())
		return slices.ContainsFunc(ends, func(end *logpb.JobEnd) bool { return has(end.GetResult()) })
	}
	switch {
	case lands(func(r *logpb.JobResult) bool { return len(r.GetOutputs()) > 0 }):
		return "land output"
	case lands(func(r *logpb.JobResult) bool { return len(r.GetDropped()) > 0 }):
		return "land drop"
	default:
		return "other"
	}
}

// on wraps the calls whose operation and key, joined by a space, begin with a prefix.
func on(prefix string, fault func(ctx context.Context, call func() error) error) option {
	return func(n *node) {
		inner := n.around
		if inner == nil {
			inner = func(_ context.Context, _, _ string, call func() error) error { return call() }
		}
		n.around = func(ctx context.Context, op, key string, call func() error) error {
			rest := func() error { return inner(ctx, op, key, call) }
			if strings.HasPrefix(op+" "+key, prefix) {
				return fault(ctx, rest)
			}
			return rest()
		}
	}
}

// onBucket wraps every call to the bucket.
func onBucket(fault func(ctx context.Context, call func() error) error) option {
	return func(n *node) {
		for _, op := range []string{"get", "range", "create", "swap", "delete", "list"} {
			on(op, fault)(n)
		}
	}
}

func healthy(n *node) { n.around = nil }

func unprobed(n *node) { n.unprobed = true }

func forwarding(n *node) { n.forwards = true }

func using(executor model.Executor) option { return func(n *node) { n.executor = executor } }

func failWith(err error) func(context.Context, func() error) error {
	return func(context.Context, func() error) error { return err }
}

func hang(ctx context.Context, _ func() error) error {
	<-ctx.Done()
	return ctx.Err()
}

// latency delivers each call halfway through a round trip.
func latency(roundTrip time.Duration) option {
	return onBucket(func(ctx context.Context, call func() error) error {
		if err := machine.System().Sleep(ctx, roundTrip/2); err != nil {
			return err
		}
		err := call()
		if gone := machine.System().Sleep(ctx, roundTrip/2); gone != nil {
			return gone
		}
		return err
	})
}

// once applies a fault to the first call only.
func once(fault func(context.Context, func() error) error) func(context.Context, func() error) error {
	var first sync.Once
	return func(ctx context.Context, call func() error) error {
		struck := false
		if first.Do(func() { struck = true }); struck {
			return fault(ctx, call)
		}
		return call()
	}
}

func loseReply(_ context.Context, call func() error) error {
	_ = call()
	return errLost
}

// freezer pauses a node's whole process: at one call, and then at every call until it is thawed.
type freezer struct {
	c              *cluster
	frozen, thawed chan struct{}
	freeze         sync.Once
}

func (c *cluster) newFreezer() *freezer {
	return &freezer{c: c, frozen: make(chan struct{}), thawed: make(chan struct{})}
}

// before freezes the node as it is about to send a call.
func (f *freezer) before(prefix string) option {
	return f.at(prefix, func(call func() error) error {
		f.pause()
		return call()
	})
}

// after freezes the node once a call has been applied, before it sees the answer.
func (f *freezer) after(prefix string) option {
	return f.at(prefix, func(call func() error) error {
		defer f.pause()
		return call()
	})
}

func (f *freezer) at(prefix string, strike func(call func() error) error) option {
	return func(n *node) {
		on(prefix, func(_ context.Context, call func() error) error { return strike(call) })(n)
		on("", func(_ context.Context, call func() error) error {
			if closed(f.frozen) {
				f.pause()
			}
			return call()
		})(n)
	}
}

func (f *freezer) pause() {
	f.freeze.Do(func() { close(f.frozen) })
	select {
	case <-f.thawed:
	case <-f.c.ctx.Done():
	}
}

func (f *freezer) await() {
	f.c.t.Helper()
	f.c.until("the node freezes", 2*time.Minute, func() bool { return closed(f.frozen) })
}

// thaw lets the node run for a while.
func (f *freezer) thaw() {
	close(f.thawed)
	time.Sleep(5 * time.Second)
}

func closed(ch chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}
