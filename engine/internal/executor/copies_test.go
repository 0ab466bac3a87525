package executor

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// piece describes a merged file of ten seconds of some turbines.
type piece struct {
	start, step int64
	turbines    int
	// value is that of every point, plus its sample's number.
	value   float64
	version uint64
}

const pieceFields, pieceSamples = 20, 100

// fullPiece is the so-manyth, with enough points to be kept as it is.
func fullPiece(number int64) piece {
	return piece{start: number * 10e9, step: 1e8, turbines: 560, value: 1.5, version: 1}
}

func (p piece) store(t *testing.T, n *fakeNode) model.File {
	v := new(points.Vectors)
	tag := v.AddTag("turbine")
	for row := range p.turbines * pieceSamples {
		tag.Add(string(rune('一' + row/pieceSamples)))
		v.Times, v.Versions = append(v.Times, p.start+int64(row%pieceSamples)*p.step), append(v.Versions, p.version)
	}
	schema, digits := parquetfile.RewriteSchema(), map[string]parquetfile.Digits{}
	for field := range pieceFields {
		c := v.AddColumn(string(rune('a'+field)), points.Float)
		for row := range v.Times {
			c.Add(uint32(row), math.Float64bits(p.value+float64(row%pieceSamples)))
		}
		digits[c.Field] = parquetfile.Digits{}.With(c.Bits)
	}
	schema.Add(v)
	w, err := parquetfile.NewDenseWriter("m", schema, digits)
	if err != nil {
		t.Fatal(err)
	}
	w.KeepNanoseconds(n.AtLevel)
	for from := 0; from < len(v.Times); from += 170 * pieceSamples { // No merge would cut it so.
		if err := w.Write(v.Slice(points.Run{From: uint32(from), To: uint32(min(from+170*pieceSamples, len(v.Times)))})); err != nil {
			t.Fatal(err)
		}
	}
	output, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return n.Stored("m", output)[0]
}

func groupsOf(t *testing.T, n *fakeNode, file model.File) []parquetfile.GroupSize {
	footer, err := reading.Open(t.Context(), n, &file)
	if err != nil {
		t.Fatal(err)
	}
	return footer.GroupSizes()
}

func TestAMergeCopiesThePiecesThatItNeedNotChange(t *testing.T) {
	t.Parallel()
	second := fullPiece(1)
	with := func(change func(*piece)) piece {
		changed := second
		change(&changed)
		return changed
	}
	for name, c := range map[string]struct {
		others []piece
		hides  model.Span
		copied []bool
	}{
		"alike":            {others: []piece{second}, copied: []bool{true, true}},
		"larger values":    {others: []piece{with(func(p *piece) { p.value = 1e6 + 0.5 })}, copied: []bool{true, true}},
		"more decimals":    {others: []piece{with(func(p *piece) { p.value = 1.25 })}, copied: []bool{false, true}},
		"nanoseconds":      {others: []piece{with(func(p *piece) { p.start++ })}, copied: []bool{true, true}},
		"a narrow piece":   {others: []piece{with(func(p *piece) { p.step = 1e7 })}, copied: []bool{true, false}},
		"a correction":     {others: []piece{second, with(func(p *piece) { p.turbines, p.version, p.value = 1, 2, 2.5 })}, copied: []bool{true, false, false}},
		"a pending delete": {others: []piece{second}, hides: model.Span{Min: 1, Max: 2e9}, copied: []bool{false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newFakeNode()
			n.AtLevel = 6
			inputs := []model.File{fullPiece(0).store(t, n)}
			for _, p := range c.others {
				inputs = append(inputs, p.store(t, n))
			}
			if c.hides != (model.Span{}) {
				inputs[0].PendingDeletes = []model.Delete{{Index: 9, Span: c.hides}}
			}
			n.MustMerge(t, model.Merge{Inputs: inputs}, "turbine")
			merged := groupsOf(t, n, n.Files[0])
			for i, input := range inputs {
				if copied := slices.Contains(merged, groupsOf(t, n, input)[0]); copied != c.copied[i] {
					t.Errorf("input %d is copied: %t", i, copied)
				}
			}
			if total := n.Total(t, "m", "a"); c.hides.Max == 0 && total.Count != 2*560*pieceSamples {
				t.Errorf("a query counts %d points", total.Count)
			}
		})
	}
}

