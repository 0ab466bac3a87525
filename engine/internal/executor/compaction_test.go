package executor

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestPickMerge(t *testing.T) {
	const second = time.Second
	hour := time.Date(2027, 1, 1, 5, 0, 0, 0, time.UTC)
	// file holds points of one instant of the hour, and was written at another.
	file := func(points, written time.Duration, bytes uint64) model.File {
		at := hour.Add(points).UnixNano()
		return model.File{ID: ulid.MustNewDefault(hour.Add(written)), Span: model.Span{Min: at, Max: at}, Bytes: bytes}
	}
	live := func(at time.Duration) model.File { return file(at, at, 1000) }
	rollup := live(second)
	rollup.Shard = model.RollupShard
	for name, c := range map[string]struct {
		now, keep time.Duration
		files     []model.File
		want      int
	}{
		"slot still filling":       {9 * second, 0, []model.File{live(second), live(2 * second)}, 0},
		"slot ended and quiet":     {12 * second, 0, []model.File{live(second), live(9 * second), live(11 * second)}, 2},
		"slot ended, not quiet":    {12 * second, 0, []model.File{live(second), file(2*second, 11*second, 1000)}, 0},
		"one from a fast clock":    {12 * second, 0, []model.File{live(second), file(2*second, time.Hour, 1000)}, 2},
		"several, quiet":           {5 * second, 0, slices.Repeat([]model.File{live(second)}, severalFiles), severalFiles},
		"crowded, never quiet":     {second, 0, slices.Repeat([]model.File{live(second)}, 2*mergeFiles), mergeFiles},
		"wider slot ended":         {time.Minute, 0, []model.File{live(second), live(31 * second)}, 2},
		"wider than retention":     {time.Minute, 90 * second, []model.File{live(second), live(31 * second)}, 0},
		"only as much as fits":     {time.Hour, 0, slices.Repeat([]model.File{file(0, 0, mergeBytes/5)}, 7), 5},
		"of full size":             {time.Hour, 0, slices.Repeat([]model.File{file(0, 0, mergeBytes/4)}, 2), 0},
		"one dwarfs the late ones": {time.Hour, 0, []model.File{file(0, 0, 9<<20), live(second), live(second)}, 2},
		"rollups open to revision": {time.Minute, 0, []model.File{rollup, rollup}, 0},
		"rollups settled":          {time.Hour, 0, []model.File{rollup, rollup}, 2},
	} {
		now, cutoff := hour.Add(c.now), int64(math.MinInt64)
		if c.keep > 0 {
			cutoff = now.Add(-c.keep).UnixNano()
		}
		if got := len(picker{Offer: model.Offer{Now: now, Files: c.files}, cutoff: cutoff}.pick().Inputs); got != c.want {
			t.Errorf("%s: picked %d files, want %d", name, got, c.want)
		}
	}
}

func TestABusyTableIsMergedAtOnceUntilItHasAStripeTag(t *testing.T) {
	now := time.Date(2027, 1, 1, 5, 0, 1, 0, time.UTC)
	flush := model.File{ID: ulid.MustNewDefault(now), Span: model.Span{Min: now.UnixNano(), Max: now.UnixNano()}, Bytes: busyBytes / severalFiles}
	for name, c := range map[string]struct {
		tag         string
		files, want int
	}{"busy": {"", severalFiles, severalFiles}, "not yet busy": {"", severalFiles - 1, 0}, "with a tag": {"t", severalFiles, 0}} {
		offer := model.Offer{Now: now, Files: slices.Repeat([]model.File{flush}, c.files), StripeTag: c.tag}
		merge := picker{Offer: offer, cutoff: math.MinInt64}.pick()
		if len(merge.Inputs) != c.want || c.want > 0 && merge.Files < 2 {
			t.Errorf("%s: picked %d files for %d outputs, want %d for several", name, len(merge.Inputs), merge.Files, c.want)
		}
	}
}

const plainRowBytes = 6

// history is a table of files that have only sizes, whose series are spread evenly over the stripes.
type history struct {
	picker
	shard                    string
	written, rewritten, made uint64
}

// add takes the bytes that the points would have in plain files, and the share of those that this file has.
func (h *history) add(span model.Span, bytes, percent uint64, stripes model.Stripes) {
	file := model.File{ID: model.NewIDAt(h.Now), Shard: h.shard, Span: span, Bytes: bytes * percent / 100, Rows: bytes / plainRowBytes, Striping: model.Striping{Tag: "t", Stripes: stripes}}
	at, _ := slices.BinarySearchFunc(h.Files, span.Min, func(f model.File, time int64) int { return cmp.Compare(f.Span.Min, time) })
	h.Files = slices.Insert(h.Files, at, file)
}

// run flushes a file of so many bytes at each step, and merges what it can at least every five seconds.
func (h *history) run(length, step time.Duration, bytes uint64) {
	for end := h.Now.Add(length); h.Now.Before(end); h.Now = h.Now.Add(step) {
		if h.written += bytes; bytes > 0 {
			h.add(model.Span{Min: h.Now.Add(-time.Second).UnixNano(), Max: h.Now.UnixNano()}, bytes, flushPercent, 0)
		}
		for more := h.Now.UnixNano()%int64(5*time.Second) == 0; more; {
			more = h.merge()
		}
	}
}

