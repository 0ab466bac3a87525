package executor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// leastRoom is what a node of budget.LeastMemory has for work.
const leastRoom = 114 << 20

// loadReadings writes one line of random fields for each of some meters.
func loadReadings(t *testing.T, n *fakeNode, first, meters, fields int) {
	var lines strings.Builder
	for meter := first; meter < first+meters; meter++ {
		fmt.Fprintf(&lines, "m,meter=m%d kw=1", meter)
		for field := range fields {
			fmt.Fprintf(&lines, ",f%d=%v", field, rand.Float64())
		}
		lines.WriteString(" 1\n")
	}
	n.MustLoad(t, lines.String())
}

func TestARollupInPassesHoldsLittleOfItsOutput(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const meters = 80_000
	n := newFakeNode()
	loadReadings(t, n, 0, meters, 10)
	for into, tag := range map[string]string{"plain": "", "striped": "meter"} {
		task := enginetest.Hourly("m", into, 16<<20)
		task.Inputs, task.StripeTag, task.Budget.Files = n.FilesOf("m", model.AllTime()), tag, 16
		var readsBefore []int64 // the end of each output
		sink := unfinishedOutputs{finished: func() { readsBefore = append(readsBefore, n.Requests) }}
		if err := n.Executor.StreamRollup(t.Context(), n, task, &sink); err != nil {
			t.Fatal(err)
		}
		if len(sink.All()) < 2 || sink.most > 1 {
			t.Errorf("%d of the %d outputs of %s were open at once", sink.most, len(sink.All()), into)
		}
		if readsBefore[0] == n.Requests {
			t.Errorf("every output of %s was held until the last pass", into)
		}
		for _, output := range sink.All() {
			n.Land(into, output, nil)
			if tag != "" {
				n.Files[len(n.Files)-1].Striping = model.Striping{Tag: tag, Stripes: output.Stripes}
			}
		}
		made := n.FilesOf(into, model.AllTime())
		if err := n.Executor.Compare(t.Context(), n, made, made); err != nil && strings.Contains(err.Error(), "stripes") {
			t.Error(err)
		}
		if got := n.Total(t, into, "kw"); got.Count != meters {
			t.Errorf("%s counts %d points", into, got.Count)
		}
	}
}

// unfinishedOutputs counts those that are open at once.
type unfinishedOutputs struct {
	model.Outputs
	open, most int
	// These, if set, are called for each.
	created, finished func()
}

type countedOutput struct {
	model.OutputWriter
	of *unfinishedOutputs
}

func (s *unfinishedOutputs) Create() (model.OutputWriter, error) {
	if s.created != nil {
		s.created()
	}
	s.open++
	s.most = max(s.most, s.open)
	out, err := s.Outputs.Create()
	return countedOutput{out, s}, err
}

func (o countedOutput) Finish(output model.Output) error {
	if o.of.finished != nil {
		o.of.finished()
	}
	o.of.open--
	return o.OutputWriter.Finish(output)
}

func TestTheLastOutputOfARollupGrowsOnlyWithinTheBudget(t *testing.T) {
	need.Long(t)
	t.Parallel()
	n := newFakeNode()
	loadReadings(t, n, 0, 80_000, 10)
	task := enginetest.Hourly("m", "hourly", 16<<20)
	task.Span = model.Span{Max: int64(task.Window) - 1}
	task.Inputs, task.Budget.Splittable = n.FilesOf("m", model.AllTime()), true
	sink := unfinishedOutputs{created: func() { n.LeaveRoom(model.RollupMemory, 0) }}
	if err := n.Executor.StreamRollup(t.Context(), n, task, &sink); !errors.Is(err, model.ErrTooLarge) || sink.most != 1 {
		t.Errorf("with no memory left, %d outputs were begun: %v", sink.most, err)
	}
}

func TestARollupInPassesHasTheColumnsOfFilesThatItsFirstPassDidNotReach(t *testing.T) {
	t.Parallel()
	const files, series = 300, 100
	n := newFakeNode()
	n.Executor.stripedBytes = 1
	load := func(site, lines string) {
		n.MustLoad(t, lines)
		n.Files[len(n.Files)-1].Striping = model.Striping{Tag: "site", Stripes: model.StripeOf(site)}
	}
	load("north", "m,site=north kw=1 0")
	for file := range files {
		var lines strings.Builder
		for s := range series {
			fmt.Fprintf(&lines, "m,meter=m%d-%d kw=1 %d\n", file, s, file)
		}
		load("", lines.String())
	}
	load("", "m,meter=new volts=1 1000")
	n.LeaveRoom(model.FooterMemory, 1<<20)
	task := enginetest.Hourly("m", "hourly", 512<<10)
	task.StripeTag = "site"
	n.MustRollUp(t, task)
	if kw, volts := n.Total(t, "hourly", "kw"), n.Total(t, "hourly", "volts"); kw.Count != files*series+1 || volts.Count != 1 {
		t.Errorf("the rollup has %v and %v", kw, volts)
	}
}

