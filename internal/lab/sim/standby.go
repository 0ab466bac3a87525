package sim

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

const standbyName = "north"

var (
	primaryPlace = bucket.Place{Location: bucket.Location{Bucket: "primary"}}
	standbyPlace = bucket.Place{Location: bucket.Location{Bucket: "standby"}}
)

// ExploreStandby runs the standby of one seed. One or two mirrors copy a cluster through a storm, while they are killed, paused
// and cut off from either bucket. The cluster may then be restored. In the end the standby is promoted, beside a cluster
// that runs on or after the loss of its region.
func ExploreStandby(seed uint64, trace io.Writer, traceMessages bool) Result {
	s := newScenario(seed, drawFeatures(seed), trace, traceMessages)
	defer s.Close()
	s.large, s.faults = 0, nil
	for range 2 + s.dice.IntN(5) {
		s.faults = append(s.faults, pick(s.Cluster, faultsBeforeARestore...))
	}
	r := s.newRegion()
	s.setPolicies()
	s.offerLoad()
	s.operate()
	r.play()
	return Result{Err: s.Err(), Reached: maps.Clone(s.Reached), Digest: s.digest, Ran: s.now}
}

// region is the second one, with the standby and the machines that write to it.
type region struct {
	*scenario
	store   *bucket.Memory
	latency time.Duration
	mirrors []*outpost
	// quiet is set once no more faults strike the mirrors, and loaded while clients write after the storm.
	quiet, loaded bool
	// retired is set once no mirror is started again.
	retired bool
	// shown is the highest index that the standby has been found to hold.
	shown uint64
}

// outpost is a machine of the second region.
type outpost struct {
	*Node
	// These cut it off from one bucket each.
	lacksPrimary, lacksStandby bool
}

func (s *scenario) newRegion() *region {
	return &region{scenario: s, store: bucket.NewMemory(s.trueTime), latency: s.between(2*time.Millisecond, 100*time.Millisecond)}
}

// stormBesideAStandby adds one to a cluster at rest, and plays another storm. The standby must then catch up, and be fit for a
// promotion.
func (s *scenario) stormBesideAStandby() {
	if s.Err() != nil {
		return
	}
	r := s.newRegion()
	s.calm, s.duel = false, nil
	s.offerLoad()
	r.startMirrors()
	s.storm()
	s.demandRest()
	if r.quiet = true; r.Until(settleWithin, clientPause, r.isAdded) {
		r.demandCatchingUp()
	}
	if r.Err() == nil {
		r.rehearsePromotion()
	}
	r.retired = true
	for _, m := range r.mirrors {
		m.kill()
	}
	r.Run(time.Second) // Their last requests arrive.
}

// startMirrors adds the standby, and has faults strike its one or two mirrors until the region is quiet.
func (r *region) startMirrors() {
	r.addStandby()
	for range pick(r.Cluster, 1, 2) {
		m := r.newOutpost("mirror")
		r.mirrors = append(r.mirrors, m)
		r.After(r.between(time.Millisecond, 8*time.Second), func() { r.keepRunning(m) })
	}
	r.strikeMirrors()
}

func (r *region) play() {
	r.startMirrors()
	r.storm()
	r.demandFounding()
	r.demandAnswer(nil, settleWithin, r.NewWrite)
	r.Until(settleWithin, clientPause, r.isAdded)
	r.loaded = true
	r.keepLoading()
	if r.chance(0.3) {
		r.outlastTheArchive()
	}
	r.Run(pick(r.Cluster, time.Second, 10*time.Second, 10*time.Second, 70*time.Second))
	if r.loaded = r.chance(0.75); !r.loaded {
		r.demandAnswer(nil, settleWithin, r.NewWrite)
		(&disaster{scenario: r.scenario}).play()
	}
	r.quiet = true
	r.demandCatchingUp()
	if r.loaded && r.chance(0.3) {
		r.demandErasure()
	}
	if r.Err() == nil {
		r.demandPromotion()
	}
}

