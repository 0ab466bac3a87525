package rig

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tidewell-grid/keelson/verify/load"
	"github.com/tidewell-grid/keelson/verify/record"
)

// A fault may leave processes dead or frozen: heal ends it. It says when the majority is not up.
type fault struct {
	name   string
	inject func(*injector) error
}

var faults = []fault{
	{"kill the leader", func(in *injector) error { return in.stopFor(syscall.SIGKILL, in.order[0]) }},
	{"stop the leader", func(in *injector) error { return in.stopFor(syscall.SIGTERM, in.order[0]) }},
	{"kill a minority", func(in *injector) error { return in.stopFor(syscall.SIGKILL, in.some(in.writers, in.spare())...) }},
	{"kill the learners", func(in *injector) error { return in.stopFor(syscall.SIGKILL, in.learners()...) }},
	{"kill the bucket", func(in *injector) error { return in.stopFor(syscall.SIGKILL, in.Bucket) }},
	{"freeze the leader", func(in *injector) error { return in.stopFor(syscall.SIGSTOP, in.order[0]) }},
	{"freeze learners", func(in *injector) error { return in.stopFor(syscall.SIGSTOP, in.some(in.learners(), 2)...) }},
	{"freeze the bucket", func(in *injector) error { return in.stopFor(syscall.SIGSTOP, in.Bucket) }},
	{"stutter the leader", (*injector).stutter},
	{"transfer the lead", (*injector).transfer},
	{"kill a majority", func(in *injector) error { return in.outage(syscall.SIGKILL, in.some(in.writers, in.spare()+1)) }},
	{"freeze a majority", func(in *injector) error { return in.outage(syscall.SIGSTOP, in.some(in.writers, in.spare()+1)) }},
	{"kill everything", func(in *injector) error { return in.outage(syscall.SIGKILL, in.all()) }},
	{"wipe a writer", func(in *injector) error { return in.loseDisk(in.some(in.order[:2], 1)[0], wipe) }},
	{"roll a writer back", func(in *injector) error { return in.loseDisk(in.some(in.order[:2], 1)[0], rollBack) }},
	{"roll a reader back", func(in *injector) error { return in.loseDisk(in.withRole("reader")[0], rollBack) }},
	{"tempt a wiped writer", func(in *injector) error { return in.tempt(wipe) }},
	{"tempt a rolled-back writer", func(in *injector) error { return in.tempt(rollBack) }},
	{"tempt a rolled-back writer with no bucket", func(in *injector) error { return in.tempt(rollBack, in.Bucket) }},
}

type injector struct {
	*Cluster
	ctx    context.Context // not ended by the end of the load, so that the last fault heals
	client *load.Client
	record *record.Writer
	random *rand.Rand
	order  []*process // the writers, with the leader first
}

// Inject draws faults until ctx ends, each kind once in every round, while readers come and go.
// It leaves the cluster healed.
func (c *Cluster) Inject(ctx context.Context, client *load.Client, w *record.Writer, seed uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	churned := make(chan error)
	go func() { churned <- c.churn(ctx, w, rand.New(rand.NewPCG(seed, 1))) }()
	in := &injector{Cluster: c, ctx: context.WithoutCancel(ctx), client: client, record: w, random: rand.New(rand.NewPCG(seed, 0))}
	var err error
	for round := []int(nil); err == nil && in.heal() && ctx.Err() == nil; round = round[1:] {
		if len(round) == 0 {
			round = in.random.Perm(len(faults))
		}
		in.pause(0, 2*time.Second)
		log.Printf("%6.1f s  %s", w.Now().Seconds(), faults[round[0]].name)
		w.Note(record.Event, faults[round[0]].name)
		err = faults[round[0]].inject(in)
	}
	cancel()
	return errors.Join(err, <-churned)
}

// churn starts a new reader, or ends one, about twice a second.
func (c *Cluster) churn(ctx context.Context, w *record.Writer, random *rand.Rand) error {
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		p := c.visitors[random.IntN(visitors)]
		if p.Pid != 0 {
			end([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[random.IntN(2)], p)
			time.Sleep(500 * time.Millisecond) // so that a probe finds it gone
			continue
		}
		w.Note(record.Event, "add a reader")
		if err := errors.Join(os.RemoveAll(p.Data), c.start(p)); err != nil {
			return err
		}
	}
	return nil
}

// heal wakes and starts everything, and reports whether every node became ready under a leader.
func (in *injector) heal() bool {
	signal(syscall.SIGCONT, in.all()...)
	if err := in.start(in.all()...); err != nil {
		in.record.Note(record.Stuck, err.Error())
		return false
	}
	if !in.await("/livez", in.writers) {
		return false
	}
	in.record.Note(record.Event, record.Up)
	return in.await("/readyz", in.Nodes) && in.succeeds("a leader", in.findLeader)
}

func (in *injector) await(path string, nodes []*process) bool {
	return !slices.ContainsFunc(nodes, func(p *process) bool {
		return !in.succeeds(p.Name+path, func(ctx context.Context) *record.Failure { return in.client.Get(ctx, p.URL+path) })
	})
}

func (in *injector) succeeds(what string, attempt func(context.Context) *record.Failure) bool {
	fail := load.Await(in.ctx, patience, attempt)
	if fail != nil {
		in.record.Note(record.Stuck, what+": "+fail.Message)
	}
	return fail == nil
}

