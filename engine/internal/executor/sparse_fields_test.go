package executor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheLeastCompactorMergesFullRowGroupsOfSparseFields(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const fields, rows, writes = 20_000, 60_000, 2
	for _, name := range []string{"f", "a_long_name_of_a_field_that_takes_most_of_its_cell_"} {
		n := newFakeNode()
		for write := range writes {
			var lines strings.Builder
			for i := range rows {
				fmt.Fprintf(&lines, "m,s=%d %s%d=%d.5,%[2]s%[5]d=1 %d\n", i%100, name, i%fields, i, (i+7)%fields, write*rows+i)
			}
			n.MustLoad(t, lines.String())
		}
		limits, err := budget.LimitsOf(2, budget.LeastMemory)
		if err != nil {
			t.Fatal(err)
		}
		roomy := n.Budget
		n.Budget = budget.New(budget.Config{Role: model.Compactor, Cores: 2, Heap: limits.Config(model.Compactor).Heap})
		n.Budget.SetResident(53 << 20) // That leaves the 93 MiB which a real one had.
		small := New(n)
		n.Budget = roomy
		inputs := n.FilesOf("m", model.AllTime())
		output, err := small.Rewrite(t.Context(), n, inputs)
		if err != nil {
			t.Fatalf("with fields named %s0: %v", name, err)
		}
		n.Land("m", output, inputs)
		if got := n.Total(t, "m", name+"7"); got.Count != 2*writes*rows/fields {
			t.Errorf("the merged file has %v", got)
		}
	}
}
