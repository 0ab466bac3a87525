package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

const (
	// At most widestRead segments are asked for at once, and fewer if that many would pass readBytes.
	widestRead = 512
	readBytes  = 16 << 20
	// quietTime is well past the 2 s between the segments of an idle cluster.
	quietTime = 5 * time.Second
)

var errGap = errors.New("the archive resumes from a checkpoint")

// source is the cluster's history, as far as the mirror has read it.
type source struct {
	state *state.State
	view  *state.View
	// awaited is an earlier view that the standby's chain has yet to reach, or nil. Another mirror's segments may never end at one.
	awaited *state.View
	// cursor is the last segment that has been read. The state is at its end, or beyond.
	cursor archive.Cursor
	// width is how many segments the next read asks for.
	width int
	// isBehind is set if the last read may have stopped short of the end. isNews is set if that read or a leap has found anything.
	isBehind, isNews bool
	// isQuiet is set if the last read has found nothing, and a look around shows that nothing follows.
	isQuiet  bool
	hasLeapt bool
	// stopper is nil until the mirror has read to the end of a chain that has one.
	stopper *archive.Segment
	// heardAt is when the mirror last found a segment, or looked for why there is none.
	heardAt time.Time
}

// follow moves the source on.
func (m *mirror) follow(ctx context.Context) error {
	s := m.source
	if s == nil {
		return m.leap(ctx)
	}
	reads, err := m.readNext(ctx)
	if err != nil {
		return fmt.Errorf("read %v: %w", m.Primary.Place, err)
	}
	s.isNews, s.isQuiet = false, false
	for _, read := range reads {
		s.isBehind, s.width = read.isBehind, widthAfter(read.segments)
		for _, segment := range read.segments {
			err := m.take(segment, read)
			if errors.Is(err, errGap) {
				return m.leap(ctx)
			}
			if err != nil {
				return lasting{err}
			}
		}
	}
	if s.isNews {
		s.view, s.heardAt = s.state.View(), m.Runtime.Now()
		m.seen.Store(s.view)
	}
	if m.Runtime.Now().Sub(s.heardAt) >= quietTime {
		return m.lookAround(ctx)
	}
	// What is live in an epoch that has ended may since have been merged and deleted.
	if s.stopper != nil && s.stopper.MovesTo == "" && !m.backlog.isOwed(s.view, m.end) || m.backlog.isLacking() {
		return m.leapIf(ctx, m.isRestored)
	}
	return nil
}

// leapIf asks a question of the cluster's bucket.
func (m *mirror) leapIf(ctx context.Context, ask func(context.Context) (bool, error)) error {
	must, err := ask(ctx)
	if err != nil {
		return fmt.Errorf("read %v: %w", m.Primary.Place, err)
	}
	if must {
		return m.leap(ctx)
	}
	return nil
}

func (m *mirror) readNext(ctx context.Context) ([]*sighting, error) {
	if m.scout != nil {
		return m.scout.next(ctx)
	}
	s := m.source
	segments, err := m.chainIn(m.Primary, clusterOf(s.view)).Next(ctx, s.cursor, s.width)
	return []*sighting{{segments: segments, isBehind: len(segments) == s.width}}, err
}

// widthAfter asks for twice as many segments as the last read got, so that an idle cluster costs few requests.
func widthAfter(segments []*archive.Segment) int {
	width := 2*len(segments) + leastWidth
	for _, segment := range segments {
		width = min(width, widestFor(segment))
	}
	return width
}

// widestFor returns how many segments like this one may be asked for at once.
func widestFor(segment *archive.Segment) int {
	return min(widestRead, max(readBytes/max(bytesIn(segment), 1), leastWidth))
}

func bytesIn(segment *archive.Segment) (bytes int) {
	for _, e := range segment.Entries {
		bytes += len(e.Data)
	}
	return bytes
}

// take replays the next segment, and adds to the backlog what the standby lacks of it.
func (m *mirror) take(segment *archive.Segment, read *sighting) error {
	s := m.source
	if segment.Stopper {
		s.stopper, s.isBehind = segment, false
		return nil
	}
	before := s.state.View()
	err := replay(s.state, segment, func(e archive.Entry) {
		if e.Index <= m.end.Last.Index {
			return
		}
		m.backlog.addEntry(e)
		for file := range s.state.Edits().Added() {
			for object := range m.objectsOf(file) {
				if !read.hasCopied(object) {
					m.backlog.addDebt(debt{File: object, since: e.Index})
				}
			}
		}
	})
	if err != nil {
		return err
	}
	if now := s.state.View().Jobs().LastSwitch(); before.MayRelist() && now > max(before.Position().Index, m.end.Last.Index) {
		m.backlog.unlisted = now
	}
	s.cursor, s.isNews = segment.Cursor, true
	return nil
}