// addStandby gives the order until it is archived, as an operator would until it is confirmed.
func (r *region) addStandby() {
	if r.isAdded() {
		return
	}
	r.After(200*time.Millisecond, r.addStandby)
	r.send(r.NewStandby(), 1)
}

// NewStandby returns an operator's order that adds the standby.
func (c *Cluster) NewStandby() *Change {
	standby := &logpb.Standby{Name: standbyName, Location: standbyPlace.Location.String()}
	return c.order(&logpb.Order{Action: &logpb.Order_AddStandby{AddStandby: standby}})
}

// NewRemovalOfStandby returns the order that undoes NewStandby.
func (c *Cluster) NewRemovalOfStandby() *Change {
	return c.order(&logpb.Order{Action: &logpb.Order_RemoveStandby{RemoveStandby: standbyName}})
}

// AnnounceMove does what a promotion does before it fences.
func (c *Cluster) AnnounceMove() {
	members := c.View().Roster()
	must(0, discovery.AnnounceMove(context.Background(), c.store, discovery.Cluster{ID: members.Cluster, Epoch: members.Epoch}))
}

// ReportPromotion does what a mirror does once it reaches the bucket again, after a promotion that could not.
func (c *Cluster) ReportPromotion() {
	successor := discovery.Successor{Cluster: c.View().Roster().Cluster, Location: standbyPlace.Location.String(), Index: c.View().Position().Index}
	must(0, successor.Write(context.Background(), c.store))
}

func (r *region) isAdded() bool {
	view := r.View()
	return view != nil && len(view.Jobs().Standbys()) > 0 && view.Jobs().Standbys()[0].Index <= r.Archived().Last.Index
}

func (r *region) keepLoading() {
	if r.loaded {
		r.After(r.around(2*r.pace), r.keepLoading)
		r.request()
	}
}

// outlastTheArchive stops the mirrors until the segments that they need have been trimmed.
func (r *region) outlastTheArchive() {
	for _, m := range r.mirrors {
		m.Pause()
	}
	quiet := r.quiet
	r.quiet = true
	r.age()
	r.Run(2 * time.Second)
	r.quiet = quiet
	for _, m := range r.mirrors {
		m.Resume()
	}
	r.strikeMirrors()
}

func (r *region) newOutpost(name string) *outpost {
	n := &Node{Name: name + "-" + string(rune('a'+len(r.mirrors))), c: r.Cluster, BucketLatency: r.latency, operates: true}
	n.logger = slog.New(recorder{n})
	return &outpost{Node: n}
}

// run starts a program that has the two buckets.
func (r *region) run(o *outpost, program func(mirror.Config)) {
	p := &process{c: r.Cluster, node: o.Node}
	o.process, r.processes = p, append(r.processes, p)
	side := func(store *bucket.Memory, place bucket.Place, cut *bool, written func(bucket.Request)) mirror.Side {
		client := bucket.Methods{Client: farClient{p.bucket(), store, cut, written}}
		return mirror.Side{Store: transfer.New(p, client, bucketConnections).As(transfer.Archive), Place: place}
	}
	cfg := mirror.Config{
		Runtime: p, Logger: o.logger,
		Primary: side(r.Cluster.store, primaryPlace, &o.lacksPrimary, r.checkPrimaryWrite),
		Standby: side(r.store, standbyPlace, &o.lacksStandby, r.checkStandbyWrite),
	}
	p.after(0, func() { p.spawn(func() { program(cfg) }) })
}

func (o *outpost) kill() {
	if p := o.process; p != nil {
		o.c.note(o.Name, "a mirror is killed")
		o.process = nil
		p.unwind()
	}
}

