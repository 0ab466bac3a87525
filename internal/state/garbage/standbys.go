package garbage

import (
	"regexp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// MaxStandbys bounds the standbys, whose reports a node reads for each status.
const MaxStandbys = 8

// A standby's name is part of a key.
var standbyName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// Standbys returns the other buckets that hold the cluster's objects, oldest first. The caller must not change them.
func (v *Bin) Standbys() []*logpb.Standby { return v.standbys }

// StandbyAt returns the standby at a location, or nil.
func (v *Bin) StandbyAt(location string) *logpb.Standby {
	for _, standby := range v.standbys {
		if standby.Location == location {
			return standby
		}
	}
	return nil
}

// ValidateStandby returns an Invalid refusal if no state could accept a standby.
func ValidateStandby(standby *logpb.Standby) error {
	switch {
	case !standbyName.MatchString(standby.GetName()):
		return model.Refuse(model.Invalid, "the name %.80q must be up to 63 letters, digits, dots, hyphens and underscores, and begin with a letter or digit", standby.GetName())
	case standby.Location == "" || len(standby.Location) > model.MaxKeyBytes:
		return model.Refuse(model.Invalid, "the standby's location must have from 1 to %d bytes", model.MaxKeyBytes)
	}
	return nil
}

// AddStandby lists a standby.
func (s *State) AddStandby(standby *logpb.Standby, env jobs.Env) error {
	for _, other := range s.standbys {
		if other.Name == standby.Name || other.Location == standby.Location {
			return model.Refuse(model.Conflict, "the cluster already has the standby %s at %s", other.Name, other.Location)
		}
	}
	if len(s.standbys) >= MaxStandbys {
		return model.Refuse(model.Precondition, "the cluster has %d standbys, which is the limit", MaxStandbys)
	}
	standby.Index, standby.At = env.At.Index, env.Clock.Wall
	s.standbys = append(slices.Clip(s.standbys), standby)
	return nil
}

// RemoveStandby forgets a standby.
func (s *State) RemoveStandby(name string) error {
	rest := cow.Without(s.standbys, func(standby *logpb.Standby) bool { return standby.Name == name })
	if len(rest) == len(s.standbys) {
		return model.Refuse(model.NotFound, "the cluster has no standby named %.80q", name)
	}
	s.standbys = rest
	return nil
}

// InheritStandbys gives a restored state some standbys of a later one, in place of its own.
func (s *State) InheritStandbys(standbys []*logpb.Standby) { s.standbys = standbys }

// HoldsByAge reports whether a backup of a history that a restore has ended still stands. The state lists none of the objects
// that only that history had, until the sweep has found them.
func (v *Bin) HoldsByAge(clock jobs.Clock) bool { return v.HeldByAge("", clock) }

// HeldByAge reports whether such a backup may need the object at a key.
func (v *Bin) HeldByAge(key string, clock jobs.Clock) bool {
	return slices.ContainsFunc(v.holds, func(h hold) bool {
		return h.Lost && !isGivenUp(h.Hold) && Stands(h.Hold, clock.Now) && earliestUse(key) <= h.At
	})
}
