package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// The standby has a chain of its own, with the cluster's entries in other segments. To copy the cluster's one by one would be no
// faster than the cluster writes them, and to copy them at once would leave holes.

const (
	// overdue is how long a mirror leaves the next segment to the one that wrote the last.
	overdue = time.Second
	// rivalWidth is how many of the other mirror's segments are first asked for at once.
	rivalWidth = 4
	// hashInterval spaces the segments that carry the state's hash.
	hashInterval = time.Second
)

// chainEnd is the last segment of the standby's chain of one epoch. It has no number if that has not begun.
type chainEnd struct {
	discovery.Cluster
	archive.Cursor
	archive.Mirrored
	// isFenced is set if a promotion has ended the chain there.
	isFenced bool
	// isBroken is set if the state there cannot be loaded.
	isBroken bool
}

// open reads the standby, and goes on from the state that it holds.
func (m *mirror) open(ctx context.Context) error {
	if err := m.readClaim(ctx); err != nil {
		return err
	}
	held, err := m.loadEnd(ctx)
	if isDamage(err) {
		m.Logger.Warn("the standby's state cannot be loaded, so the mirror writes it anew", "error", err)
		m.end.isBroken = true
	} else if err != nil {
		return err
	}
	m.opened = true
	if held == nil {
		return nil
	}
	view := held.View()
	m.held.Store(&holding{view: view, checkpoint: m.end.Checkpoint})
	m.seen.Store(view)
	if m.checkPrimary(m.claim.Standby) == nil && (!m.end.isFenced || m.claim.Standby.Promoting) { // Otherwise only a later epoch may follow.
		m.source = &source{state: held, view: view, cursor: m.end.Source, width: leastWidth, heardAt: m.Runtime.Now()}
	}
	return nil
}

// loadEnd returns the state that the standby holds, or nil.
func (m *mirror) loadEnd(ctx context.Context) (*state.State, error) {
	for failed := ""; ; failed = m.end.Checkpoint {
		if err := m.findEnd(ctx, m.claim.Cluster); err != nil || m.end.Number == 0 {
			return nil, err
		}
		held, err := m.load(ctx, m.end)
		if !isDamage(err) || m.end.Checkpoint == failed { // Another mirror may have replaced that checkpoint meanwhile.
			return held, err
		}
	}
}

// damage says that the standby cannot give the state at the end of its chain.
type damage struct{ error }

func (e damage) Unwrap() error { return e.error }

func isDamage(err error) bool {
	_, damaged := errors.AsType[damage](err)
	return damaged
}

// load replays the standby's chain from the checkpoint that its end names.
func (c Config) load(ctx context.Context, end chainEnd) (*state.State, error) {
	held, err := checkpoint.LoadKey(ctx, c.Runtime, c.Standby, end.Checkpoint)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, snapshot.ErrDamaged) {
		return nil, damage{err}
	}
	if err != nil {
		return nil, err
	}
	for segment, err := range c.chainIn(c.Standby, end.Cluster).From(ctx, held.Position().Index, end.Cursor) {
		if errors.Is(err, archive.ErrHole) || errors.Is(err, archive.ErrTrimmed) || errors.Is(err, archive.ErrFork) {
			return nil, damage{err}
		}
		if err != nil {
			return nil, err
		}
		if err := replay(held, segment, func(archive.Entry) {}); err != nil {
			return nil, damage{err}
		}
	}
	return held, nil
}

// findEnd finds that of an epoch's chain in the standby.
func (m *mirror) findEnd(ctx context.Context, cluster discovery.Cluster) error {
	end := chainEnd{Cluster: cluster, isBroken: m.end.isBroken && m.end.Cluster == cluster}
	if cluster.ID == "" {
		return nil
	}
	chain := m.chainIn(m.Standby, cluster)
	last, err := chain.Last(ctx)
	if err == nil && last != nil && last.Stopper {
		end.isFenced = true
		last, err = chain.Read(ctx, last.After.Number)
	}
	if err != nil {
		return fmt.Errorf("read %v: %w", m.Standby.Place, err)
	}
	if last != nil {
		end.Cursor, end.Mirrored = last.Cursor, last.Mirrored
	}
	m.end = end
	return nil
}

// yields reports whether the next segment is still another mirror's to write. Otherwise both would copy every object.
func (m *mirror) yields(ctx context.Context) (bool, error) {
	if m.yieldsSince.IsZero() {
		return false, nil
	}
	if err := m.followRival(ctx); err != nil {
		return false, err
	}
	if !m.backlog.isOwed(m.source.view, m.end) {
		m.yieldsSince = m.Runtime.Now()
		return false, nil
	}
	return m.Runtime.Now().Sub(m.yieldsSince) < overdue, nil
}

