package tables_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

func (p *planner) writeFrom(origin string, asOf uint64, tables ...string) error {
	change := model.Change{AsOf: asOf, Origins: map[string]string{}}
	for _, table := range tables {
		change.Add, change.Origins[table] = append(change.Add, p.File(table, "0", p.minuteAgo(time.Hour))), origin
	}
	return p.Apply(p.Encode(change)).Err()
}

func TestADropThatOvertakesAWriteTakesItsOriginToo(t *testing.T) {
	for at, want := range map[level.Level]string{level.Four: "test", level.Five: ""} {
		p := plannerAt(t, at)
		p.must(p.writeFrom("test", 0, "wind", "solar"))
		reserved := p.index()
		p.must(p.drop("wind"))
		p.must(p.writeFrom("test", reserved, "wind", "solar", "new"))
		p.equal("the dropped table's origin", p.jobs().Table("wind").Origin, want)
		p.equal("the others'", p.jobs().Table("solar").Origin+p.jobs().Table("new").Origin, "testtest")
		p.must(p.writeFrom("test", p.index(), "wind"))
		p.equal("its origin after a later write", p.jobs().Table("wind").Origin, "test")
	}
}

func TestJunkTablesLeaveRoomForOrders(t *testing.T) {
	need.Long(t)
	const batch = 10_000
	p := newPlanner(t)
	for first := 0; first < tables.MaxIngestTables; first += batch {
		names := make([]string, batch)
		for i := range names {
			names[i] = fmt.Sprint("job_", first+i)
		}
		p.must(p.writeFrom("prod", 0, names...))
	}
	full := func(table string) bool {
		view := p.State.View()
		return p.jobs().Policy(table, view, jobs.Clock(view.Clock())).Full
	}
	p.refused(p.writeFrom("prod", 0, "job_0", "more"), model.Precondition, `no room for table "more"`)
	p.refused(p.announce("more", p.ID()), model.Precondition, "no room")
	p.equal("full for a new table, and for a known one", []bool{full("more"), full("job_0")}, []bool{true, false})
	p.must(p.writeFrom("prod", 0, "job_0"))
	p.must(p.write("unnamed", p.minuteAgo(time.Hour)))
	p.must(p.rollUp("job_0", "minutes", time.Minute))
	p.must(p.delete("unnamed", model.AllTime()))
}

func noting(note *logpb.JobsCommand_Note) *logpb.JobsCommand {
	return &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: note}}
}

func TestWhatWritersNoteOfATableIsStoredUntilItsDrop(t *testing.T) {
	p := newPlanner(t)
	p.must(p.announced("theirs", 0)())
	p.must(p.send(p.ID(), noting(&logpb.JobsCommand_Note{Unchecked: "theirs"})))
	p.must(p.order(&logpb.Order{Table: "other", Action: &logpb.Order_TrustCompactors{TrustCompactors: true}}))
	loaded, err := tables.Load(encoded(p.jobs()))
	p.must(err)
	p.equal("as loaded", fmt.Sprint(loaded.Table("theirs").ForeignSince != 0, loaded.Table("other").TrustsCompactors, loaded.Unmerged()), "true true [theirs]")
	p.must(p.drop("theirs"))
	p.must(p.drop("other"))
	p.equal("after the drops", fmt.Sprint(p.jobs().Table("theirs").ForeignSince != 0, p.jobs().Table("other").TrustsCompactors, p.jobs().Unmerged()), "false false []")
}
