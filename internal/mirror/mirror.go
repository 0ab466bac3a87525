// Package mirror keeps a copy of a cluster in a second bucket, the standby, and promotes that copy.
//
// One rule makes the copy safe: the standby gets a segment of the archive only after every object that is live at the end of
// that segment. So at every instant it is what a bucket looks like after all writers have died.
//
// A mirror needs only the two buckets, and the cluster never waits for it. It goes round one loop:
//
//   - follow.go replays the next segments of the cluster's archive, and checks each result. Where those are gone, it leaps
//     to the cluster's latest state.
//   - backlog.go holds what the standby lacks of that state.
//   - carry.go and copier.go copy the objects.
//   - chain.go then adds one segment to the standby's own chain. Two mirrors race for it as two writers do.
//
// Beside that it reads and copies ahead (lookout.go, scout.go), writes checkpoints (checkpoints.go), deletes what no later state can need
// (sweep.go), and tells the cluster how far it has come (report.go). lineage.go keeps it to one history, and inventory.go finds what
// the standby lacks from a listing. look.go and promote.go are the two halves of a promotion.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// roundTime is the least time from one look at the end of the cluster's archive to the next.
	roundTime = 100 * time.Millisecond
	// segmentTime is the least from one round to the next while a scout does the looking. It bounds the standby's segments.
	segmentTime = 50 * time.Millisecond
	// The pause after a round that has failed doubles from roundTime up to longestPause.
	longestPause = 2 * time.Second
	// copyPatience is for how long every round of a single copy may fail.
	copyPatience = 30 * time.Second
)

// GCPercent is the percentage by which garbage may grow the heap. That is mostly the catalog and objects, which hold no
// pointers, so a collection costs little.
const GCPercent = 20

// ErrPromoted ends a mirror whose work is done.
var ErrPromoted = errors.New("the standby has been promoted")

// ErrRemoved ends the mirror of a standby that its cluster has given up.
var ErrRemoved = errors.New("the standby has been removed")

// lasting marks an error that no further round can cure.
type lasting struct{ error }

func (e lasting) Unwrap() error { return e.error }

func refuse(format string, args ...any) error { return lasting{fmt.Errorf(format, args...)} }

func isLasting(err error) bool {
	_, lasts := errors.AsType[lasting](err)
	return lasts
}

// Side is one of the two buckets.
type Side struct {
	bucket.Store
	Place bucket.Place
	// Versions is nil for a store that keeps none.
	Versions bucket.Versions
}

// location is the name by which a cluster knows the place.
func (s Side) location() string { return s.Place.Location.String() }

// Format is what a database knows of its files.
type Format interface {
	// Check returns an error if an object is not what was written for a file. It passes one that it cannot judge.
	Check(file model.File, object *io.SectionReader) error
	// Companion returns the key of the model.Companion of an adopted file, or "".
	Companion(file model.File) string
	// Owns reports whether the database has written or adopted a file.
	Owns(file model.File) bool
}

// Config is what a mirror runs on.
type Config struct {
	Runtime          machine.Runtime
	Primary, Standby Side
	// Format may be nil.
	Format Format
	// NewSpool, if set, keeps large objects out of memory.
	NewSpool func() (Spool, error)
	// Ask, if set, lets a promotion ask the old writers whether they run.
	Ask    restore.Ask
	Logger *slog.Logger
}

// purpose is what a mirror is run for.
type purpose int

const (
	// standing keeps a standby that the cluster lists.
	standing purpose = iota
	// copying makes one copy, of which the cluster knows nothing.
	copying
	// promoting copies the rest for a promotion, whose own mark on the claim does not stop it.
	promoting
)

