package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// settleWithin is how long after the last fault all work must be done. It covers a request to the
// bucket that hangs, the back-off of the job that it fails, and the expiry of a vanished reader.
const settleWithin = 90 * time.Second

// demandRest heals everything, and waits until no work is left.
func (s *scenario) demandRest() {
	if s.Err() != nil {
		return
	}
	s.note("scenario", "all is healed")
	s.restoreAll()
	for _, n := range s.Select((*Node).Up) {
		n.process.freeHung()
	}
	var unfinished string
	s.searched = 0
	mark, written := s.history.last(), spans.Through(s.trueTime().Add(window).UnixNano())
	if !s.Until(settleWithin, 250*time.Millisecond, func() bool {
		if s.reviveAll(); s.View().Clock().Lag() > time.Second {
			s.send(s.confirmClock(), 1)
		}
		if unfinished = s.unsettledMembers(mark); unfinished == "" {
			unfinished = s.unfinishedWork(written)
		}
		return unfinished == ""
	}) {
		s.violate(Liveness, "%v after the last fault, %s", settleWithin, unfinished)
		return
	}
	s.checkRest()
}

func (s *scenario) unsettledMembers(mark uint64) string {
	members, running := s.View().Roster(), s.Select(func(n *Node) bool { return n.Up() })
	for _, n := range running {
		m, member := members.Member(n.ID())
		switch status := n.Status(); {
		case status.Waiting != "":
			return fmt.Sprintf("%s is not ready: %s", n.Name, status.Waiting)
		case !member || m.Votes() != (n.Role == model.Writer) || n.removing:
			return fmt.Sprintf("%s does not have its seat", n.Name)
		case status.Leader == "" || n.replica.Position().Index < mark || status.Near[m.ID].Staleness > time.Second:
			return fmt.Sprintf("%s has not caught up", n.Name)
		}
	}
	if members.Voters().Joint() || len(members.Writers()) != len(s.writers()) || s.thorough && len(members.Members) != len(running) {
		return fmt.Sprintf("the roster has not settled: %v", members.Members)
	}
	return ""
}

func (s *scenario) unfinishedWork(written model.Span) string {
	view := s.View()
	work, now := view.Jobs(), view.Clock().Now
	for _, table := range allTables {
		if t := work.Table(table); t.Rollup != nil && t.Rollup.InputIndex(written) != 0 || slices.ContainsFunc(t.Deletes, s.isOwed) {
			return fmt.Sprintf("%s waits for a rollup or a delete", table)
		}
	}
	for _, job := range work.Open() {
		if job.GetLeaseEnd() <= now && now-job.GetAt() > int64(time.Second) {
			return fmt.Sprintf("a %s is open", jobs.KindName(job.GetKind()))
		}
	}
	switch {
	case !s.ruled:
		return "the policies are not set"
	case work.Table(keptTable).Retention != nil:
		return "a mistaken retention has not been undone"
	case s.hasUnexpired(view):
		return "files have not expired"
	case work.CollectionLate(view.Clock().Grace, time.Unix(0, now)) > time.Second:
		return "garbage has not been collected"
	case work.Checkpoint() == nil:
		return "there is no checkpoint"
	case s.thorough && s.Settings.Horizon < settleWithin/3:
		return s.findOrphan()
	}
	return ""
}

// hasUnexpired reports whether the brief table has a file, or where its retention only veils, a row that clients can see.
func (s *scenario) hasUnexpired(view *state.View) bool {
	if s.veils && s.outlastsTheRun() {
		return len(s.visible(view.ForClients(), briefTable)) > 0
	}
	return len(filesOf(view, briefTable)) > 0
}

// isOwed reports whether a pending delete's rows must go before the run ends.
func (s *scenario) isOwed(d tables.PendingDelete) bool {
	return !s.outlastsTheRun() || !slices.ContainsFunc(s.data.mistakes, func(m *mistake) bool { return m.index == d.Index && m.revocable && !m.undone })
}

// findOrphan spares only the files that left the catalog after its first call, and those for their grace
// and a moment. Compaction may still be at a backlog, so there may always be some.
func (s *scenario) findOrphan() string {
	s.searched = cmp.Or(s.searched, s.now)
	for object, err := range bucket.Objects(context.Background(), s.store, "") {
		object = must(object, err)
		buried, file := s.data.buried[object.Key]
		reserved := slices.ContainsFunc(s.View().Jobs().Open(), func(job *logpb.Job) bool { return slices.Contains(job.GetOutputs(), object.Key) })
		ours := file || strings.HasPrefix(object.Key, s.folder())
		dead := !file || buried != 0 && time.Duration(buried) <= max(s.searched, s.now-s.Settings.Grace-2*time.Second)
		if object.Size > 0 && ours && !reserved && dead {
			return object.Key + " is no file's, and is still in the bucket"
		}
	}
	return ""
}

// checkRest compares every replica and every table with the history. No window may have been skipped.
func (s *scenario) checkRest() {
	view := s.View()
	for _, n := range s.Select((*Node).Up) {
		s.checkState(n, n.replica.View())
	}
	for _, table := range allTables {
		s.checkTable(view, table)
	}
	for _, t := range s.tiers() {
		raw, _, _ := strings.Cut(t.source, sumsOf(""))
		got, want := s.sums(s.visible(view, sumsOf(t.source)), t.window), s.sums(slices.Collect(maps.Keys(s.data.rows[raw])), t.window)
		if !slices.Equal(got, want) {
			s.violate(Once, "%s holds %v, and its rows add up to %v", sumsOf(t.source), got, want)
		}
	}
}
