package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// Fault is something that can go wrong with one node. After its end the node runs again.
type Fault struct {
	Kind  string
	begin func(*Stage, *local.Node) (end func())
}

// stopWithin is when a node that does not stop is made to log its stacks.
const stopWithin = 19 * time.Second

// Faults of the process.
var (
	Kill = Fault{"kill", func(s *Stage, n *local.Node) func() {
		n.Kill()
		return func() { s.revive(n) }
	}}
	Terminate = Fault{"terminate", func(s *Stage, n *local.Node) func() {
		dump := time.AfterFunc(stopWithin, func() { n.Signal(syscall.SIGQUIT) })
		defer dump.Stop()
		if err := n.Stop(); err != nil {
			s.incident("%v; see %s", err, n.Log)
		}
		return func() { s.revive(n) }
	}}
	Freeze = Fault{"freeze", func(_ *Stage, n *local.Node) func() {
		n.Freeze()
		return n.Thaw
	}}
	Pauses = Fault{"2 s pauses", func(_ *Stage, n *local.Node) func() {
		return fault.Starve(&n.Process, 2*time.Second, 3*time.Second)
	}}
	Starve = Fault{"starved CPU", func(_ *Stage, n *local.Node) func() {
		return fault.Starve(&n.Process, 90*time.Millisecond, 10*time.Millisecond)
	}}
)

// Faults of the node's links.
var (
	Isolate = cut("partition", func(fault.Link, string) bool { return true })
	Mute    = cut("one-way partition, out", func(l fault.Link, node string) bool { return l.From == node })
	Deafen  = cut("one-way partition, in", func(l fault.Link, node string) bool { return l.To == node })
	Fray    = Fault{"partial partition", func(s *Stage, n *local.Node) func() {
		return s.Rig.Network.Cut(slices.DeleteFunc(s.links(n), func(fault.Link) bool { return s.random.IntN(3) > 0 })...)
	}}
	Lag = Fault{"slow links", func(s *Stage, n *local.Node) func() {
		return s.Rig.Network.Slow(between(s.random, 20*time.Millisecond, 400*time.Millisecond), s.links(n)...)
	}}
)

// Faults of the node's path to the bucket.
var (
	BucketDenied    = onBucket("bucket 403", fault.BucketFault{Status: http.StatusForbidden})
	BucketConflicts = onBucket("bucket 409", fault.BucketFault{Status: http.StatusConflict, Match: isWrite})
	BucketThrottled = onBucket("bucket 503", fault.BucketFault{Status: http.StatusServiceUnavailable})
	// BucketFlaky throttles nine requests in ten.
	BucketFlaky = onBucket("bucket mostly 503", fault.BucketFault{
		Status: http.StatusServiceUnavailable, Match: func(fault.Request) bool { return rand.N(10) > 0 },
	})
	BucketCut    = onBucket("bucket cut", fault.BucketFault{Effect: fault.Cut})
	BucketSilent = onBucket("bucket replies lost", fault.BucketFault{Effect: fault.LoseReply, Match: isWrite})
	BucketHeld   = onBucket("bucket writes held", fault.BucketFault{Effect: fault.Hold, Match: isWrite})
	// Stale freezes the node with a fenced write under way, which arrives when the node wakes.
	Stale = Fault{"freeze with a write held", func(s *Stage, n *local.Node) func() {
		match := pick(s.random, []func(fault.Request) bool{IsGate, IsOutput, IsOutput, IsDelete})
		held := s.Rig.Bucket.Inject(fault.BucketFault{Node: n.Name, Match: match, Effect: fault.Hold})
		select {
		case <-held.Hit:
		case <-time.After(record.Window):
		}
		n.Freeze()
		return func() { held.Lift(); n.Thaw() }
	}}
)