func (h *history) merge() bool {
	merge := h.pick()
	if len(merge.Inputs) == 0 {
		return false
	}
	var bytes uint64
	span, gone, stripes := merge.Inputs[0].Span, map[model.ID]bool{}, uint64(0)
	for _, f := range merge.Inputs {
		span, gone[f.ID], stripes = model.Span{Min: min(span.Min, f.Span.Min), Max: max(span.Max, f.Span.Max)}, true, stripes|f.Striping.Stripes.Bits()
		bytes += f.Rows * plainRowBytes
	}
	h.Files = slices.DeleteFunc(h.Files, func(f model.File) bool { return gone[f.ID] })
	b, files := blockOf(model.Stripes(stripes)), max(merge.Files, 1)
	percent := uint64(100 / denseGain)
	if h.shard == model.RollupShard { // Its files are not dense.
		percent = 100
	}
	for i := range files {
		h.add(span, bytes/uint64(files), percent, model.Stripes(uint64(math.MaxUint64)>>(64-b.count/files)<<(b.first+i*b.count/files)))
	}
	h.rewritten, h.made = h.rewritten+bytes, h.made+uint64(files)
	return true
}

func TestATableSettlesIntoAsManyStripesAsItFills(t *testing.T) {
	need.Long(t)
	for name, c := range map[string]struct {
		length, step time.Duration
		bytes        uint64
		// The most files that are left, stripes in one of them, and times that a point is rewritten.
		files, stripes int
		rewrites       float64
	}{
		"the customer's": {10 * time.Minute, 50 * time.Millisecond, 530_000, 64, 1, 2},
		"a hundredth":    {time.Hour, time.Second, 100_000, 64, 1, 4},
		"small":          {time.Hour, 5 * time.Second, 4000, 2, 32, 4},
		"a meter":        {32 * 24 * time.Hour, time.Hour, 600, 1, 64, 3},
	} {
		h := history{picker: picker{Offer: model.Offer{Now: time.Unix(0, 0).Add(700*model.MergeMonth + time.Second*5), StripeTag: "t"}, cutoff: math.MinInt64}}
		h.run(c.length-5*time.Second, c.step, c.bytes)
		h.run(5*time.Minute, 5*time.Second, 0)
		widest := 0
		for _, file := range h.Files {
			widest = max(widest, blockOf(file.Striping.Stripes).count)
		}
		rewrites := float64(h.rewritten) / float64(h.written)
		if t.Logf("%s: %d files of up to %d stripes, after %d outputs and %.2f rewrites", name, len(h.Files), widest, h.made, rewrites); len(h.Files) > c.files || widest > c.stripes || rewrites > c.rewrites {
			t.Error(name)
		}
	}
}

func TestOneSeriesOfARollupLiesInFewFiles(t *testing.T) {
	need.Long(t)
	h := history{picker: picker{Offer: model.Offer{Now: time.Unix(3, 0).Add(700 * model.MergeMonth), StripeTag: "t"}, cutoff: math.MinInt64}, shard: model.RollupShard}
	const minutes, minuteBytes = 5 * 60, 2_200_000
	var sum, most int
	for range minutes {
		start := h.Now.Truncate(time.Minute).UnixNano()
		h.Now, h.written = h.Now.Add(time.Minute), h.written+minuteBytes
		for h.add(model.Span{Min: start, Max: start}, minuteBytes, 100, 0); h.merge(); {
			continue
		}
		files := len(slices.DeleteFunc(slices.Clone(h.Files), func(f model.File) bool { return !f.Striping.Stripes.Overlaps(1) }))
		sum, most = sum+files, max(most, files)
	}
	if sum > 12*minutes || most > 20 || h.rewritten > 3*h.written {
		t.Errorf("it lay in %d files on average and %d at most, which took %.2f rewrites", sum/minutes, most, float64(h.rewritten)/float64(h.written))
	}
}

func TestErasingOneTurbineRewritesItsStripeAlone(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	for at := range 3 {
		var text []byte
		for i := range 14_000 {
			text = fmt.Appendf(text, "m,site=s%d,turbine=t%d kw=1 %d\n", i/100, i, at)
		}
		n.MustWrite(t, string(text))
	}
	if tag := n.MustMerge(t, model.Merge{Inputs: n.FilesOf("m", model.AllTime()), Files: model.StripeCount}, ""); tag != "turbine" {
		t.Fatalf("it was striped by %q", tag)
	}
	for i := range 14_000 {
		var rows uint64
		for _, file := range n.Files {
			if file.Striping.Admits(map[string]string{"turbine": fmt.Sprint("t", i)}) {
				rows += file.Rows
			}
		}
		if rows == 0 || rows > 3*14_000/30 {
			t.Fatalf("turbine %d is among %d rows", i, rows)
		}
	}
}

func TestAnObjectIsDescribedAsWhatItIs(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=1 1\nm f=2 2")
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "sums", Span: model.Span{Max: 9}, Window: 10})
	for _, file := range n.Files {
		found, err := n.Executor.DescribeObject(t.Context(), n, file.Key, int64(file.Bytes))
		if err != nil || !reflect.DeepEqual(found, model.Description{Span: file.Span, Rows: file.Rows, Meta: file.Meta}) {
			t.Errorf("a sound file of %s: %+v and %v", file.Table, found, err)
		}
		if _, err := n.Executor.DescribeObject(t.Context(), n, file.Key, int64(file.Bytes-1)); model.ReasonOf(err) != model.Invalid {
			t.Errorf("a file of %s with the wrong size: %v", file.Table, err)
		}
	}
}

func TestAnObjectThatIsNotTheEnginesIsRefused(t *testing.T) {
	n := newFakeNode()
	n.Land("foreign", model.Output{Body: []byte("not Parquet at all, but long enough")}, nil)
	if _, err := n.Executor.DescribeObject(t.Context(), n, n.Files[0].Key, int64(n.Files[0].Bytes)); model.ReasonOf(err) != model.Invalid {
		t.Error(err)
	}
	if _, err := n.Executor.DescribeObject(t.Context(), n, "absent", 100); !errors.Is(err, model.ErrNoObject) {
		t.Error(err)
	}
}
