package tables

import (
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A pattern is the record of a table that never has rows, and whose policies are marked. Its name ends in the wildcard. A new
// table gets a copy of the pattern's chain, in whose names the wildcard is replaced by the text that it has matched.
// So a pattern is set, checked, stored, listed and undone just as any table's policies are.

// Wildcard stands for the rest of a table's name.
const Wildcard = "*"

// isPattern is also true of the targets of a pattern's rollups.
func (v *View) isPattern(t *Table) bool {
	if !strings.Contains(t.Name, Wildcard) {
		return false
	}
	if t.Rollup != nil {
		return t.Rollup.Pattern
	}
	return t.Retention.GetPattern() || slices.ContainsFunc(v.standingRollups(t.Name), func(r *Tier) bool { return r.Pattern })
}

func (v *View) standingRollups(table string) []*Tier {
	return slices.DeleteFunc(slices.Collect(v.RollupsOf(table)), func(r *Tier) bool { return r.Cleared })
}

// MeansPattern reports whether an order that sets a policy of a table is meant for a pattern. It refuses a name that has the
// wildcard, and can be neither a pattern nor a table with rows.
func (v *View) MeansPattern(table string, policy *logpb.Policy, files jobs.Lister) (bool, error) {
	t := v.Table(table)
	switch {
	case !strings.Contains(table, Wildcard):
		return false, nil
	case v.isPattern(t):
	case t.Rollup != nil || hasFiles(files, table, model.AllTime()):
		return false, nil
	case strings.Index(table, Wildcard) != len(table)-1:
		return false, model.Refuse(model.Invalid, "no table is named %q, and a pattern has one * at its end; to set a policy on the target of a pattern's rollup, set that rollup first", table)
	case t.Retention != nil || len(v.standingRollups(table)) > 0:
		return false, model.Refuse(model.Precondition, "%q has policies as the name of one table, which has no rows; clear those, and it can be a pattern", table)
	}
	if policy.Kind == jobs.Rollup && strings.Count(policy.Into, Wildcard) != 1 {
		return false, model.Refuse(model.Invalid, "each table needs a target of its own, so into must have one *, as in %q", table+"_1h")
	}
	return true, nil
}

// isUnused is false once a table has anything that a pattern's policies could change or be mixed up with. It leaves the files to its caller.
// A table that a restore has taken back to before its first rows is unused again, though it is known to have lost some.
func (t *Table) isUnused() bool {
	return t == blank || t.Retention == nil && t.Rollup == nil && t.Origin == "" && t.Schema == nil && !t.hadRows &&
		len(t.Targets)+len(t.Deletes)+len(t.guards)+len(t.announced) == 0
}

// noteHadRows is for a table that is about to lose rows, other than by its drop.
func (s *State) noteHadRows(table string) {
	if t := s.Table(table); !s.asReleased() && !t.hadRows && t.Rollup == nil && s.checkRoom(table) == nil {
		s.edit(table).hadRows = true
	}
}

func (v *View) hasPolicy(t *Table) bool {
	return t.Retention != nil || t.Rollup != nil || len(v.standingRollups(t.Name)) > 0
}

// longestPattern returns nil if a name matches none. No pattern is longer than a table's name may be, however long this one is.
func (v *View) longestPattern(table string) *Table {
	for length := min(len(table), model.MaxTableBytes); length >= 0; length-- {
		if pattern := v.Table(table[:length] + Wildcard); pattern.Rollup == nil && v.isPattern(pattern) {
			return pattern
		}
	}
	return nil
}

// patternFor returns the longest pattern that a new table matches, or nil.
func (v *View) patternFor(table string, files jobs.Lister) *Table {
	if !v.Table(table).isUnused() {
		return nil
	}
	if pattern := v.longestPattern(table); pattern != nil && !hasFiles(files, table, model.AllTime()) {
		return pattern
	}
	return nil
}

// beginsAgain reports whether a table with no row and no policy matches a pattern, as one does that is written after its drop.
func (v *View) beginsAgain(table string, files jobs.Lister) bool {
	t := v.Table(table)
	return t != blank && t.Schema == nil && !t.passedOver && !t.hadRows && !v.hasPolicy(t) && v.longestPattern(table) != nil && !v.IsOccupied(files, table)
}

// PassedOver reports whether a table began under a pattern that could not give it its policies, and nobody has seen to it since.
func (v *View) PassedOver(t *Table) bool { return t.passedOver && !v.hasPolicy(t) }

// firstCutoff is the cutoff that a new table would get with its first rows.
func (v *View) firstCutoff(table string, files jobs.Lister, now int64) int64 {
	if pattern := v.patternFor(table, files); pattern != nil {
		return pattern.cutoff(now)
	}
	return math.MinInt64
}

// Heir is a new table, and its pattern. That is empty if the table is not unused, and so can take nothing from it.
type Heir struct{ table, pattern string }

// Heirs returns the new tables among some files that are about to be added. It refuses a file that would expire on arrival.
// An adopted file makes no heir: its rows existed before, so nothing may shorten their life unasked.
func (v *View) Heirs(add []model.File, env jobs.Env) (heirs []Heir, _ error) {
	for table, files := range byTable(add) {
		if slices.ContainsFunc(files, func(f model.File) bool { return model.IsAlias(f.Key) || f.Shard == model.RollupShard }) {
			continue
		}
		pattern := v.patternFor(table, env.Catalog)
		if pattern == nil {
			if v.beginsAgain(table, env.Catalog) {
				heirs = append(heirs, Heir{table: table})
			}
			continue
		}
		for i := range files {
			if cutoff := pattern.cutoff(env.Clock.Now); files[i].Span.Max < cutoff {
				return nil, model.Refuse(model.Precondition, "file %s has already expired: it ends at %s, and a new table that matches %q keeps nothing before %s",
					files[i].ID, spans.FormatTime(files[i].Span.Max), pattern.Name, spans.FormatTime(cutoff))
			}
		}
		heirs = append(heirs, Heir{table, pattern.Name})
	}
	return heirs, nil
}

// Inherit gives each heir its policies, just before the files are added. An heir gets all of them or none, since a retention
// without its rollup would lose points. It is passed over if a target's name is too long or in use, or there is no room.
func (s *State) Inherit(heirs []Heir, add []model.File, env jobs.Env) {
	if len(heirs) == 0 {
		return
	}
	written := map[string]bool{}
	for table := range byTable(add) {
		written[table] = true
	}
	isTaken := func(target string) bool {
		return written[target] || model.ValidateTable(target) != nil || strings.Contains(target, Wildcard) ||
			!s.Table(target).isUnused() || hasFiles(env.Catalog, target, model.AllTime())
	}
	for _, heir := range heirs {
		switch {
		case heir.pattern != "" && s.hasRoomFor(heir, isTaken):
			s.copyChain(heir, env)
		case !s.hasPolicy(s.Table(heir.table)) && s.checkIngestRoom(heir.table) == nil: // A lack of room is reported as such.
			s.edit(heir.table).passedOver = true
		}
	}
}

// hasRoomFor reports whether every table of an heir's chain can be begun.
func (v *View) hasRoomFor(heir Heir, isTaken func(target string) bool) bool {
	names := []string{heir.table}
	for r := range v.fed(heir.pattern) {
		names = append(names, heir.rename(r.Into))
	}
	distinct := len(slices.Compact(slices.Sorted(slices.Values(names)))) == len(names)
	return distinct && v.Table(heir.table).isUnused() && !slices.ContainsFunc(names[1:], isTaken) && v.checkIngestRoom(names...) == nil
}

// rename returns the heir's counterpart of a name in its pattern's chain.
func (h Heir) rename(name string) string {
	matched := h.table[len(h.pattern)-len(Wildcard):]
	return strings.Clone(strings.Replace(name, Wildcard, matched, 1)) // The table's name is a slice of the whole change.
}

// copyChain starts each rollup before those that it feeds.
func (s *State) copyChain(heir Heir, env jobs.Env) {
	s.copyOwn(heir, s.Table(heir.pattern), env)
	for _, r := range slices.Collect(s.fed(heir.pattern)) {
		policy := inherited(r.Policy, env)
		policy.Into = heir.rename(r.Into)
		s.startRollup(heir.rename(r.Source), policy, env)
		s.copyOwn(heir, s.Table(r.Into), env)
	}
}

// copyOwn copies what one table of a pattern's chain has beside its rollups.
func (s *State) copyOwn(heir Heir, from *Table, env jobs.Env) {
	table := heir.rename(from.Name)
	if from.Retention.GetPattern() {
		own := inherited(from.Retention, env)
		if !s.asReleased() && env.UndoWindow > 0 {
			own.InheritedFrom, own.HidesUntil = from.Name, spans.Plus(env.Clock.Now, int64(env.UndoWindow))
		}
		s.setRetention(table, own, env)
	}
	if from.StripeTag != "" && s.Table(table).StripeTag == "" {
		s.edit(table).StripeTag = from.StripeTag
	}
}

func inherited(policy *logpb.Policy, env jobs.Env) *logpb.Policy {
	own := proto.CloneOf(policy)
	own.Pattern, own.Index, own.At = false, env.At.Index, env.Clock.Wall
	return own
}