// Faults of the node's disk, with no loss of what it has synced. They need [fault.DiskFaults].
var (
	SlowDisk    = onDisk("slow disk", fault.DiskState{Delay: 400 * time.Millisecond})
	StalledDisk = onDisk("stalled disk", fault.DiskState{Stalled: true})
	FailingDisk = onDisk("failing disk", fault.DiskState{Errno: syscall.EIO})
	FullDisk    = onDisk("full disk", fault.DiskState{Errno: syscall.ENOSPC})
	PowerCut    = Fault{"power loss", func(s *Stage, n *local.Node) func() {
		s.cutPower(n)
		return func() { s.revive(n) }
	}}
)

// Inflict begins a fault on a node, of a minority of the writers or of any other role.
func (s *Stage) Inflict(f Fault, n *local.Node) (end func()) {
	ended := s.Announce(f.Kind, record.Kept, n)
	undo := f.begin(s, n)
	return sync.OnceFunc(func() { undo(); ended() })
}

// Announce records a fault that lasts until ended is called. A lost majority must be announced
// after it is lost and ended before it returns; a doubtful one, the other way round.
func (s *Stage) Announce(kind string, majority record.Majority, targets ...*local.Node) (ended func()) {
	f := &record.Op{Kind: record.Fault, Text: kind, Majority: majority, Targets: local.URLs(targets)}
	if majority == record.Lost || majority == record.Bare {
		f.Spared = local.URLs(Except(s.core, targets...))
	}
	title := strings.TrimSuffix(kind+": "+strings.Join(names(targets), ", "), ": ")
	s.say("+ %s", title)
	f.Sent = s.recorder.Now()
	return func() {
		f.Got = s.recorder.Now()
		s.recorder.Add(f)
		s.say("- %s", title)
	}
}

// revive starts the nodes that are down.
func (s *Stage) revive(nodes ...*local.Node) {
	for _, n := range nodes {
		if !n.Running() {
			s.must(n.Start())
		}
	}
}

func (s *Stage) links(n *local.Node) []fault.Link {
	return fault.Between(n.Name, names(Except(s.Nodes(), n))...)
}

func cut(kind string, affects func(l fault.Link, node string) bool) Fault {
	return Fault{kind, func(s *Stage, n *local.Node) func() {
		return s.Rig.Network.Cut(slices.DeleteFunc(s.links(n), func(l fault.Link) bool { return !affects(l, n.Name) })...)
	}}
}

func onBucket(kind string, f fault.BucketFault) Fault {
	return Fault{kind, func(s *Stage, n *local.Node) func() {
		f := f
		f.Node = n.Name
		return s.Rig.Bucket.Inject(f).Lift
	}}
}

// onDisk plays the supervisor too: a node may answer a disk error by ending, and is started again.
func onDisk(kind string, state fault.DiskState) Fault {
	return Fault{kind, func(s *Stage, n *local.Node) func() {
		s.Rig.Disk(n.Name).Set(state)
		return func() {
			s.Rig.Disk(n.Name).Set(fault.DiskState{})
			if state.Errno != 0 {
				s.supervise(n)
			}
		}
	}}
}

// supervise restarts a node whenever it ends, until it has stayed ready for a moment.
func (s *Stage) supervise(n *local.Node) {
	s.Await(n.Name+" is ready again", func(ctx context.Context) error {
		s.revive(n)
		s.Sleep(time.Second)
		return n.Ready(ctx)
	})
}

// Call makes one RPC, such as "ClusterService/RemoveMember", which is not recorded.
func (s *Stage) Call(ctx context.Context, n *local.Node, method string, request any) *record.Failure {
	return s.Load.Client.Call(ctx, n.URL(), method, request, new(struct{}))
}

// Transfer asks a node for the lead to pass to the named one, or to the healthiest.
func (s *Stage) Transfer(via *local.Node, to string) error {
	defer s.Announce("request to transfer", record.Kept, via)()
	ctx, cancel := context.WithTimeout(s.ctx, askTimeout+s.config.Slack)
	defer cancel()
	if fail := s.Call(ctx, via, "ClusterService/TransferLeadership", map[string]string{"to": to}); fail != nil {
		return errors.New(fail.Message)
	}
	return nil
}
