package tables_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