// mirror is one run. Only its loop changes it. The tasks beside that use the Config and the fields that are atomic.
type mirror struct {
	Config
	purpose purpose
	copier  *copier

	// claim is the standby's, as it was last read or written. It is zero if there is none yet.
	claim     discovery.Claim
	claimETag string
	// opened is set once the standby has been read.
	opened bool
	// source is nil until a state has been loaded. end and backlog are of that state's epoch.
	source  *source
	end     chainEnd
	backlog backlog
	// scout is nil unless the mirror is in step.
	scout *scout
	// yieldsSince is zero unless another mirror has written the last segment. It is then when this one began to wait for the next.
	yieldsSince time.Time
	// hashedAt is when a segment last got the state's hash.
	hashedAt time.Time
	// hasFenced is set once a promotion may have put its stopper. isWaiting is set while it follows only until something else ends.
	hasFenced, isWaiting bool
	// hasListed is set once this run has copied what a listing of the standby has shown it to lack.
	hasListed bool

	// held is nil until the standby is known to hold a state.
	held atomic.Pointer[holding]
	// draft is a checkpoint that the next segment may name.
	draft atomic.Pointer[draft]
	// seen is the latest state of the cluster that has been read, or nil. failure is that of the last round, or nil.
	seen    atomic.Pointer[state.View]
	failure atomic.Pointer[error]
	// erased is nil until a sweep has ended.
	erased atomic.Pointer[swept]
	// sweeping and renewing say what is amiss beside the loop.
	sweeping, renewing notice
}

// holding is a state that the standby's chain has reached.
type holding struct {
	view *state.View
	// own is set if the chain ends there, and no other mirror is extending it. checkpoint is then the one that it names.
	own        bool
	checkpoint string
}

func newMirror(cfg Config, purpose purpose) *mirror {
	m := &mirror{Config: cfg, purpose: purpose, copier: newCopier(cfg)}
	m.copier.isForeign = func(file model.File) bool { return m.isForeign(m.seen.Load(), file) }
	return m
}

// Run keeps a standby up with its cluster, through any outage. It returns when ctx ends, with ErrPromoted, or with an
// error that only an operator can cure.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.checkApart(); err != nil {
		return err
	}
	m := newMirror(cfg, standing)
	running, stop := context.WithCancelCause(ctx)
	tasks := cfg.Runtime.NewGroup()
	tasks.Go(func() { m.keepCheckpoints(running) })
	tasks.Go(func() { m.keepSweeping(running) })
	tasks.Go(func() { m.keepRevoked(running) })
	tasks.Go(func() { stop(m.keepReporting(running)) })
	stop(m.until(running, 0, func() bool { return false }))
	tasks.Wait()
	err := context.Cause(running)
	if ctx.Err() == nil && !errors.Is(err, ErrPromoted) {
		m.reportEnd(ctx, err)
	}
	if ctx.Err() == nil {
		cfg.tellOfPromotion(ctx)
	}
	return err
}

// Copy is what a standby holds.
type Copy struct {
	discovery.Cluster
	// Index is the last that it has, and Time the cluster's there.
	Index uint64
	Time  time.Time
	Files int
	// Absent is set only by Once.
	Absent Absent
}

func copyOf(view *state.View) Copy {
	return Copy{Cluster: clusterOf(view), Index: view.Position().Index, Time: time.Unix(0, view.Clock().Wall).UTC(), Files: view.Catalog().Len()}
}

// Once copies all that the cluster had archived when it was called.
func Once(ctx context.Context, cfg Config) (Copy, error) {
	if err := cfg.checkApart(); err != nil {
		return Copy{}, err
	}
	m := newMirror(cfg, copying)
	target, err := past.FindExtent(ctx, m.ofPrimary())
	if err != nil {
		return Copy{}, fmt.Errorf("read %v: %w", cfg.Primary.Place, err)
	}
	if err := m.until(ctx, copyPatience, func() bool { return m.covers(target) }); err != nil {
		return Copy{}, err
	}
	absent, err := m.proveObjects(ctx, copyPatience)
	if err == nil {
		err = m.finishRevoked(ctx, copyPatience)
	}
	copied := copyOf(m.held.Load().view)
	copied.Absent = absent
	return copied, err
}

// until goes round the loop until a condition holds. Unless its patience is zero, it gives up once rounds have failed for so long.
func (m *mirror) until(ctx context.Context, patience time.Duration, done func() bool) error {
	pause, worked := roundTime, m.Runtime.Now()
	defer m.dismissScout()
	for !done() {
		began := m.Runtime.Now()
		err := m.round(ctx)
		if err != nil && !isLasting(err) && m.purpose == standing {
			err = m.unlessEnded(ctx, err)
		}
		now := m.Runtime.Now()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if isLasting(err) || err != nil && patience > 0 && now.Sub(worked) >= patience {
			return err
		}
		m.noteOutcome(err)
		m.keepScout(ctx, err)
		var rest time.Duration
		if err != nil {
			rest, pause = pause, min(2*pause, longestPause)
		} else {
			pause, worked = roundTime, now
		}
		switch {
		case err != nil || m.source.isBehind || done():
		case m.scout != nil:
			rest = segmentTime - now.Sub(began)
		default:
			rest = roundTime - now.Sub(began)
		}
		if rest > 0 && m.Runtime.Sleep(ctx, rest) != nil {
			return ctx.Err()
		}
	}
	return nil
}

