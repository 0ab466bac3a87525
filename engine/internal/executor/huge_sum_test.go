package executor

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

func TestASumThatOverflowsOnItsWayIsRight(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m,s=a f=1e308 1\nm,s=a f=1e308 2\nm,s=b f=-1e308 1\nm,s=b f=-1e308 2")
	if sum := n.Total(t, "m", "f").Sum; sum != 0 {
		t.Errorf("the sum is %v", sum)
	}
}

// The values are small multiples of 2^1020, so no order of adding them rounds.
func TestHugeSumsAreRightInEveryTier(t *testing.T) {
	for seed := range uint64(100) {
		random, n, want := rand.New(rand.NewPCG(seed, 0)), newFakeNode(), map[string]float64{}
		var lines []string
		for _, at := range random.Perm(60)[:2+random.IntN(20)] {
			series, units := fmt.Sprint(random.IntN(3)), float64(random.IntN(31)-15)
			want[series], want[""] = want[series]+units, want[""]+units
			lines = append(lines, fmt.Sprintf("m,s=%s f=%v %d", series, units*0x1p1020, at))
		}
		n.MustWrite(t, strings.Join(lines, "\n"))
		n.MustRollUp(t, model.RollupTask{Table: "m", Into: "t1", Window: 10, Span: model.AllTime()})
		n.MustRollUp(t, model.RollupTask{Table: "t1", Into: "t2", Window: 30, Span: model.AllTime()})
		n.MustRewrite(t, n.FilesOf("t2", model.AllTime()))
		for _, table := range []string{"m", "t1", "t2"} {
			rows, err := n.Query(&api.QueryRequest{Table: table, Field: "f", GroupBy: []string{"s"}})
			if err != nil {
				t.Fatal(err)
			}
			for _, row := range append(rows, n.Total(t, table, "f")) {
				if sum := want[row.Tags["s"]] * 0x1p1020; row.Sum != sum {
					t.Fatalf("seed %d: %s has the sum %v for %v, want %v", seed, table, row.Sum, row.Tags, sum)
				}
			}
		}
	}
}

func TestHugeSumsAreRightInARollupOfManyShares(t *testing.T) {
	n, series := newFakeNode(), 5000
	var lines strings.Builder
	for s := range series {
		value := math.MaxFloat64 * float64(1-s%2*2)
		fmt.Fprintf(&lines, "m,s=%d f=%v 1\nm,s=%[1]d f=%[2]v 2\n", s, value)
	}
	n.MustWrite(t, lines.String()+"m,s=last f=7 1")
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: time.Second, Span: model.AllTime(), Budget: model.Budget{Memory: 256 << 10}})
	// Doubles round each step by a part in 2^53.
	if row := n.Total(t, "r", "f"); !(math.Abs(row.Sum) < math.MaxFloat64/(1<<30)) || row.Count != uint64(2*series+1) {
		t.Errorf("got %v", row)
	}
}

// A window from below level 3 does not say by how much it overflowed.
func TestAnOldInfiniteSumIsNotTakenForAFiniteOne(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=1e308 1\nm f=1e308 2\nm f=1 11")
	n.MustRollUpOld(t, model.RollupTask{Table: "m", Into: "t1", Window: 10, Span: model.AllTime()})
	n.MustRollUp(t, model.RollupTask{Table: "t1", Into: "t2", Window: 20, Span: model.AllTime()})
	if sum := n.Total(t, "t2", "f").Sum; !math.IsInf(sum, 1) {
		t.Errorf("the sum is %v", sum)
	}
}
