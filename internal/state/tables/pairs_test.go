package tables

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Edits of patterns are no later order here, since they stand in the way of every guard of their tables.
func TestEachPairOfKindsHasAStatedOutcome(t *testing.T) {
	for earlier := range logpb.Revocable_Kind_name {
		for _, guard := range []*logpb.Revocable{{Table: "raw"}, {Table: "rollup", Policy: &logpb.Policy{}}} {
			guard.Kind, guard.Tables = logpb.Revocable_Kind(earlier), []string{"raw", "rollup"}
			for number := range logpb.Revocable_Kind_name {
				later := &logpb.Revocable{Kind: logpb.Revocable_Kind(number)}
				_, stated := outcomesAfter(guard)[later.Kind]
				if want := guard.Kind != kindOther && later.Kind != kindPatterns; stated != want {
					t.Errorf("an outcome of %v after %v on %q is stated: %v", later.Kind, guard.Kind, guard.Table, stated)
				}
				if !stated && !(pair{guard: guard, later: later}).obstructs() {
					t.Errorf("%v after %v has no stated outcome, and is no obstacle", later.Kind, guard.Kind)
				}
			}
		}
	}
}
