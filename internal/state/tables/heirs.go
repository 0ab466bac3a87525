package tables

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// The undo of a pattern's retention reaches the tables that have begun since, and have not been given another. It shortens none,
// since no order could take that back.

// heirsOf returns, in order, what the undo of an order does to such tables.
func (v *View) heirsOf(change *logpb.Revocable) (heirs []Undoing) {
	if change.Kind != kindPatterns && (change.Kind != kindRetention || !strings.Contains(change.Table, Wildcard)) {
		return nil
	}
	for t := range v.Tables() {
		own := t.Retention
		if own.GetInheritedFrom() == "" || own.Index < change.Index {
			continue
		}
		earlier, from := own, own.InheritedFrom
		for _, name := range change.Tables { // It may have fallen to its pattern only since a longer one was cleared.
			was := cmp.Or(change.Policy, beforeOf(change, name).GetRetention())
			prefix, isRoot := strings.CutSuffix(name, Wildcard)
			if name == from || isRoot && was != nil && t.Rollup == nil && len(name) > len(from) && strings.HasPrefix(t.Name, prefix) {
				earlier, from = was, name
			}
		}
		if keepOf(own) < keepOf(earlier) {
			heirs = append(heirs, Undoing{Table: t.Name, Retention: earlier, Hidden: model.AllTime()})
		}
	}
	slices.SortFunc(heirs, func(a, b Undoing) int { return cmp.Compare(a.Table, b.Table) })
	return heirs
}

// awaitsPattern reports whether the undo of such an order could reach a table. An outage uses up HidesUntil, and not an order's window.
func (v *View) awaitsPattern(t *Table) bool {
	own := t.Retention
	if own.InheritedFrom == "" || len(v.revocables) == 0 || v.revocables[0].Index > own.Index {
		return false
	}
	isEarlier := func(index uint64) bool { return index < own.Index }
	for length := len(own.InheritedFrom) - len(Wildcard); length <= len(t.Name); length++ {
		if slices.ContainsFunc(v.Table(t.Name[:length]+Wildcard).guards, isEarlier) {
			return true
		}
	}
	return slices.ContainsFunc(v.Table(own.InheritedFrom).guards, isEarlier)
}

func (s *State) revertHeirs(change *logpb.Revocable, env jobs.Env) {
	var lifted []string
	for _, heir := range s.heirsOf(change) {
		var policy *logpb.Policy
		if heir.Retention != nil {
			policy = proto.CloneOf(s.Table(heir.Table).Retention)
			policy.Keep, policy.Paused, policy.Index, policy.At = heir.Retention.Keep, heir.Retention.Paused, env.At.Index, env.Clock.Wall
		}
		s.jobs.ForgetPolicy(jobs.Retention, heir.Table, "")
		if s.replaceRetention(heir.Table, policy, env) {
			lifted = append(lifted, heir.Table)
		}
	}
	if len(lifted) > 0 {
		s.uncover(lifted, env)
	}
}