// replay applies the entries of a segment that a state lacks, and passes each on. It fails if one has another result than it
// had, or the state another hash. After any error but errGap the state is of no use.
func replay(s *state.State, segment *archive.Segment, applied func(archive.Entry)) error {
	if segment.Start().Index > s.Position().Index {
		return errGap
	}
	for _, e := range segment.Entries {
		if e.Index <= s.Position().Index {
			continue
		}
		if err := s.Replay(state.Logged{Entry: e.Entry, Verdict: e.Verdict}); err != nil {
			return err
		}
		applied(e)
	}
	if segment.Hash == 0 || s.Position() != segment.Cursor.Last {
		return nil
	}
	if hash := s.View().Hash(); hash != segment.Hash {
		return fmt.Errorf("the state at index %d has the hash %016x, and the cluster's had %016x", s.Position().Index, hash, segment.Hash)
	}
	return nil
}

// lookAround finds out why no segment follows. The cluster may be down or restored, or may have trimmed that segment long ago.
func (m *mirror) lookAround(ctx context.Context) error {
	if err := m.readClaim(ctx); err != nil {
		return err
	}
	s := m.source
	if err := m.leapIf(ctx, m.hasMovedOn); err != nil || m.source != s {
		return err
	}
	switch s.isQuiet = true; {
	case m.backlog.isOwed(s.view, m.end), m.isWaiting:
	case m.purpose != standing: // It would have ended by now.
		return fmt.Errorf("the archive of %v has lost what follows index %d", m.Primary.Place, s.view.Position().Index)
	case s.stopper != nil && s.stopper.MovesTo != "" && s.stopper.MovesTo != m.Standby.location():
		return fmt.Errorf("the cluster has moved to %s. Start this mirror with that as its --bucket", s.stopper.MovesTo)
	}
	s.heardAt = m.Runtime.Now()
	return nil
}

// isRestored reports whether the cluster's bucket has left the source's epoch.
func (m *mirror) isRestored(ctx context.Context) (bool, error) {
	claim, err := discovery.ReadClaim(ctx, m.Primary)
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return err == nil && claim.Cluster != clusterOf(m.source.view), err
}

func (m *mirror) hasMovedOn(ctx context.Context) (bool, error) {
	if restored, err := m.isRestored(ctx); restored || err != nil {
		return restored, err
	}
	view := m.source.view
	indexes, err := checkpoint.Indexes(ctx, m.Primary, view.Roster().Epoch)
	if len(indexes) == 0 && err == nil {
		return false, fmt.Errorf("it has %w", snapshot.ErrNone)
	}
	return err == nil && indexes[len(indexes)-1] > view.Position().Index, err
}

// leap takes the cluster's latest state in place of all that led there. That one path serves the first copy, a long outage and
// a restore of the cluster. The standby stays whole at its old index until a segment resumes from that state.
func (m *mirror) leap(ctx context.Context) error {
	if m.source != nil {
		m.Logger.Info("the archive does not go on from where the mirror is, so it leaps", "index", m.source.state.Position().Index)
	}
	m.dismissScout()
	m.source = nil // Two catalogs may not fit.
	// The standby is read first, so that another mirror cannot make the cluster seem behind it.
	if err := m.readClaim(ctx); err != nil {
		return err
	}
	if err := m.findEnd(ctx, m.claim.Cluster); err != nil {
		return err
	}
	latest, extent, err := past.Latest(ctx, m.ofPrimary())
	if errors.Is(err, past.ErrNoCluster) && !m.claim.IsStandby() {
		return refuse("%v: %w", m.Primary.Place, err)
	}
	if err != nil {
		return fmt.Errorf("read %v: %w", m.Primary.Place, err)
	}
	view := latest.View()
	if err := m.checkFollows(view); err != nil {
		return err
	}
	m.seen.Store(view)
	if m.needsListing() && m.listingIn(view) == nil {
		return m.leaveList(ctx)
	}
	if err := m.checkHeir(ctx, extent.Cluster); err != nil {
		return err
	}
	if err := m.reserve(ctx, view); err != nil {
		return err
	}
	if m.end.isFenced && m.end.Cluster != extent.Cluster { // The abandoned promotion may have left its own report of that epoch.
		if err := m.renewRecords(ctx, view); err != nil {
			return err
		}
	}
	if m.end.Cluster != extent.Cluster {
		if err := m.findEnd(ctx, extent.Cluster); err != nil {
			return err
		}
	}
	m.source = &source{state: latest, view: view, cursor: extent.End.Cursor, width: leastWidth, isNews: true, hasLeapt: true, heardAt: m.Runtime.Now()}
	m.backlog.leapTo(view.Position().Index)
	m.backlog.settle(m.end)
	return nil
}
