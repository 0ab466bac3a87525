package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// maxNamed bounds each list of names in a message.
const maxNamed = 20

// Support names the members that are not known to support the newest level.
type Support struct {
	// A voter that is down, or stopping, may come back with any build.
	downVoters, oldVoters []string
	// The other members matter only while they are live: one that starts later is refused.
	oldLearners, unknownLearners, unheard []string
}

// SupportIn sorts the members of a status.
func SupportIn(status *api.GetStatusResponse) (s Support) {
	for _, m := range status.Members {
		switch live, build := m.Report.GetLive(), m.Report.GetBuild(); {
		case m.Voter && (!live || m.Report.Leaving):
			s.downVoters = append(s.downVoters, m.Name)
		case neverHeard(m.Report):
			s.unheard = append(s.unheard, m.Name)
		case !live, build.GetNewestLevel() >= status.NewestLevel:
		case m.Voter:
			s.oldVoters = append(s.oldVoters, m.Name)
		case build == nil:
			s.unknownLearners = append(s.unknownLearners, m.Name)
		default:
			s.oldLearners = append(s.oldLearners, m.Name)
		}
	}
	return s
}

// neverHeard is true also of a report that tells only for how long a writer has missed a member.
func neverHeard(r *api.Report) bool {
	return r == nil || !r.Live && r.Build == nil && r.Staleness == nil && r.AppliedIndex == 0
}

// HeardAll reports whether there is news of every member.
func (s Support) HeardAll() bool { return len(s.unheard) == 0 }

// Obstacles says what keeps the level from rising, or nothing.
func (s Support) Obstacles() string {
	var found []string
	add := func(what string, names []string) {
		if len(names) > maxNamed {
			names = append(names[:maxNamed:maxNamed], fmt.Sprintf("and %d more", len(names)-maxNamed))
		}
		if len(names) > 0 {
			found = append(found, what+": "+strings.Join(names, ", "))
		}
	}
	add("on an older build", slices.Concat(s.oldVoters, s.oldLearners))
	add("down, and voting", s.downVoters)
	add("build not yet known", s.unknownLearners)
	return strings.Join(found, "; ")
}

// inUpgrade asks for the finish once every voter supports it. Before that, a roll is under way.
func (p *problems) inUpgrade(status *api.GetStatusResponse) {
	support := SupportIn(status)
	if status.Level == 0 || status.Level >= status.NewestLevel || len(support.oldVoters)+len(support.downVoters) > 0 {
		return
	}
	first := ""
	if obstacles := support.Obstacles(); obstacles != "" {
		first = fmt.Sprintf(" First upgrade the rest (%s).", obstacles)
	}
	p.add(unfinished, "The cluster is at level %d, and every voter supports level %d. Run `keelson upgrade finish`, or roll back.%s",
		status.Level, status.NewestLevel, first)
}

// mixedProblems names the tables that an older level let hold two kinds of rows.
func mixedProblems(work *tables.View) (found problems) {
	for _, table := range work.Mixed()[:min(len(work.Mixed()), maxNamed)] {
		if r := work.Table(table).Rollup; r != nil {
			found.add(mixedTable, "Table %q holds raw rows beside the rollups of %q, and a query adds the two up. "+
				"Copy the raw rows to another table, and remove them with `keelson delete --shard`, naming their shard.", table, r.Source)
		} else {
			found.add(mixedTable, "Table %q takes raw rows, and also holds those of a rollup that was cleared. A query adds the two up, and deletes from "+
				"the rollup's source do not reach them. Remove them with `keelson delete --shard %s`.", table, model.RollupShard)
		}
	}
	return found
}

// buildOf returns a member's build, or nil if it is not known yet.
func buildOf(r roster.Report) *api.Build {
	if r.Build.Level == 0 {
		return nil
	}
	return &api.Build{Version: r.Build.Version, NewestLevel: r.Build.Level}
}
