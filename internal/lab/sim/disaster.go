package sim

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// ExploreRestore runs the restore of one seed. The cluster first lives through a storm, in which copies of its bucket are
// restored at random instants. A disaster then strikes, and an operator restores beside whatever is left, which stirs
// meanwhile. In the end all is healed, and every writer must join the restored cluster.
func ExploreRestore(seed uint64, trace io.Writer, traceMessages bool) Result {
	s := newScenario(seed, drawFeatures(seed), trace, traceMessages)
	defer s.Close()
	s.large, s.faults = 0, nil
	for range 2 + s.dice.IntN(5) {
		s.faults = append(s.faults, pick(s.Cluster, faultsBeforeARestore...))
	}
	s.setPolicies()
	s.offerLoad()
	s.operate()
	s.rehearseOften()
	if s.chance(0.5) {
		s.age()
	}
	s.storm()
	s.demandFounding()
	s.demandAnswer(nil, settleWithin, s.NewWrite)
	if s.Err() == nil {
		(&disaster{scenario: s}).play()
	}
	return Result{Err: s.Err(), Reached: maps.Clone(s.Reached), Digest: s.digest, Ran: s.now}
}

var faultsBeforeARestore = []fault{
	crash, powerOff, blackOut, pause, suspend, ambush, isolate, split, wipe, rollBack, rollBackAfterOutage,
	troubleBucket, cutBucket, cutBucket, slowBucket, denyArchive, leap, transferLead,
}

func denyArchive(s *scenario, n *Node) {
	for _, n := range s.oneOrAll(n) {
		n.Deny(layout.LogPrefix)
		s.undo(func() { n.denied = nil })
	}
}

func (s *scenario) rehearseOften() {
	pick(s.Cluster, s.Rehearse, s.Rehearse, s.rehearseWithHole)()
	s.After(s.around(pick(s.Cluster, 200*time.Millisecond, 3*time.Second)), s.rehearseOften)
}

// age lets hours seem to pass, so that checkpoints are replaced and the archive is trimmed.
func (s *scenario) age() {
	for range 4 {
		s.Run(1500 * time.Millisecond)
		s.Leap(s.between(3*time.Minute, time.Hour))
		s.After(2*timers.Clock, func() { s.send(s.confirmClock(), 1) })
	}
}

// disaster is the part of a scenario around its restore.
type disaster struct {
	*scenario
	over bool
}

func (d *disaster) play() {
	d.offerLoad()
	d.Run(d.between(100*time.Millisecond, 2*time.Second))
	if d.chance(0.3) { // The bucket fails first.
		d.onAll(func(n *Node) { n.BucketDown = true })
		d.Run(d.between(100*time.Millisecond, 5*time.Second))
	}
	d.strike()

	patience := pick(d.Cluster, timers.RestoreWatch, timers.RestoreWatch, 0)
	d.Run(d.between(time.Millisecond, pick(d.Cluster, time.Second, 6*time.Second))) // The survivors may have left their logs by then.
	for range d.dice.IntN(3) {
		d.After(d.between(time.Millisecond, patience+time.Second), d.stir)
	}
	for range d.dice.IntN(4) { // The end of the watch is where a writer and the restore race.
		d.After(patience+d.between(time.Millisecond, 4*time.Second)-min(patience, 2*time.Second), d.stir)
	}
	restoration := d.awaitRestore(patience)
	d.Run(d.between(time.Second, 4*time.Second))
	if d.chance(0.5) {
		d.wakeAll()
		d.Run(3 * time.Second)
	}
	if restoration.Err != nil && d.history.fenced { // The operator stops the writers, as the error says, and tries again.
		d.onAll((*Node).Crash)
		d.over = true
		d.Run(bucketTimeout) // Their last requests arrive.
		if restoration = d.awaitRestore(0); restoration.Err != nil {
			d.violate(Restored, "a second restore fails, with every writer stopped: %v", restoration.Err)
		}
	}
	if d.over = true; restoration.Err == nil && d.Err() == nil {
		d.demandRejoining(seedOf(restoration.Report, d.store))
	}
}

func (d *disaster) awaitRestore(patience time.Duration) *Restoration {
	restoration := pick(d.Cluster, d.Restore, d.RestoreWithSurvivors, d.RestoreWithSurvivors)(patience)
	switch {
	case !d.Until(patience+time.Minute, clientPause, func() bool { return restoration.Done }):
		d.violate(Restored, "a restore has not ended")
	case errors.Is(restoration.Err, restore.ErrAlive):
		d.note("operator", "a restore loses to the writers")
	}
	return restoration
}

