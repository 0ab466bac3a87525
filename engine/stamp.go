package engine

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// A writer's clock is corrected, by whole steps, once the cluster's has run farOff from it for settleTime.
	farOff, correctionStep = 15 * time.Second, 10 * time.Second
	settleTime             = time.Second
	settlePoll             = 50 * time.Millisecond
)

var errNoTime = errors.New("nothing was written: this writer cannot tell the cluster's time, which lines with no timestamp need")

// stamper gives the time of lines that name none. The cluster's clock moves in steps, within which writes would
// overwrite each other, so it only corrects a writer's own clock that is far off. A correction stays until it is
// far off itself, since stamps that went back and forth would overwrite each other too.
type stamper struct {
	wall   func() time.Time
	offset atomic.Int64
}

// correction is what to add to the machine's clock.
func (s *stamper) correction() time.Duration { return time.Duration(s.offset.Load()) }

// settle returns once the correction agrees with the cluster's clock. Just after an outage the last reading of
// that is old, so only one that runs on at a steady distance changes the correction.
func (s *stamper) settle(ctx context.Context) error {
	var since time.Time
	var steady time.Duration
	for began, last := time.Now(), s.wall(); ; {
		wall, now := s.wall(), time.Now()
		switch off := wall.Round(0).Sub(now); {
		case (off - s.correction()).Abs() <= farOff:
			return nil
		case wall.Equal(last):
		case since.IsZero() || (off-steady).Abs() > correctionStep/2:
			since, steady = now, off
		case now.Sub(since) >= settleTime:
			s.offset.Store(int64(off.Round(correctionStep)))
			return nil
		}
		if last = wall; now.Sub(began) > flushTimeout || !pause(ctx, settlePoll) {
			return errNoTime
		}
	}
}
