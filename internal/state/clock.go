package state

import (
	"cmp"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// Clock is replicated time. Instants are Unix nanoseconds, and zero until the first tick.
type Clock struct {
	// Wall is the latest reading of the clock that a majority of voters has reached. It may jump
	// either way, so nothing is destroyed by it.
	Wall int64
	// Now is destructive time. It never goes back, and moves only as far as two sources agree: Wall,
	// and either elapsed time, which no setting of a clock moves, or an operator.
	Now int64
	// Horizon is the time of the oldest id that is accepted. It never moves back, since the ids
	// behind it are forgotten.
	Horizon int64
	// Grace is how far Now must be past the Now at which a file was removed, for its object to go.
	Grace time.Duration
	// CountsDown is set from level 3, where Grace is the setting and whatever Now has lately gained
	// on elapsed time: see graces.
	CountsDown bool
}

// Lag returns how far destructive time is behind the wall clock.
func (c Clock) Lag() time.Duration { return time.Duration(max(0, c.Wall-c.Now)) }

// Present returns the time to put in a new id. The cluster accepts it whatever any one clock says.
func (c Clock) Present() time.Time { return time.Unix(0, max(c.Wall, c.Now, c.Horizon)) }

// Tick is what a leader knows of the time.
type Tick struct {
	// Wall is the time that a majority of the voters' clocks has reached.
	Wall time.Time
	// Vouched is a time that has come by a second source, or zero. That is elapsed time, or before the first
	// tick the bucket's clock. The bucket will not do after that, since it may be set by the same time server.
	Vouched time.Time
	// Elapsed is the monotonic time since this leader's previous tick. So a tick must be proposed in
	// its own term only, never twice, and only once the term's previous tick has been applied.
	Elapsed  time.Duration
	Settings roster.Settings
	// Archived, if set, names the newest segment of the archive. It has no effect on the state.
	Archived *logpb.SegmentName
	// ArchivedThrough is the last index that the archive has. No later order becomes final. A tick without it, as all
	// are below level 7, knows of no undo window.
	ArchivedThrough *uint64
	// MoveAnnounced, from level 8, is set if a promotion is about to fence the archive.
	MoveAnnounced bool
}

// Encode returns the command for a cluster at a level that this build serves.
func (t Tick) Encode(at level.Level) []byte {
	settings := t.Settings.WithDefaults()
	settings.ArchiveCommits = settings.ArchiveCommits && at >= level.Five
	if t.ArchivedThrough == nil {
		settings.UndoWindow = 0
	}
	tick := &logpb.Tick{Wall: t.Wall.UnixNano(), Elapsed: int64(t.Elapsed), Settings: settings.Proto(), Archived: t.Archived}
	tick.ArchivedThrough, tick.MoveAnnounced = t.ArchivedThrough, t.MoveAnnounced
	if !t.Vouched.IsZero() {
		tick.Bucket = t.Vouched.UnixNano()
	}
	return mustEncode(&logpb.Command{Kind: &logpb.Command_Tick{Tick: tick}})
}

func (s *State) tick(t *logpb.Tick) {
	if s.Level() < level.Three {
		s.clock = s.clock.tickAtLevel2(t, s.roster.Formed)
		return
	}
	// A tick that was proposed before the level rose has its settings in the older fields.
	s.settings = roster.SettingsFromProto(cmp.Or(t.GetSettings(), &logpb.Settings{Horizon: t.GetHorizon(), Grace: t.GetGrace()})).WithDefaults()
	if s.Level() >= level.Six {
		s.extendBeforeSetBack(t.GetWall())
	}
	lastWall := s.clock.Wall
	s.clock.Wall, s.clock.CountsDown = max(0, t.GetWall()), true
	switch elapsed := time.Duration(max(0, t.GetElapsed())); {
	case !s.roster.Formed: // The founder's clock is no majority.
		return
	case s.clock.Now == 0:
		s.clock.Now, s.clock.Grace = max(0, min(s.clock.Wall, t.GetBucket())), s.settings.Grace
	case s.Level() >= level.Four && s.clock.wrapped():
		s.clock.Now, s.clock.Horizon, s.clock.Grace, s.graces = s.clock.Wall, 0, math.MaxInt64, graces{}
	default:
		s.graces, s.clock = s.graces.tick(s.clock, s.position.Term, s.towardGrace(elapsed, t), s.settings.Grace)
		s.countDownExtensions(s.towardGrace(elapsed, t))
		step := s.clock.step(elapsed, t.GetBucket())
		if s.Level() >= level.Four && s.clock.Wall < s.clock.Now {
			// The clocks have been set back. They still agree with elapsed time on how much has passed, and half
			// of that lets leases and graces end while the clocks catch up.
			step = min(elapsed, time.Duration(max(0, s.clock.Wall-lastWall))) / 2
		}
		if shown := max(lastWall, s.clock.Now); s.Level() >= level.Four && time.Duration(max(0, t.GetBucket())-shown)-time.Second > elapsed {
			s.jobs.Garbage().PostponeHolds(shown, t.GetBucket())
		}
		if s.Level() >= level.Four && lastWall > max(s.clock.Wall, s.clock.Now) {
			s.jobs.Garbage().NoteSetBack(lastWall, s.position.Index)
		}
		s.clock = s.clock.advance(step)
	}
	s.clock.Horizon = max(s.clock.Horizon, s.clock.Now-int64(s.settings.Horizon))
}

// step returns how far a tick moves destructive time. What that has lost, as in an election, it makes
// up only as far as is vouched for, and no faster than time passes. So the changes that are in doubt outlast an outage.
func (c Clock) step(elapsed time.Duration, bucket int64) time.Duration {
	step := min(elapsed, c.Lag())
	vouched := time.Duration(min(max(0, bucket), c.Wall) - c.Now)
	return step + min(max(0, vouched-step), elapsed)
}

// advance moves destructive time, and ends no grace by that.
func (c Clock) advance(by time.Duration) Clock {
	c.Now += int64(by)
	c.Grace += min(by, math.MaxInt64-c.Grace)
	return c
}

// confirmClock jumps to a time that both an operator and the voters vouch for. The horizon keeps
// its distance, by which the sweep paces itself, unless a restore has put it ahead already.
func (s *State) confirmClock(wall int64) {
	if s.Level() >= level.Four && wall < s.clock.Now {
		wall = s.clock.Now // At the earlier levels the subtraction may overflow: see wrapped.
	}
	jump := max(0, min(wall, s.clock.Wall)-s.clock.Now)
	if s.clock.Horizon < s.clock.Now {
		s.clock.Horizon += jump
	}
	if s.Level() < level.Three {
		s.clock.Now += jump
	} else {
		s.clock, s.graces.term = s.clock.advance(time.Duration(jump)), 0
	}
}

// wrapped reports that an ancient time was confirmed below level 4. That put Now before 1970, and the horizon
// there or at the end of time, where no id is accepted.
func (c Clock) wrapped() bool { return c.Now < 0 || c.Horizon > math.MaxInt64-int64(365*24*time.Hour) }
