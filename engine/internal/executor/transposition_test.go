package executor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// unrulyFleet draws the habits of some devices. Each is a chance in a hundred, and most are zero, so that both the regular rows
// and each departure from them are met.
type unrulyFleet struct {
	*rand.Rand
	devices, sensors, perPost, newFieldAt                                   int
	skips, gaps, otherKinds, ownTimes, lostTags, resends, corrections, late int
}

func drawFleet(seed uint64) unrulyFleet {
	f := unrulyFleet{Rand: rand.New(rand.NewPCG(seed, 0))}
	f.devices, f.sensors, f.perPost, f.newFieldAt = 1+f.IntN(9), 1+f.IntN(20), 1+f.IntN(3), f.IntN(60)
	for _, habit := range []*int{&f.skips, &f.gaps, &f.otherKinds, &f.ownTimes, &f.lostTags, &f.resends, &f.corrections, &f.late} {
		if f.IntN(4) == 0 {
			*habit = 1 + f.IntN(40)
		}
	}
	return f
}

func (f unrulyFleet) by(chance int) bool { return f.IntN(100) < chance }

func (f unrulyFleet) post(second int) string {
	var lines strings.Builder
	for i := range f.devices * f.sensors * f.perPost {
		device, sensor, sample := i%f.devices, i/f.devices%f.sensors, i/f.devices/f.sensors
		if f.by(f.skips) {
			continue
		}
		lines.WriteString("m")
		for _, tag := range []string{fmt.Sprint(",sensor=n", sensor), fmt.Sprint(",site=s", device/3), fmt.Sprint(",turbine=t", device)} {
			if !f.by(f.lostTags) {
				lines.WriteString(tag)
			}
		}
		fields := []string{fmt.Sprint("a=", f.IntN(100), ".5"), fmt.Sprint("b=", f.IntN(100), "i"), "c=true"}
		if f.by(f.otherKinds) {
			fields[0] = "a=7u"
		}
		if f.by(f.gaps) {
			fields = fields[f.IntN(3):][:1]
		}
		if second >= f.newFieldAt {
			fields = append(fields, "d=1")
		}
		time := second*1e9 + sample*1e8
		if f.by(f.ownTimes) {
			time += f.IntN(3)
		}
		fmt.Fprintln(&lines, "", strings.Join(fields, ","), time)
	}
	return lines.String()
}

func (f unrulyFleet) load(t *testing.T, n *fakeNode, from, to int) {
	for second := from; second < to; second++ {
		text := f.post(second)
		if f.by(f.late) {
			text += f.post(second + 2)
			n.MustLoad(t, f.post(second+1))
			second += 2
		}
		n.MustLoad(t, text)
		if f.by(f.resends) {
			n.MustLoad(t, text)
		}
		if f.by(f.corrections) {
			n.MustLoad(t, f.post(second))
		}
	}
}

// MustMerge has each merge compared with its inputs, which never transposes.
func TestATranspositionGivesWhatASortDoes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, n := drawFleet(seed), newFakeNode()
			n.AtLevel, n.Unversioned, n.Rules.StripeTag = 6, f.IntN(2) == 0, "turbine"
			n.Executor.pileBytes = 16 << 10 << f.IntN(8)
			for round := range 3 {
				f.load(t, n, 8*round, 8*round+8)
				inputs := n.FilesOf("m", model.AllTime())
				for i := range inputs {
					if f.IntN(8) == 0 {
						hides := turbine(1<<40, fmt.Sprint("t", f.IntN(f.devices)))
						hides.Span = model.Span{Min: f.Int64N(9e9), Max: 9e9 + f.Int64N(9e9)}
						inputs[i].PendingDeletes = []model.Delete{hides}
					}
				}
				if len(inputs) > 0 {
					n.MustMerge(t, model.Merge{Inputs: inputs, Files: 1 << f.IntN(3)}, "turbine")
				}
			}
		})
	}
}

// runsPerSeries returns into how many runs the files have cut each of so many series, on average.
func runsPerSeries(t *testing.T, n *fakeNode, series int) (runs int) {
	reader := reading.NewReader(n.Resources(), model.RollupWork, n, scanAheadBytes)
	err := reader.Each(t.Context(), everyRowOf(n.Files), func(g *reading.Group) error {
		err := g.AwaitTurn()
		runs += len(g.Runs)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return runs / series
}

func TestRowsThatOutgrowAPileStayTogetherBySeries(t *testing.T) {
	t.Parallel()
	for name, memory := range map[string]struct {
		budget     int64
		mostPieces int
	}{"with free memory": {0, 1}, "within a budget": {256 << 10, 4}} {
		f, n := unrulyFleet{Rand: rand.New(rand.NewPCG(1, 0)), devices: 50, sensors: 20, perPost: 1}, newFakeNode()
		n.AtLevel, n.Rules.StripeTag, n.Executor.pileBytes = 6, "turbine", 256<<10
		f.load(t, n, 0, 24)
		var sink model.Outputs
		inputs := slices.Clone(n.Files)
		task := model.RewriteTask{Inputs: inputs, StripeTag: "turbine", Budget: model.Budget{Memory: memory.budget}}
		if _, err := n.Executor.StreamRewrite(t.Context(), n, task, &sink); err != nil {
			t.Fatal(err)
		}
		n.Land("m", sink.All()[0], inputs)
		if err := n.Executor.Compare(t.Context(), n, inputs, n.Files); err != nil {
			t.Error(err)
		}
		if runs := runsPerSeries(t, n, 50*20); runs > memory.mostPieces || memory.budget > 0 && runs == 1 {
			t.Errorf("%s: each series lies in %d pieces", name, runs)
		}
	}
}