// followRival reads the other mirror's segments, to their end or until they reach the source's state.
func (m *mirror) followRival(ctx context.Context) error {
	for width := rivalWidth; ; {
		segments, err := m.chainIn(m.Standby, m.end.Cluster).Next(ctx, m.end.Cursor, width)
		if err != nil {
			return fmt.Errorf("read %v: %w", m.Standby.Place, err)
		}
		for _, segment := range segments {
			if err := m.noteRival(segment); err != nil {
				return err
			}
		}
		if len(segments) < width || !m.backlog.isOwed(m.source.view, m.end) {
			return nil
		}
		width = widthAfter(segments)
	}
}

// noteRival takes a segment of the standby that this mirror has not written.
func (m *mirror) noteRival(segment *archive.Segment) error {
	if segment.Stopper {
		m.end.isFenced = true
		return lasting{ErrPromoted}
	}
	m.yieldsSince = m.Runtime.Now()
	m.noteEnd(segment)
	return nil
}

func (m *mirror) noteEnd(segment *archive.Segment) {
	m.end.Cursor, m.end.Mirrored = segment.Cursor, segment.Mirrored
	m.end.isBroken = m.end.isBroken && segment.Resume == nil
	m.backlog.settle(m.end)
}

// extend adds the segment that ends at the source's state, all of whose objects the standby has.
func (m *mirror) extend(ctx context.Context) error {
	if m.end.isFenced {
		return lasting{ErrPromoted}
	}
	segment, err := m.compose(ctx)
	if err != nil {
		return fmt.Errorf("write to %v: %w", m.Standby.Place, err)
	}
	stands, err := m.chainIn(m.Standby, m.end.Cluster).Extend(ctx, segment)
	if errors.Is(err, archive.ErrFork) {
		return lasting{fmt.Errorf("%v: %w", m.Standby.Place, err)}
	}
	if err != nil {
		return fmt.Errorf("write to %v: %w", m.Standby.Place, err)
	}
	if stands.Cursor != segment.Cursor {
		return m.noteRival(stands)
	}
	if segment.Resume != nil {
		m.Logger.Info("the standby is whole", "index", segment.Cursor.Last.Index, "files", m.source.view.Catalog().Len())
	}
	m.yieldsSince, m.backlog.needsCheckpoint = time.Time{}, false
	m.noteEnd(segment)
	return nil
}

// compose returns the next segment. Where the backlog does not lead to the source's state, it writes a checkpoint to resume from.
func (m *mirror) compose(ctx context.Context) (*archive.Segment, error) {
	view := m.source.view
	segment := &archive.Segment{
		After:    m.end.Cursor,
		Orders:   archive.OrdersBetween(view, m.end.Last.Index, view.Position().Index),
		Mirrored: archive.Mirrored{Source: m.source.cursor, Checkpoint: m.end.Checkpoint},
	}
	if now := m.Runtime.Now(); now.Sub(m.hashedAt) >= hashInterval {
		segment.Hash, m.hashedAt = view.Hash(), now
	}
	if m.backlog.continues(m.end, view) {
		segment.Entries = m.backlog.entries
		if next := m.draft.Load(); next != nil && next.follows == m.end.Checkpoint {
			segment.Mirrored.Checkpoint = next.key
		}
		return segment, nil
	}
	follows, err := m.lastCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	written, err := m.writeCheckpoint(ctx, view, follows, nil)
	if err != nil {
		return nil, err
	}
	segment.Resume = &archive.Checkpoint{Key: written.key, Position: view.Position()}
	segment.Mirrored.Checkpoint = written.key
	return segment, nil
}

// lastCheckpoint returns the key of the checkpoint that the next follows. The first of an epoch follows the last of the epoch before.
func (m *mirror) lastCheckpoint(ctx context.Context) (string, error) {
	if m.end.Number > 0 || m.claim.Cluster == m.end.Cluster {
		return m.end.Checkpoint, nil
	}
	last, err := m.chainIn(m.Standby, m.claim.Cluster).Last(ctx)
	if last != nil && last.Stopper { // That promotion was abandoned.
		last, err = m.chainIn(m.Standby, m.claim.Cluster).Read(ctx, last.After.Number)
	}
	if last == nil {
		return "", err
	}
	return last.Mirrored.Checkpoint, nil
}