// keepRunning starts a mirror again whenever it has been killed, as its supervisor does.
func (r *region) keepRunning(m *outpost) {
	r.After(r.around(time.Second), func() { r.keepRunning(m) })
	if m.process != nil || r.retired || !r.isAdded() {
		return
	}
	r.run(m, func(cfg mirror.Config) {
		err := mirror.Run(context.Background(), cfg)
		if !errors.Is(err, mirror.ErrPromoted) && !r.isPromoted() {
			r.violate(Standby, "%s has ended: %v", m.Name, err)
		}
	})
}

func (r *region) strikeMirrors() {
	if r.quiet {
		return
	}
	r.After(r.between(500*time.Millisecond, 8*time.Second), r.strikeMirrors)
	m, lasts := pick(r.Cluster, r.mirrors...), r.between(100*time.Millisecond, 6*time.Second)
	switch r.dice.IntN(5) {
	case 0:
		m.kill()
	case 1:
		m.Pause()
		r.After(lasts, m.Resume)
	case 2:
		m.BucketTrouble = pick(r.Cluster, 0.02, 0.2)
		r.After(lasts, func() { m.BucketTrouble = 0 })
	default:
		cut := pick(r.Cluster, &m.lacksPrimary, &m.lacksStandby)
		*cut = true
		r.After(lasts, func() { *cut = false })
	}
}

// demandPromotion promotes the standby beside the mirrors. An operator who has been cut off from the old bucket gives up the rest.
func (r *region) demandPromotion() {
	operator := r.newOutpost("promoter")
	operator.lacksPrimary = r.chance(0.4)
	if operator.lacksPrimary && r.chance(0.7) {
		r.note("scenario", "the region is lost")
		r.unchecked = true
		r.onAll((*Node).PowerOff)
		for _, m := range r.mirrors {
			m.lacksPrimary = true
		}
	}
	for r.chance(0.3) {
		r.promote(operator, func(mirror.Outcome, error) {})
		r.Run(r.between(time.Millisecond, 12*r.latency+300*time.Millisecond))
		operator.kill()
		r.Run(time.Second) // Its last requests arrive.
		if r.isPromoted() {
			return
		}
		r.note(operator.Name, "a promotion is broken off")
	}
	var outcome mirror.Outcome
	err := errors.New("it has not ended")
	done := false
	r.promote(operator, func(o mirror.Outcome, failure error) { outcome, err, done = o, failure, true })
	if r.Until(promoteWithin, clientPause, func() bool { return done }); err != nil {
		r.violate(Standby, "the promotion fails: %v", err)
		return
	}
	r.Run(3 * time.Second) // The old cluster and the mirrors do what they still can.
	r.checkPromoted(outcome, operator.lacksPrimary)
}

func (r *region) promote(operator *outpost, ended func(mirror.Outcome, error)) {
	r.run(operator, func(cfg mirror.Config) { ended(promote(cfg, operator.lacksPrimary)) })
}

func promote(cfg mirror.Config, loseTheRest bool) (mirror.Outcome, error) {
	promotion, err := mirror.Prepare(context.Background(), cfg)
	if err != nil {
		return mirror.Outcome{}, err
	}
	return promotion.Apply(context.Background(), loseTheRest, restore.Options{})
}

// farClient is the way from the second region to either bucket.
type farClient struct {
	bucketClient
	store *bucket.Memory
	cut   *bool
	// written sees each write that the bucket takes.
	written func(bucket.Request)
}

func (f farClient) Do(ctx context.Context, request bucket.Request) (reply bucket.Reply, err error) {
	if *f.cut {
		_ = f.p.Sleep(ctx, f.p.node.BucketLatency) // It fails either way.
		return reply, errConnection
	}
	err = f.request(ctx, request.Key, func(answer func(error)) {
		var failure error
		reply, failure = bucket.ClientOf(f.store).Do(context.Background(), request)
		if failure == nil && request.Op.Writes() && !strings.HasPrefix(request.Key, layout.ProbePrefix) {
			f.written(request)
		}
		answer(failure)
	})
	return unlessFailed(reply, err), err
}
