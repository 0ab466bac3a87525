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
	byTheSimulator = []string{"-run", "Undo", "../sim"}
)

// undoPlants are bugs in the undo on a running cluster, each with the test that must find it and what that must say.
var undoPlants = []struct {
	name, fault string
	test        []string
	edit
}{
	{"a returned file keeps its tombstone", `seed \d+: .*cannot be queried`, byTheModel,
		edit{"state/garbage/collection.go", "keeper >= 0 || v.revoked(t)", "keeper >= 0"}},
	{"the switch lacks the last writes", `seed \d+: `, byTheModel,
		edit{"state/tables/switch.go", "if touched > to.GetThrough() {", "if false {"}},
	{"both histories' files are listed", `seed \d+: `, byTheModel,
		edit{"state/undo.go", "hidden = leaves", "hidden = leaves + 1"}},
	{"staged files are listed", `seed \d+: staging has changed`, byTheModel,
		edit{"state/catalog/query.go", " && !s.has(s.hidden)", ""}},
	{"a job of the old history lands", `seed \d+: `, byTheModel,
		edit{"state/tables/undo.go", "case job.GetVoid():", "case false:"}},
	{"jobs land while files are staged", `seed \d+: `, byTheModel,
		edit{"state/tables/undo.go", "case v.FrozenForUndo(job.GetTable()), ", "case "}},
	{"a later undo brings an earlier mistake back", `seed \d+: `, byTheModel,
		edit{"state/redo_undos.go", "if !r.undo[index] {", "if false {"}},
	{"an old leader's collection is forgotten", `which is live`, byTheSimulator,
		edit{"state/garbage/revoke.go", "Now: clock.Now}, v.reach)", "Now: clock.Now}, 0)"}},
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