// round reads on in the cluster's archive, and brings the standby up to there if it can. It is safe to repeat after any error.
func (m *mirror) round(ctx context.Context) error {
	if !m.opened {
		err := m.abandonPromotion(ctx)
		if err == nil {
			err = m.open(ctx)
		}
		if err != nil {
			return err
		}
	}
	if err := m.follow(ctx); err != nil {
		return err
	}
	if listed, err := m.checkListed(ctx); !listed {
		return err
	}
	yields, err := m.yields(ctx)
	if err == nil && !yields && m.backlog.isOwed(m.source.view, m.end) {
		err = m.advance(ctx)
	}
	if err == nil {
		err = m.settleClaim(ctx)
	}
	if err == nil {
		m.noteHeld()
	}
	return err
}

// unlessEnded returns the failure of a round, unless the standby is no longer the mirror's to write. A mirror that cannot read
// the cluster's bucket writes nothing to the standby, so it would never run into a promotion.
func (m *mirror) unlessEnded(ctx context.Context, failure error) error {
	if err := m.readClaim(ctx); isLasting(err) {
		return err
	}
	return failure
}

func (m *mirror) advance(ctx context.Context) error {
	if whole, err := m.carry(ctx); !whole {
		return err
	}
	return m.extend(ctx)
}

// noteHeld tells the other tasks of the newest state that the standby's chain is known to have reached.
func (m *mirror) noteHeld() {
	s, end := m.source, m.end
	if end.Number == 0 || end.isBroken {
		return
	}
	for _, view := range []*state.View{s.view, s.awaited} {
		if view != nil && view.Position().Index <= end.Last.Index {
			m.held.Store(&holding{view: view, checkpoint: end.Checkpoint, own: m.yieldsSince.IsZero() && view.Position() == end.Last})
			s.awaited = nil
			break
		}
	}
	if s.awaited == nil && s.view.Position().Index > end.Last.Index {
		s.awaited = s.view
	}
}

// noteOutcome logs a failure, unless the round before had the same.
func (m *mirror) noteOutcome(err error) {
	before := m.failure.Swap(&err)
	failed := before != nil && *before != nil
	switch {
	case err == nil && failed:
		m.Logger.Info("the mirror goes on")
	case err != nil && (!failed || (*before).Error() != err.Error()):
		m.Logger.Warn("the mirror is held up", "error", err)
	}
}

// covers reports whether the standby holds all of an extent of the cluster's bucket.
func (m *mirror) covers(extent past.Extent) bool {
	held := m.held.Load()
	if held == nil || m.source == nil || m.claim.ID != extent.ID {
		return false
	}
	epoch := held.view.Roster().Epoch
	return epoch > extent.Epoch && m.source.hasLeapt || epoch == extent.Epoch && held.view.Position().Index >= extent.End.Last.Index
}

// checkApart refuses two places of which one holds the other, since each would sweep the other's objects.
func (c Config) checkApart() error {
	from, to := c.Primary.Place, c.Standby.Place
	if from.Endpoint == to.Endpoint && from.Overlaps(to.Location) {
		return fmt.Errorf("%v and %v overlap; a standby needs a prefix of its own", from.Location, to.Location)
	}
	return nil
}

func (c Config) ofPrimary() past.Bucket {
	return past.Bucket{Runtime: c.Runtime, Store: c.Primary.Store, Place: c.Primary.Place}
}

func (c Config) chainIn(side Side, cluster discovery.Cluster) archive.Chain {
	return archive.Chain{Runtime: c.Runtime, Store: side.Store, Cluster: cluster.ID, Epoch: cluster.Epoch}
}

func clusterOf(view *state.View) discovery.Cluster {
	return discovery.Cluster{ID: view.Roster().Cluster, Epoch: view.Roster().Epoch}
}
