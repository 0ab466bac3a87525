package tables_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// setMarked orders a policy as a node does, which first asks whether the name means a pattern.
func (p *planner) setMarked(table string, policy *logpb.Policy) (err error) {
	if policy.Pattern, err = p.jobs().MeansPattern(table, policy, p.State.View()); err != nil {
		return err
	}
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Set{Set: policy}})
}

func keeping(keep time.Duration) *logpb.Policy {
	return &logpb.Policy{Kind: jobs.Retention, Keep: int64(keep)}
}

func rollingInto(into string, window time.Duration) *logpb.Policy {
	return &logpb.Policy{Kind: jobs.Rollup, Into: into, Window: int64(window)}
}

func withPatterns(t testing.TB) *planner {
	p := newPlanner(t)
	p.must(p.setMarked("*", keeping(3*time.Hour)))
	p.must(p.setMarked("wind*", keeping(time.Hour)))
	p.must(p.setMarked("wind*", rollingInto("wind*_1m", time.Minute)))
	p.must(p.setMarked("wind*_1m", rollingInto("hourly*", time.Hour)))
	p.must(p.setMarked("wind*_1m", keeping(2*time.Hour)))
	return p
}

// chainOf describes a table's policies, and those of all above it.
func (p *planner) chainOf(table string) string {
	text := table
	if retention := p.jobs().Table(table).Retention; retention != nil {
		text += " keeps " + time.Duration(retention.Keep).String()
	}
	for r := range p.jobs().RollupsOf(table) {
		text += " > " + p.chainOf(r.Into)
	}
	return text
}

func (p *planner) addAll(part state.CopyPart, age time.Duration, tables ...string) error {
	change := model.Change{ID: p.ID()}
	for _, table := range tables {
		change.Add = append(change.Add, p.File(table, "0", p.minuteAgo(age)))
	}
	data, err := state.EncodeCopy(change, part)
	p.must(err)
	return p.Apply(data).Err()
}