func TestTheLeastWriterChecksAndCopiesAWideMerge(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const writes, meters = 12, 1000
	n := newFakeNode()
	for write := range writes {
		loadReadings(t, n, write*meters, meters, 200)
	}
	inputs := n.FilesOf("m", model.AllTime())
	merged, err := n.Executor.Rewrite(t.Context(), n, inputs)
	if err != nil {
		t.Fatal(err)
	}
	n.Land("m", merged, nil)
	outputs := n.Files[len(n.Files)-1:]
	withHeap(n, leastRoom)
	if err := n.Executor.Compare(t.Context(), n, inputs, outputs); err != nil {
		t.Errorf("the check fails: %v", err)
	}
	if copied, err := n.Executor.Rewrite(t.Context(), n, outputs); err != nil || copied.Rows != writes*meters {
		t.Errorf("the copy has %d rows: %v", copied.Rows, err)
	}
}

// It runs alone, so that the process's processor time is its own.
func TestTheLeastNodeRollsUpAWriteOfSparseTags(t *testing.T) {
	need.Long(t)
	synctest.Test(t, rollUpAWriteOfSparseTags) // A busy machine would otherwise use up the write's 15 s.
}

func rollUpAWriteOfSparseTags(t *testing.T) {
	const points = 120_000
	n := newFakeNode()
	var lines strings.Builder
	for i := range points {
		fmt.Fprintf(&lines, "m,label%d=v%d kw=1 %d\n", i%900, i, i)
	}
	before := machine.CPUTime()
	n.MustLoad(t, lines.String())
	took := machine.CPUTime() - before
	if t.Logf("the write took %v of a core", took); took > 15*time.Second {
		t.Error("that is longer than a write may take")
	}
	withHeap(n, leastRoom)
	n.MustRollUp(t, enginetest.Hourly("m", "hourly", 0))
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	if raw, rolled := n.Total(t, "m", "kw"), n.Total(t, "hourly", "kw"); raw.Count != points || rolled.Count != points {
		t.Errorf("the table has %v, and its rollup %v", raw, rolled)
	}
}

func TestASeriesWithMuchTextAtOneInstantIsMerged(t *testing.T) {
	need.Long(t)
	t.Parallel()
	n, text := newFakeNode(), strings.Repeat("x", 60_000)
	for field := range 600 {
		n.MustLoad(t, fmt.Sprintf("m note%d=%q 5", field, text))
	}
	withHeap(n, leastRoom)
	_, err := n.Executor.Rewrite(t.Context(), n, n.Files)
	if err != nil && !strings.Contains(err.Error(), "one series has over") {
		t.Fatal(err)
	}
	known.Bug(t, err, "one series has over")
}

func TestTheLeastNodeRollsUpItsOwnRollupOfLongNames(t *testing.T) {
	need.Long(t)
	t.Parallel()
	n, name := newFakeNode(), strings.Repeat("x", 60_000)
	for field := range 100 {
		n.MustLoad(t, fmt.Sprintf("m %s%d=1 5", name, field))
	}
	withHeap(n, leastRoom)
	n.MustRollUp(t, enginetest.Hourly("m", "first", 0))
	n.MustRollUp(t, enginetest.Hourly("first", "second", 0))
	if len(n.FilesOf("second", model.AllTime())) == 0 {
		t.Error("the second rollup has no file")
	}
}

func TestTheLeastWriterChecksAndCopiesWhatALargeNodeMadeOfLongTexts(t *testing.T) {
	need.Long(t)
	t.Parallel()
	n := newFakeNode()
	for write := range 12 {
		var lines strings.Builder
		for i := range 1000 {
			fmt.Fprintf(&lines, "m,turbine=t%d text=%q %d\n", i%50, strings.Repeat(fmt.Sprintf("%04d", i), 1000), write*1000+i)
		}
		n.MustWrite(t, lines.String())
	}
	inputs := n.FilesOf("m", model.AllTime())
	output, err := n.Executor.Rewrite(t.Context(), n, inputs)
	if err != nil {
		t.Fatal(err)
	}
	n.Land("m", output, nil)
	merged := n.Files[len(n.Files)-1:]
	withHeap(n, leastRoom)
	if err := n.Executor.Compare(t.Context(), n, inputs, merged); err != nil {
		t.Errorf("the check: %v", err)
	}
	if _, err := n.Executor.Rewrite(t.Context(), n, merged); err != nil {
		t.Errorf("the copy: %v", err)
	}
}