func (in *injector) findLeader(ctx context.Context) *record.Failure {
	var status record.NodeStatus
	if fail := in.client.Call(ctx, in.writers[0].URL, "ClusterService/GetStatus", struct{}{}, &status); fail != nil {
		return fail
	}
	i := slices.IndexFunc(in.writers, func(p *process) bool { return p.Name == status.Leader })
	if i < 0 {
		return &record.Failure{Message: "the status names none"}
	}
	in.order = slices.Concat(in.writers[i:], in.writers[:i])
	return nil
}

func (in *injector) all() []*process { return append([]*process{in.Bucket}, in.Nodes...) }

func (in *injector) learners() []*process {
	return slices.Concat(in.withRole("reader"), in.withRole("compactor"))
}

// spare is the number of writers that may fail.
func (in *injector) spare() int { return len(in.writers) / 2 }

func (in *injector) some(from []*process, n int) (chosen []*process) {
	for _, i := range in.random.Perm(len(from))[:n] {
		chosen = append(chosen, from[i])
	}
	return chosen
}

func (in *injector) pause(least, most time.Duration) {
	time.Sleep(least + time.Duration(in.random.Int64N(int64(most-least))))
}

// halt freezes or ends processes, for at least long enough that a probe notices.
func halt(sig syscall.Signal, processes ...*process) {
	if sig == syscall.SIGSTOP {
		signal(sig, processes...)
	} else {
		end(sig, processes...)
	}
	time.Sleep(500 * time.Millisecond)
}

// stopFor sometimes outlasts both the 10 s of P4 and the delete grace.
func (in *injector) stopFor(sig syscall.Signal, processes ...*process) error {
	halt(sig, processes...)
	in.pause(0, []time.Duration{time.Second, 3 * time.Second, 14 * time.Second}[in.random.IntN(3)])
	return nil
}

func (in *injector) stutter() error {
	for range 4 {
		signal(syscall.SIGSTOP, in.order[0])
		in.pause(50*time.Millisecond, 2*time.Second)
		signal(syscall.SIGCONT, in.order[0])
		in.pause(0, 300*time.Millisecond)
	}
	return nil
}

func (in *injector) transfer() error {
	for range 4 {
		ctx, cancel := context.WithTimeout(in.ctx, patience)
		to := map[string]string{"to": in.some(in.Nodes, 1)[0].Name} // learners too, which must be refused
		in.client.Call(ctx, in.some(in.Nodes, 1)[0].URL, "ClusterService/TransferLeadership", to, new(struct{}))
		cancel()
		in.pause(0, 300*time.Millisecond)
	}
	return nil
}

func (in *injector) outage(sig syscall.Signal, processes []*process) error {
	in.record.Note(record.Event, record.Unsure)
	halt(sig, processes...)
	in.stayDown()
	return nil
}

func (in *injector) stayDown() {
	in.record.Note(record.Event, record.Down)
	in.pause(6*time.Second, 9*time.Second)
	in.record.Note(record.Event, record.Unsure)
}

// A loss is prepared while its node runs, and returns what to do once the node is dead.
type loss func(*process) (strike func() error, err error)

func wipe(p *process) (func() error, error) {
	return func() error { return os.RemoveAll(p.Data) }, nil
}

// rollBack copies the directory of a frozen process, as a snapshot of its disk would.
func rollBack(p *process) (func() error, error) {
	halt(syscall.SIGSTOP, p)
	defer signal(syscall.SIGCONT, p)
	old := p.Data + ".old"
	return func() error { return errors.Join(os.RemoveAll(p.Data), os.Rename(old, p.Data)) }, os.CopyFS(old, os.DirFS(p.Data))
}

func (in *injector) loseDisk(p *process, lose loss) error {
	strike, err := lose(p)
	if err != nil {
		return err
	}
	in.pause(0, 4*time.Second)
	halt(syscall.SIGKILL, p)
	return strike()
}

// tempt saves changes on a bare majority, and takes one of those disks away. It then runs that
// writer with those that lack the changes. They are a majority by count, and must elect nobody.
func (in *injector) tempt(lose loss, alsoDown ...*process) error {
	writers := in.some(in.writers, len(in.writers))
	victim, behind := writers[0], writers[1:1+in.spare()]
	strike, err := lose(victim)
	if err != nil {
		return err
	}
	halt(syscall.SIGKILL, behind...)
	if !in.succeeds("a bare majority to save", in.advances(victim)) {
		return nil
	}
	in.record.Note(record.Event, record.Unsure)
	halt(syscall.SIGKILL, slices.Concat(writers, alsoDown)...)
	if err := errors.Join(strike(), in.start(victim), in.start(behind...)); err != nil {
		return err
	}
	in.stayDown()
	return nil
}

// advances succeeds once a writer has gone on confirming reads for some seconds, which is well
// past the documented limit of a copy that is newer than the writer's last witness.
func (in *injector) advances(p *process) func(context.Context) *record.Failure {
	confirmed := 0
	return func(ctx context.Context) *record.Failure {
		request := map[string]any{"table": "none", "linearizable": true}
		if fail := in.client.Call(ctx, p.URL, "CatalogService/ListFiles", request, new(struct{})); fail != nil {
			return fail
		}
		if confirmed++; confirmed < 40 {
			return &record.Failure{Message: "too few reads were confirmed"}
		}
		return nil
	}
}
