package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
)

const (
	// stoppedAfter is for how long an archive must not grow, for its writers to count as stopped. An idle cluster adds to it every 2 s.
	stoppedAfter = 5 * time.Second
	// noticedAfter is the time in which a leader with no fault reads an announcement.
	noticedAfter = 3 * time.Second
	// announcePatience is how long writers that run have to take up an announcement. It leaves room for a change of leader.
	announcePatience = 30 * time.Second
)

var errUnheard = errors.New("the old cluster runs, and has not taken up the announcement of the move, so it may confirm plain commits that the standby never gets")

// announce asks the old cluster to let every commit wait for the archive, unless it has only just done so.
func (p *Promotion) announce(ctx context.Context) error {
	m, now := p.m, p.m.Runtime.Now()
	if p.old.End.Fenced || !p.announcedAt.IsZero() && now.Sub(p.announcedAt) < announcePatience {
		return nil
	}
	if err := discovery.AnnounceMove(ctx, m.Primary, p.old.Cluster); err != nil {
		return fmt.Errorf("announce the move in %v: %w", m.Primary.Place, err)
	}
	p.announcedAt = now
	return nil
}

// awaitAnnouncement follows the old cluster's log until that shows it.
//
// It returns no error if the writers have stopped. Below level 8 no log shows it, so it only gives the leader time. In both
// cases the promotion does not claim every commit.
func (p *Promotion) awaitAnnouncement(ctx context.Context) error {
	m := p.m
	if err := p.announce(ctx); err != nil || p.old.End.Fenced {
		return err
	}
	var unheard error
	began, grown, index := m.Runtime.Now(), p.lookedAt, p.old.End.Last.Index
	err := m.until(ctx, restPatience, func() bool {
		s, now := m.source, m.Runtime.Now()
		switch {
		case s == nil:
			return false
		case s.view.MoveAnnounced() || s.stopper != nil:
			return true
		case s.isBehind:
			return false
		case s.view.Level() < level.Eight:
			return now.Sub(p.announcedAt) >= noticedAfter
		case s.view.Position().Index != index:
			grown, index = now, s.view.Position().Index
		case now.Sub(grown) >= stoppedAfter:
			return true
		}
		if now.Sub(began) >= announcePatience {
			unheard = errUnheard
		}
		return unheard != nil
	})
	if err != nil || unheard != nil || m.source.stopper != nil {
		return cmp.Or(err, unheard)
	}
	// Writers that have lost the bucket go on confirming plain commits, and only they can show that.
	if last := m.source.view; last.Level() >= level.Eight && !last.MoveAnnounced() && restore.IsSaving(ctx, m.Runtime, m.Ask, last.Roster()) {
		return errUnheard
	}
	return nil
}