// offerLoad goes on after the storm, and has more plain commits, which are the ones at risk.
func (d *disaster) offerLoad() {
	if d.over {
		return
	}
	d.After(d.around(300*time.Millisecond), d.offerLoad)
	if !slices.ContainsFunc(d.Nodes, d.restoredEpochRuns) {
		d.request()
		d.send(d.NewChange(), 1)
	}
}

// strike leaves no writer that can both save and archive. Mostly they all share one fate.
func (d *disaster) strike() {
	fates := []func(*Node){
		(*Node).Wipe, (*Node).Crash, (*Node).PowerOff, (*Node).Pause, (*Node).Suspend,
		func(n *Node) { d.Isolate(n) },
		func(n *Node) { n.BucketDown = true },
		func(n *Node) { n.BucketDown = true },
	}
	if writers := d.writers(); d.chance(0.15) { // A bare majority hears itself, and can save nothing.
		d.onAll(func(n *Node) { n.BucketDown = true })
		for _, n := range writers[roster.Majority(len(writers)):] {
			n.Crash()
		}
		return
	}
	if d.chance(0.25) {
		d.loseMost()
		return
	}
	common, mixed := pick(d.Cluster, fates...), d.chance(0.6)
	for _, n := range d.writers() {
		if mixed && d.chance(0.5) {
			pick(d.Cluster, fates...)(n)
		} else {
			common(n)
		}
	}
	if n := pick(d.Cluster, d.writers()...); len(n.disk.backups) > 0 && d.chance(0.3) {
		if backup := pick(d.Cluster, n.disk.backups...); d.mayRollBack(n, backup) {
			n.RollBack(backup)
		}
	}
}

// loseMost wipes a majority. The rest stop at the same instant, or run on.
func (d *disaster) loseMost() {
	writers := d.writers()
	d.dice.Shuffle(len(writers), func(i, j int) { writers[i], writers[j] = writers[j], writers[i] })
	for i, n := range writers {
		if i < roster.Majority(len(writers)) {
			n.Wipe()
		} else {
			pick(d.Cluster, (*Node).Crash, (*Node).PowerOff, func(*Node) {})(n)
		}
	}
}

// stir brings one writer back, or all of them, with the bucket or with a part of it or without.
func (d *disaster) stir() {
	if d.over {
		return
	}
	nodes := d.writers()
	if d.chance(0.5) {
		nodes = []*Node{pick(d.Cluster, nodes...)}
	} else {
		d.Heal()
	}
	access, restart := d.dice.IntN(4), d.chance(0.3)
	for _, n := range nodes {
		n.BucketDown, n.denied = access < 2, nil
		if access == 2 { // It can see that there is no stopper, and a restore cannot see it.
			n.Deny(layout.LogPrefix, layout.HeadKey, layout.LedgerPrefix)
		}
		if restart {
			n.Crash()
		}
		n.Resume()
		n.Start()
	}
}

// wakeAll brings every writer back with no bucket, so that none can see a stopper.
func (d *disaster) wakeAll() {
	d.Heal()
	for _, n := range d.writers() {
		n.BucketDown = true
		n.Resume()
		n.Start()
	}
}

// demandRejoining heals everything. No writer may then stay in the ended epoch, and the restored one must take changes.
func (d *disaster) demandRejoining(restored *state.View) {
	holders := map[uint64]*Node{}
	for _, n := range d.writers() {
		if id := n.storedID(); id != 0 && !n.disk.struck {
			holders[id] = n
		}
	}
	d.restoreAll()
	saved := false
	if !d.Until(settleWithin, clientPause, func() bool {
		d.onAll((*Node).Start)
		if slices.ContainsFunc(d.writers(), func(n *Node) bool { return !d.restoredEpochRuns(n) }) {
			return false
		}
		d.anyNode().Attempt(d.NewWrite(), func(_ model.Position, err error) { saved = saved || err == nil })
		return saved
	}) {
		d.violate(Restored, "%v after all was healed, a writer has not joined the restored cluster, or that saves nothing", settleWithin)
	}
	d.checkNamed(restored, holders)
}
