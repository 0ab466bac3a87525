package history

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
)

var (
	byTheModel     = []string{"-run", "^TestALiveUndoGivesTheHistoryWithoutTheMistake$", ".", "-seeds", "2000", "-failures", "1", "-shrink=false"}
	byMeetings     = []string{"-run", "^TestMistakesThatMeetAreUndone$", ".", "-seeds", "4096", "-failures", "1", "-shrink=false"}
	byHeirs        = []string{"-run", "^TestNoPatternDestroysAPointAtOnce$", ".", "-failures", "1", "-shrink=false"}
	byTheSimulator = []string{"-run", "Undo", "../sim"}
)

// undoPlants are bugs in the undo on a running cluster, each with the test that must find it and what that must say.
var undoPlants = []struct {
	name, fault string
	test        []string
	edit
}{
	{"a merge forgets the rows that it has carried", `seed \d+: `, byTheModel,
		edit{"state/tables/generation.go", "f.AsOf, f.Cleaned = g.ceiling-1, read", "f.Cleaned = read"}},
	{"a job removes rows before their delete is final", `seed \d+: `, byTheModel,
		edit{"state/tables/hiding.go", "{ h.AnnotateApplied(f, notFinal-1) }", "{ h.Annotate(f) }"}},
	{"an undo makes no window due", `seed \d+: `, byTheModel,
		edit{"state/tables/revert.go", "range r.thinnedBy(d) {", "range r.thinnedBy(d)[:0] {"}},
	{"an expiry takes the rows of a thinned window", `never counts|has lost|does not count`, []string{"-run", "^TestUndosThatMustBeDone$", "."},
		edit{"state/tables/veil.go", "spare(r.windows.Thinned().Spans(past))", "spare(r.windows.Thinned().Spans(spans.Nowhere))"}},
	{"a shorter retention destroys rows at once", `seed \d+: `, byTheModel,
		edit{"state/tables/veil.go", "keep = max(keep, keepOf(change.Policy))", "keep = min(keep, keepOf(change.Policy))"}},
	{"a landing replaces the rows behind a shield", `seed \d+: `, byTheModel,
		edit{"state/tables/shields.go", "if d.Record.Shields && d.Span.Overlaps(span) {", "if false && d.Span.Overlaps(span) {"}},
	{"an undo destroys a rollup whose points have expired", `has destroyed`, []string{"-run", "^TestUndosThatWouldDestroyRowsAreRefused$", "."},
		edit{"state/tables/revoke_check.go", "for _, span := range sole {", "for _, span := range sole[:0] {"}},
	{"a shared list of deletes hides the rows that came after one", `seed \d+: `, []string{"-run", "^TestOrdersThatTakeAWhileToBeFinal$", ".", "-seeds", "2000", "-failures", "1", "-shrink=false"},
		edit{"../engine/internal/reading/shared.go", "from: x.deletes[part.from].Index}", "from: 0}"}},
	{"a longer retention lifts no veil", `does not show .* again|raw lacks .*, which was saved`, []string{"-run", "^TestOrdersThatTakeAWhileToBeFinal$", ".", "-seeds", "2000", "-failures", "1", "-shrink=false"},
		edit{"state/tables/veil.go", "return len(t.veiled.Cut(kept)) > 0", "return false && len(t.veiled.Cut(kept)) > 0"}},
	{"an undo lifts every veil", `again, which is past its retention`, byTheModel,
		edit{"state/tables/revoke.go", "\ts.uncover(names, env)\n", "for _, name := range names { s.edit(name).veiled.Cut(model.AllTime()) }\ns.uncover(names, env)\n"}},
	{"an undo leaves out the rollups above a cleared one", `again after an undo`, []string{"-run", "^TestUndosThatMustBeDone$", "."},
		edit{"state/tables/revert.go", "s.markThinnedBy(r, &hidden[i], env)", "if below := s.Table(r.Source).Rollup; below == nil || !below.Cleared { s.markThinnedBy(r, &hidden[i], env) }"}},
	{"the undo of a drop destroys what has aged", `seed \d+: `, byMeetings,
		edit{"state/tables/revoke.go", "record.Kind == kindDrop && !s.asReleased()", "false"}},
	{"a delete from a rollup takes the rows of a drop", `seed \d+: `, byMeetings,
		edit{"state/tables/delete.go", "found && !p.asReleased() && !p.restoring", "found && false"}},
	{"retention keeps nothing for a forgotten detail", `seed \d+: `, byMeetings,
		edit{"state/tables/shields.go", "r.Details) && !v.asReleased()", "r.Details) && false"}},
	{"retention takes a part of a cleared rollup's window", `seed \d+: `, byMeetings,
		edit{"state/tables/veil.go", "v.clearingOf(r) != nil && !v.asReleased()", "false"}},
	{"the undo of a drop forgets an undone delete", `does not count`, []string{"-run", "^TestUndosThatMustBeDone$", "."},
		edit{"state/tables/revert.go", "Switched > record.Index && !s.asReleased()", "Switched > record.Index && false"}},
	{"an undo is judged without the rollup that it brings back", `seed \d+: `, byMeetings,
		edit{"state/tables/revoke_check.go", "slices.Contains(undone, drop.Index) && !v.asReleased()", "false"}},
	{"an erasure makes the drop of a rollup final", `seed \d+: `, byMeetings,
		edit{"state/tables/dropped.go", "case v.asReleased():", "case true:"}},
	{"a sender makes a drop final", `seed \d+: `, byMeetings,
		edit{"state/tables/dropped_door.go", "now); reason != \"\" {", "now); false {"}},
	{"a pattern takes a table that has been emptied", `seed \d+: `, byHeirs,
		edit{"state/tables/patterns.go", "!s.asReleased() && !t.hadRows", "false && !t.hadRows"}},
	{"an inherited retention destroys rows at once", `seed \d+: `, byHeirs,
		edit{"state/tables/patterns.go", "!s.asReleased() && env.UndoWindow > 0", "false"}},
	{"fast clocks shorten the window", `it was final after`, byTheSimulator,
		edit{"state/tables/revocable.go", "record.Due <= int64(age) &&", "record.At+record.Window <= env.Clock.Wall &&"}},
}

func TestPlantedBugsOfALiveUndoAreFound(t *testing.T) {
	for i, p := range undoPlants {
		t.Run(p.name, func(t *testing.T) {
			patched := patch.New(t)
			patched.Replace(filepath.Join("..", "..", p.file), p.old, p.replacement)
			need.Long(t)
			if i > 0 && !*everyPlant {
				t.Parallel()
				patched.Compile()
				t.Skip("run with -plants")
			}
			output := patched.Test(p.test...)
			found := regexp.MustCompile(`.*` + p.fault + `.*`).FindString(output)
			if found == "" {
				t.Fatalf("it was not found:\n%s", output)
			}
			t.Log(found)
		})
	}
}