func TestANewTableGetsAllOfItsLongestPatternOrNothing(t *testing.T) {
	p, long := withPatterns(t), "wind"+strings.Repeat("y", model.MaxTableBytes-5)
	p.must(p.retain("wind_own", 9*time.Hour))
	p.must(p.addAll(state.FirstOfCopy, 0, "wind_copy"))
	p.must(p.addAll(state.NoCopy, 0, "wind_taken_1m"))
	p.must(p.addAll(state.NoCopy, 0, "wind", "wind_a", "sun", "hourly_b", "wind_b", "wind_taken", "wind_own", "wind_copy", "wind_c*", long))
	for table, want := range map[string]string{
		"wind":   "wind keeps 1h0m0s > wind_1m keeps 2h0m0s > hourly",
		"wind_a": "wind_a keeps 1h0m0s > wind_a_1m keeps 2h0m0s > hourly_a",
		"sun":    "sun keeps 3h0m0s", "hourly_b": "hourly_b keeps 3h0m0s", "wind_own": "wind_own keeps 9h0m0s",
		"wind_b": "wind_b", "wind_taken": "wind_taken", "wind_copy": "wind_copy", "wind_c*": "wind_c*", long: long,
	} {
		if got := p.chainOf(table); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	p.must(p.setMarked("wind*", keeping(time.Minute)))
	p.must(p.addAll(state.NoCopy, 0, "wind"))
	if got := p.chainOf("wind"); !strings.HasPrefix(got, "wind keeps 1h0m0s") {
		t.Errorf("after a change of its pattern, got %q", got)
	}
	p.must(p.jobs().Verify())
}

func TestAPatternsRetentionIsHeldAtTheDoor(t *testing.T) {
	p := withPatterns(t)
	view := p.State.View()
	if cutoff := view.Jobs().Policy("wind", view, jobs.Clock(view.Clock())).Cutoff; cutoff != view.Clock().Now-int64(time.Hour) {
		t.Errorf("the cutoff is %v before now", time.Duration(view.Clock().Now-cutoff))
	}
	p.refused(p.addAll(state.NoCopy, 2*time.Hour, "sun", "wind"), model.Precondition, `matches "wind*" keeps nothing before`)
	p.refused(p.addAll(state.NoCopy, 0, "wind*"), model.Precondition, "is a pattern")
	if got := p.chainOf("sun") + p.chainOf("wind"); got != "sunwind" {
		t.Errorf("after refusals, got %q", got)
	}
}

func TestAStarNamesNoTableByMistake(t *testing.T) {
	p := newPlanner(t)
	p.refused(p.setMarked("a*b", keeping(time.Hour)), model.Invalid, "one * at its end")
	p.refused(p.setMarked("**", keeping(time.Hour)), model.Invalid, "one * at its end")
	p.refused(p.setMarked("a*", rollingInto("all", time.Hour)), model.Invalid, "a target of its own")

	// Neither a policy from before there were patterns, nor one of a table with rows, is passed on.
	p.must(p.retain("*", time.Hour))
	p.add("a*", p.minuteAgo(0))
	p.must(p.setMarked("a*", keeping(time.Hour)))
	p.refused(p.setMarked("*", keeping(time.Minute)), model.Precondition, "clear those")
	if p.add("ab", p.minuteAgo(0)); p.chainOf("ab") != "ab" {
		t.Errorf("got %q", p.chainOf("ab"))
	}
}

func BenchmarkANewTableBesideOthers(b *testing.B) {
	for _, tables := range []int{10, 100_000} {
		b.Run(fmt.Sprint(tables, "-tables"), func(b *testing.B) {
			p, made := withPatterns(b), 0
			begin := func() {
				made++
				p.must(p.addAll(state.NoCopy, 0, fmt.Sprint("wind", made)))
			}
			for range tables / 3 { // Each brings two rollups.
				begin()
			}
			for b.Loop() {
				begin()
			}
		})
	}
}

func TestNoPatternTakesATableThatHasBeenEmptied(t *testing.T) {
	for name, empty := range map[string]func(*planner, model.File){
		"by a delete": func(p *planner, _ model.File) {
			p.must(p.delete("solar", model.AllTime()))
			p.purge("solar")
		},
		"by a client": func(p *planner, file model.File) { p.Commit(nil, []model.File{file}) },
		"by a retention": func(p *planner, _ model.File) {
			p.expire("solar", time.Hour)
			p.must(p.order(&logpb.Order{Table: "solar", Action: &logpb.Order_Clear{Clear: jobs.Retention}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlanner(t)
			file := p.add("solar", p.minuteAgo(day))
			p.must(p.setMarked("s*", keeping(time.Hour)))
			empty(p, file)
			p.add("solar", p.minuteAgo(0))
			p.equal("once it is loaded again", p.chainOf("solar"), "solar")
			p.equal("it is reported", p.jobs().PassedOver(p.jobs().Table("solar")), false)

			p.must(p.drop("solar"))
			p.purge("solar")
			p.add("solar", p.minuteAgo(0))
			p.equal("after a drop", p.chainOf("solar"), "solar keeps 1h0m0s")
		})
	}
}

func TestNoPatternTakesATableThatADeleteEmptiedBeforeTheRaise(t *testing.T) {
	p := plannerAt(t, level.Seven)
	p.add("solar", p.minuteAgo(day))
	p.must(p.setMarked("s*", keeping(time.Hour)))
	p.must(p.delete("solar", model.AllTime()))
	p.purge("solar")
	p.Upgrade()
	p.add("solar", p.minuteAgo(0))
	p.equal("once it is loaded again", p.chainOf("solar"), "solar")
}

// slippedPattern returns a planner with an undo window, and a table whose pattern's short retention has passed its rows.
func slippedPattern(t *testing.T, earlier time.Duration) (p *planner, slip uint64, rows model.Span) {
	p = withUndoWindow(t)
	if earlier > 0 {
		p.must(p.setMarked("s*", keeping(earlier)))
	}
	slip, rows = p.mistake(setting("s*", &logpb.Policy{Kind: jobs.Retention, Keep: int64(time.Minute), Pattern: true})), p.minuteAgo(0)
	p.Pass(30 * time.Second)
	p.add("solar", rows)
	p.Pass(10 * time.Minute)
	p.equal("the files that may go", p.expirable("solar"), 0)
	p.veil("solar", rows)
	return p, slip, rows
}

func TestAnInheritedRetentionOnlyHidesRowsForAnUndoWindow(t *testing.T) {
	p, slip, rows := slippedPattern(t, 0)
	p.finalize(slip)
	p.equal("the files that may go once the pattern is final", p.expirable("solar"), 0)
	p.must(p.retain("solar", day))
	p.equal("the rows are veiled under a longer retention", p.jobs().Table("solar").Veils(rows), false)

	p, _, _ = slippedPattern(t, 0)
	p.Pass(time.Hour)
	p.equal("the files that may go after the window", p.expirable("solar"), 1)

	p, _, _ = slippedPattern(t, 0)
	p.must(p.retain("solar", time.Minute))
	p.equal("the files that may go once that retention is made final", p.expirable("solar"), 1)
}

func TestTheUndoOfAPatternsRetentionReachesItsHeirs(t *testing.T) {
	for earlier, want := range map[time.Duration]string{0: "solar", day: "solar keeps 24h0m0s", time.Second: "solar keeps 1m0s"} {
		p, slip, rows := slippedPattern(t, earlier)
		p.equal("the tables that a dry run names", len(p.jobs().Rehearse([]uint64{slip})) == 2, earlier != time.Second)
		p.must(p.undo(slip))
		p.equal("the heir", p.chainOf("solar"), want)
		p.equal("its rows are veiled", p.jobs().Table("solar").Veils(rows), earlier == time.Second)
	}
}

func TestTheUndoOfAPatternsRetentionReachesAnHeirFromBeforeTheRaise(t *testing.T) {
	p := plannerAt(t, level.Seven)
	p.UndoWindow = time.Hour
	p.Pass(time.Second)
	p.must(p.setMarked("s*", keeping(day)))
	slip := p.mistake(setting("s*", keeping(time.Minute)))
	p.add("solar", p.minuteAgo(0))
	p.add("short", p.minuteAgo(0))
	p.must(p.setMarked("short", keeping(2*time.Minute)))
	p.Upgrade()
	p.must(p.undo(slip))
	p.equal("the heir, and a table with its own retention", []string{p.chainOf("solar"), p.chainOf("short")}, []string{"solar keeps 24h0m0s", "short keeps 2m0s"})
}

// The patterns are not whole between two orders, and no later one reaches a table that has begun.
func TestATableThatBeginsBetweenTwoOrdersGetsAllOfItsPattern(t *testing.T) {
	p := withUndoWindow(t)
	p.must(p.setMarked("s*", keeping(day)))
	p.add("solar", p.minuteAgo(0))
	p.must(p.setMarked("s*", rollingInto("s*_1h", time.Hour)))
	var wrong error
	if len(p.jobs().Table("solar").Targets) == 0 {
		wrong = errors.New("it has the retention without the rollup")
	}
	known.Bug(t, wrong, "without the rollup")
}

func editing(edits ...*logpb.Order) *logpb.Order {
	return &logpb.Order{Action: &logpb.Order_Patterns{Patterns: &logpb.PatternEdits{Edits: edits}}}
}

func TestEditsOfPatternsAreMadeAndUndoneAllOrNone(t *testing.T) {
	p := withUndoWindow(t)
	p.must(p.setMarked("s*", keeping(9*time.Hour)))
	p.must(p.setMarked("s*", rollingInto("s*_old", time.Hour)))
	before, known := p.chainOf("s*"), p.jobs().TableCount()
	edits := func(last *logpb.Order) *logpb.Order {
		return editing(setting("s*", rollingInto("s*_1m", time.Minute)), setting("s*_1m", keeping(day)), clearing("s*", "s*_old"), last)
	}
	p.refused(p.order(edits(setting("s*_1m", rollingInto("s*_90s", 90*time.Second)))), model.Precondition, "not a multiple")
	p.refused(p.order(edits(setting("sun", keeping(day)))), model.Invalid, "of a pattern")
	p.add("a*", p.minuteAgo(0))
	p.refused(p.order(edits(setting("a*", keeping(day)))), model.Precondition, "has rows")
	p.equal("after refusals", []any{p.chainOf("s*"), p.jobs().TableCount()}, []any{before, known})

	order := p.mistake(edits(setting("s*", keeping(time.Hour))))
	p.add("sun", p.minuteAgo(0))
	p.equal("a new table", p.chainOf("sun"), "sun keeps 1h0m0s > sun_1m keeps 24h0m0s")
	later := p.mistake(setting("s*_1m", keeping(2*day)))
	p.refused(p.undo(order), model.Precondition, fmt.Sprintf("keelson undo %d %d", order, later))
	p.must(p.undo(order, later))
	p.equal("after the undo", p.chainOf("s*"), before)
	p.equal("the table that has begun", p.chainOf("sun"), "sun keeps 9h0m0s > sun_1m")
	p.add("sea", p.minuteAgo(0))
	p.equal("the next table", p.chainOf("sea"), "sea keeps 9h0m0s > sea_old")
}

func TestTheUndoOfAClearedPatternReachesTheTablesThatHaveFallenToAShorterOne(t *testing.T) {
	p := withUndoWindow(t)
	p.must(p.setMarked("s*", keeping(time.Hour)))
	p.must(p.setMarked("safe*", keeping(day)))
	cleared := p.mistake(&logpb.Order{Table: "safe*", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	p.must(p.addAll(state.NoCopy, 0, "safe_north", "sun"))
	p.must(p.undo(cleared))
	p.equal("the tables", p.chainOf("safe_north")+", "+p.chainOf("sun"), "safe_north keeps 24h0m0s, sun keeps 1h0m0s")
}

func TestAnOutageLeavesAnHeirItsRowsWhileThePatternCanBeUndone(t *testing.T) {
	p, slip, rows := slippedPattern(t, 0)
	p.Now = p.Now.Add(2 * time.Hour)
	p.Pass(0)
	p.must(p.order(&logpb.Order{Action: &logpb.Order_ConfirmClock{ConfirmClock: p.Now.UnixNano()}}))
	p.equal("the files that may go", p.expirable("solar"), 0)
	p.must(p.undo(slip))
	p.equal("the rows are veiled", p.jobs().Table("solar").Veils(rows), false)
}
