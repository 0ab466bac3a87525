// Package epoch decides whether a writer may confirm a change or a read, given that a restore may have ended its
// cluster. An epoch is the life of a cluster between two restores. The package does no I/O and reads no clock, and
// spec/epoch.pml is the model of its rules.
//
// Only the bucket says that an epoch has ended, and a strong quorum must go on without the bucket. So trust in the epoch
// is a lease. A restore watches the bucket for timers.RestoreWatch before it fences the epoch, and gives up if anything
// moves. A writer may therefore rely on the epoch for the shorter timers.Standstill after any of these:
//
//   - Proof. Something that it did after that moment is in the bucket, where a restore would see it. That is a new entry in
//     the archive, or a segment of its own that followed one. To see no stopper is no proof, since a restore may be a moment from the end of its watch.
//   - Work. The cluster saved a new entry after that moment, while this writer and a quorum still had trust. This is what
//     carries a running cluster through an outage of the bucket. It fails only if an operator restores beside a cluster that
//     runs and can be reached by nobody.
//
// A writer with no lease may borrow trust from peers that have one of their own. It never lends that on, or writers that
// restart in turn would keep an ended epoch alive for ever.
package epoch

import (
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Standing is how far a writer can rely on its epoch.
type Standing uint8

const (
	// InDoubt confirms nothing. Every run begins so, and returns to it when its leases lapse.
	InDoubt Standing = iota
	// Borrowed confirms, and vouches for nobody.
	Borrowed
	// Trusted confirms, and vouches for others.
	Trusted
	// Ended has met a restore's stopper. It is final.
	Ended
)

// Confirms reports whether a writer of this standing may tell a client that a change is saved, or a read current.
func (s Standing) Confirms() bool { return s == Borrowed || s == Trusted }

// Status is what a Machine has concluded.
type Status struct {
	Standing Standing
	// Sighted is set if the bucket has shown the epoch since this run began, and since any standstill ended.
	Sighted bool
	// Look, unless it is zero, asks for a sight of the epoch in the bucket. It is answered by Machine.Saw.
	Look Instant
}

// Machine is one run's trust in its epoch. The zero value is in doubt.
type Machine struct {
	now      Instant
	timeline timeline
	// Each lease runs from its Instant, and is zero once it has lapsed.
	own, loan Instant
	// proven is the latest moment for which there is proof.
	proven Instant
	// doubted is when this writer last had no trust, by the awake clock.
	doubted time.Duration

	sighted bool
	ended   bool
}

// Voucher is a voter that has said that it is Trusted.
type Voucher struct {
	ID uint64
	// Echo is a reading of this writer's awake clock after which it said so, and Wall is what its own clock read then.
	Echo time.Duration
	Wall time.Time
}

// Facts is what the rest of the writer knows at a tick.
type Facts struct {
	Now  Instant
	Self uint64
	// Last is the end of this writer's log.
	Last model.Position
	// Saved is the newest saved entry, and Leader is the writer that made it, or zero if that is unknown.
	Saved  model.Position
	Leader uint64
	// Archived is the newest index that is in the archive.
	Archived uint64

	Voters   roster.Voters
	Vouchers []Voucher
	// Outvoted is set if so many peers are in doubt that the rest are no majority.
	Outvoted bool
}

// Tick applies the rules.
func (m *Machine) Tick(f Facts) {
	m.Expire(f.Now)
	m.timeline.mark(f.Now, f.Self, f.Last)
	if !m.Standing().Confirms() {
		m.doubted = f.Now.Awake
	}
	if worked := m.timeline.saved(f.Saved, f.Leader); worked.Awake > m.doubted && !f.Outvoted {
		m.own = worked
	}
	m.proven = later(m.proven, m.timeline.before(f.Archived))
	if m.sighted {
		m.own = later(m.own, m.proven)
	}
	m.loan = later(m.loan, m.borrow(f.Voters, f.Vouchers))
}

// Expire ends what has lapsed. A writer that may have been paused must call it before it answers anybody.
func (m *Machine) Expire(now Instant) {
	m.now = now
	m.own, m.proven, m.loan = m.own.within(timers.Standstill, now), m.proven.within(timers.Standstill, now), m.loan.within(timers.Loan, now)
	m.timeline.expire(now)
	m.sighted = m.sighted && !m.timeline.still()
}

// borrow returns the moment from which the vouchers lend their trust, or zero. A lender's lease may be about to lapse,
// so a loan is shorter than the time between that and the end of a restore's watch.
//
// A lender may have been frozen through a restore along with its clocks. So a loan takes a majority, or two lenders whose
// clocks are not behind, and one such can renew it.
func (m *Machine) borrow(voters roster.Voters, vouchers []Voucher) Instant {
	var lenders []uint64
	var newest Instant
	punctual := 0
	for _, v := range vouchers {
		if asked := m.timeline.at(v.Echo).within(timers.Loan, m.now); !asked.IsZero() {
			lenders, newest = append(lenders, v.ID), later(newest, asked)
			if m.now.Wall.Sub(v.Wall) < timers.Loan {
				punctual++
			}
		}
	}
	lends := func(id uint64) bool { return slices.Contains(lenders, id) }
	if punctual >= 1 && !m.loan.IsZero() || punctual >= 2 || voters.Quorum(lends) {
		return newest
	}
	return Instant{}
}

// Heard takes the end of a peer's log, from a pulse that echoes a reading of this writer's awake clock.
func (m *Machine) Heard(peer uint64, echo time.Duration, end model.Position) {
	m.timeline.heard(peer, echo, end)
}

// Witnessed says that this run has stored its witness in the bucket.
func (m *Machine) Witnessed() { m.timeline.noticed = true }

// Saw says that the bucket has shown the epoch, to a read that began after Status.Look was the given one. An answer that
// has waited in a socket through a pause names a Look that has lapsed, and counts for nothing.
func (m *Machine) Saw(look Instant) {
	if !look.within(timers.Standstill, m.now).IsZero() {
		m.sighted = true
	}
}

// Unproven returns the newest moment after which an entry was saved, if this writer is in doubt and has no proof. Otherwise it returns zero.
func (m *Machine) Unproven() Instant {
	if m.Standing() != InDoubt || !m.proven.IsZero() {
		return Instant{}
	}
	return m.timeline.before(math.MaxUint64)
}

// Extended says that this writer has created a segment, with a request that began after Unproven returned the given moment.
// That makes a restore lose just as well if the segment cannot hold the entry, because the chain waits for a checkpoint.
func (m *Machine) Extended(unproven Instant) { m.proven = later(m.proven, unproven) }

// Fenced says that this writer or a peer has met a restore's stopper.
func (m *Machine) Fenced() { m.ended = true }

// New returns the Machine of a run that begins as the node has found its bucket.
func New(sighted bool) Machine { return Machine{sighted: sighted} }

// Standing returns how far the writer could rely on its epoch at the last Tick or Expire.
func (m *Machine) Standing() Standing {
	switch {
	case m.ended:
		return Ended
	case !m.own.IsZero():
		return Trusted
	case !m.loan.IsZero():
		return Borrowed
	}
	return InDoubt
}

// Status returns what the Machine has concluded.
func (m *Machine) Status() Status {
	s := Status{Standing: m.Standing(), Sighted: m.sighted}
	if m.timeline.noticed && !m.sighted {
		s.Look = m.timeline.active
	}
	return s
}
