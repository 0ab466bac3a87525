package garbage

import (
	"io/fs"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// MaxSweptPrefixes bounds the prefixes that an operator may declare.
const MaxSweptPrefixes = 256

// maxPasses bounds the passes that wait for their orphans to be deleted. Forgetting one only delays SweptBefore.
const maxPasses = 16

// Folder returns the prefix that is named after a cluster. The name is random, and was drawn when the
// cluster was founded, so no object under it is older than the cluster or another program's by chance.
func Folder(cluster string) string { return cluster + "/" }

// Sweep returns the progress of the search for orphans. The caller must not change it.
func (v *Bin) Sweep() *logpb.Sweep { return v.sweep }

// restartSweep begins a new pass. It forgets the earlier ones whose orphans may now be spared, and all of
// them if there is a new prefix, under which none has looked.
func (s *State) restartSweep(held, spares bool, prefixes []string) {
	widened := len(prefixes) > len(s.sweep.Prefixes)
	passes := cow.Without(s.sweep.Passes, func(pass *logpb.Sweep_Pass) bool { return widened || spares && pass.Condemned > s.Collected() })
	s.sweep = &logpb.Sweep{
		Held: held, Prefixes: prefixes, Passes: passes,
		Founded: s.sweep.Founded, Condemned: s.sweep.Condemned, Shown: s.sweep.Shown, SetBack: s.sweep.SetBack,
	}
}

// NoteFounded remembers when the first leader began its work.
func (s *State) NoteFounded(clock jobs.Clock) {
	if s.sweep.Founded == 0 {
		s.sweep = proto.CloneOf(s.sweep)
		s.sweep.Founded = clock.Wall
	}
}

// HoldSweep holds or releases the sweep.
func (s *State) HoldSweep(held bool) { s.restartSweep(held, held, s.sweep.Prefixes) }

// ValidatePrefix admits "", for all keys, or a clean path that ends in a slash.
func ValidatePrefix(prefix string) error {
	path, isFolder := strings.CutSuffix(prefix, "/")
	switch {
	case prefix == "":
		return nil
	case !isFolder || path == "." || !fs.ValidPath(path):
		return model.Refuse(model.Invalid, "prefix %.80q must be a folder within the cluster's own prefix, such as data/", prefix)
	}
	if _, err := model.KeyID(prefix + model.ID{}.String()); err != nil {
		return model.Refuse(model.Invalid, "no file can be under prefix %.80q: %v", prefix, err)
	}
	return nil
}

// SetSweptPrefix declares or withdraws a prefix under which the sweep may delete.
func (s *State) SetSweptPrefix(order *logpb.SweptPrefix) error {
	prefixes := cow.Without(s.sweep.Prefixes, func(prefix string) bool { return prefix == order.Prefix })
	switch {
	case !order.Swept && len(prefixes) == len(s.sweep.Prefixes):
		return model.Refuse(model.NotFound, "prefix %q has not been declared", order.Prefix)
	case order.Swept && len(prefixes) >= MaxSweptPrefixes:
		return model.Refuse(model.Precondition, "%d prefixes have been declared, which is the limit", MaxSweptPrefixes)
	case order.Swept:
		prefixes = append(prefixes, order.Prefix)
		slices.Sort(prefixes)
	}
	s.restartSweep(s.sweep.Held, s.sweep.Held, prefixes)
	return nil
}

// CheckSweep refuses a job of the sweep while that is held.
func (s *State) CheckSweep() error {
	if s.sweep.Held {
		return model.Refuse(model.Conflict, "the sweep is held")
	}
	return nil
}

// spentAhead reports whether a key is barred because its id was spent ahead of the clock. Only writers remember
// an id once the clock is near it.
func (s *State) spentAhead(key string, env jobs.Env) bool {
	id, err := model.KeyID(key)
	return err == nil && env.Level >= level.Four && id.Timestamp().After(time.Unix(0, env.Clock.Now).Add(time.Minute)) && env.Catalog.Spent(id) && !s.board.Reserved(key)
}

// LandSweep condemns orphans. The catalog has no index by key, so that they are neither live nor in
// grace is the finding of this term's leader, made in a state in which they were already barred.
func (s *State) LandSweep(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	if err := s.CheckSweep(); err != nil {
		return err
	}
	if env.Level >= level.Four && s.board.SweepOrderedSince(job.Index) {
		return model.Refuse(model.Conflict, "the sweep has begun again since the job opened")
	}
	registrable := func(key string) bool { return !s.board.Barred(s.NamedBy(key), env.Clock) && !s.spentAhead(key, env) }
	malformed := func(id []byte) bool { return len(id) != len(model.ID{}) }
	if max(len(result.Orphans), len(result.Spent)) > jobs.MaxFiles || slices.ContainsFunc(result.Orphans, registrable) || slices.ContainsFunc(result.Spent, malformed) {
		return model.Refuse(model.Invalid, "the sweep names too many keys, or one that could still be registered")
	}
	if err := s.CheckBurial(len(result.Orphans)); err != nil {
		return err
	}
	var burial *logpb.Burial
	if env.Level >= level.Three {
		burial = &logpb.Burial{Orphan: true}
	}
	if env.Level >= level.Five {
		burial.Index = env.At.Index
	}
	for _, key := range result.Orphans {
		s.buryKey(key, burial, env.Clock)
	}
	for _, id := range result.Spent {
		env.Catalog.SpendAhead(model.ID(id))
	}
	if env.Level >= level.Four && result.ReadIndex != 0 {
		s.redate(result.ReadIndex, max(DatedBy(job), env.Clock.Now))
	}
	s.sweep = proto.CloneOf(s.sweep)
	if env.Level >= level.Three {
		s.notePass(result)
	}
	s.sweep.Cursor, s.sweep.Next = result.Cursor, result.Next
	return nil
}

// notePass keeps what SweptBefore needs to know of a landing.
func (s *State) notePass(result *logpb.JobResult) {
	sweep := s.sweep
	if sweep.Cursor == "" || result.Horizon != 0 && result.Horizon < sweep.Horizon {
		sweep.Horizon = result.Horizon
	}
	if len(result.Orphans) > 0 {
		sweep.Condemned = s.tombstones.End()
	}
	if result.Cursor != "" || sweep.Horizon == 0 {
		return
	}
	sweep.Passes = append(sweep.Passes[:min(len(sweep.Passes), maxPasses-1)], &logpb.Sweep_Pass{Horizon: sweep.Horizon, Condemned: sweep.Condemned})
	for len(sweep.Passes) > 1 && sweep.Passes[1].Condemned <= s.Collected() {
		sweep.Passes = sweep.Passes[1:]
	}
}

// SweptBefore returns a time such that the sweep has found every orphan with an earlier id, and their tombstones
// are below a number.
func (v *Bin) SweptBefore(collected uint64) (horizon int64) {
	for _, pass := range v.sweep.Passes {
		if pass.Condemned <= collected {
			horizon = max(horizon, pass.Horizon)
		}
	}
	return horizon
}
