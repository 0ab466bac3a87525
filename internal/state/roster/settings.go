package roster

import (
	"cmp"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Settings say how long the cluster keeps what it could destroy. Each writer is started with its
// own, and the cluster has the longest of each. So no one writer can shorten them.
type Settings struct {
	// Horizon is how long an id stays usable, and its answer remembered.
	Horizon time.Duration
	// Grace is how long an object outlives its file.
	Grace time.Duration
	// ArchiveCommits makes every commit wait for the archive. It holds if any voter has it, from level 5.
	ArchiveCommits bool
	// UndoWindow is how long an order can be undone, from level 7. With zero, each is final at once.
	UndoWindow time.Duration
}

// The settings that stand in for zero.
const (
	DefaultHorizon = 15 * time.Minute
	DefaultGrace   = 15 * time.Minute
)

// DefaultUndoWindow lets a mistake on a Friday be undone on the Monday.
const DefaultUndoWindow = 72 * time.Hour

// WithDefaults fills in what is zero.
func (s Settings) WithDefaults() Settings {
	s.Horizon, s.Grace = cmp.Or(s.Horizon, DefaultHorizon), cmp.Or(s.Grace, DefaultGrace)
	return s
}

// Longest returns the longer of each setting.
func (s Settings) Longest(other Settings) Settings {
	return Settings{
		Horizon: max(s.Horizon, other.Horizon), Grace: max(s.Grace, other.Grace),
		ArchiveCommits: s.ArchiveCommits || other.ArchiveCommits, UndoWindow: max(s.UndoWindow, other.UndoWindow),
	}
}

// Proto returns the stored form, which is nil for no settings.
func (s Settings) Proto() *logpb.Settings {
	if s == (Settings{}) {
		return nil
	}
	return &logpb.Settings{Horizon: int64(s.Horizon), Grace: int64(s.Grace), ArchiveCommits: s.ArchiveCommits, UndoWindow: int64(s.UndoWindow)}
}

// SettingsFromProto undoes Proto. What is negative becomes zero.
func SettingsFromProto(p *logpb.Settings) Settings {
	return Settings{}.Longest(Settings{
		Horizon: time.Duration(p.GetHorizon()), Grace: time.Duration(p.GetGrace()),
		ArchiveCommits: p.GetArchiveCommits(), UndoWindow: time.Duration(p.GetUndoWindow()),
	})
}
