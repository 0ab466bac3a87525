package trust

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func TestAHistoryContradictsOnlyWhatCannotBeOfIt(t *testing.T) {
	// Term 2 began at 10 and term 5 at 20, and the log ends at 30.
	h := HistoryOf(model.Position{Index: 30, Term: 5}, roster.Roster{Terms: []roster.Term{{Term: 1}, {Term: 2, First: 10}, {Term: 5, First: 20}}})
	for saved, want := range map[model.Position]bool{
		{}: false, {Index: 9, Term: 1}: false, {Index: 19, Term: 2}: false, {Index: 40, Term: 5}: false, {Index: 31, Term: 6}: false,
		{Index: 10, Term: 1}: true, {Index: 20, Term: 2}: true, {Index: 99, Term: 4}: true, {Index: 30, Term: 6}: true, {Index: 10, Term: 3}: true,
	} {
		if h.Contradicts(saved) != want {
			t.Errorf("%v: got %v", saved, !want)
		}
	}
}