func TestACheckTakesOnlyAnExactCopyOfAllThatIsThere(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	n.AtLevel = 6
	small := piece{step: 1e8, turbines: 3, value: 1.5, version: 1}
	like := func(change func(*piece)) model.File {
		changed := small
		change(&changed)
		return changed.store(t, n)
	}
	original, twin := small.store(t, n), small.store(t, n)
	correction := like(func(p *piece) { p.turbines, p.version = 1, 2 })
	deleted, expired, narrowed, misnamed := original, original, twin, twin
	deleted.PendingDeletes = []model.Delete{{Index: 9, Span: model.Span{Min: 5e8, Max: 5e8}}}
	expired.Expired = []model.Span{{Min: 0, Max: 0}}
	narrowed.Striping = model.Striping{Tag: "turbine", Stripes: model.StripeOf("一")}
	misnamed.Table = "other"

	files := func(all ...model.File) []model.File { return all }
	outlines := func(all []model.File) []outline {
		_, found, err := n.Executor.reserveComparison(t.Context(), n.Executor.newRewrite(n, all, model.Budget{}), all)
		if err != nil {
			t.Fatal(err)
		}
		return found
	}
	copied, _, err := copiedSlabs(t.Context(), n, outlines(files(original)), outlines(files(twin)))
	if err = cmp.Or(err, n.Executor.Compare(t.Context(), n, files(original), files(twin))); err != nil || len(copied) != 1 {
		t.Fatalf("%d copies are found: %v", len(copied), err)
	}
	for name, merge := range map[string][2][]model.File{
		"other values":           {files(original), files(like(func(p *piece) { p.value = 2.5 }))},
		"another version":        {files(original), files(like(func(p *piece) { p.version = 2 }))},
		"another scale":          {files(original), files(rescaled(t, n, twin))},
		"a copy twice":           {files(original), files(twin, small.store(t, n))},
		"more rows beside it":    {files(original), files(twin, correction)},
		"more rows later":        {files(original), files(twin, like(func(p *piece) { p.start = 20e9 }))},
		"a lost correction":      {files(original, correction), files(twin)},
		"a lost later file":      {files(original, like(func(p *piece) { p.start = 20e9 })), files(twin)},
		"deleted rows":           {files(deleted), files(twin)},
		"expired rows":           {files(expired), files(twin)},
		"too few stripes":        {files(original), files(narrowed)},
		"another table's footer": {files(original), files(misnamed)},
	} {
		if err := n.Executor.Compare(t.Context(), n, merge[0], merge[1]); err == nil {
			t.Errorf("%s: it passes", name)
		}
	}
}

// rescaled returns a file with the same row groups, whose footer moves the decimal point of their values.
func rescaled(t *testing.T, n *fakeNode, file model.File) model.File {
	footer, err := reading.Open(t.Context(), n, &file)
	if err != nil {
		t.Fatal(err)
	}
	schema := parquetfile.RewriteSchema()
	schema.Include(footer)
	digits, _ := footer.Decimals()
	honest, _ := parquetfile.NewDenseWriter("m", schema, digits)
	honest.KeepNanoseconds(n.AtLevel)
	source, err := footer.SourceFor(honest, []int{0})
	if err != nil {
		t.Fatal(err)
	}
	groups, err := source.Read(t.Context(), []int{0})
	if err != nil {
		t.Fatal(err)
	}
	digits["a"] = parquetfile.Digits{Whole: digits["a"].Whole, Scale: digits["a"].Scale + 1}
	forged, _ := parquetfile.NewDenseWriter("m", schema, digits)
	forged.Append(groups[0])
	output, err := forged.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return n.Stored("m", output)[0]
}
