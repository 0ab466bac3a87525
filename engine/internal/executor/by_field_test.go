package executor

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// mergedRollup has one file, with five row groups of 400 turbines' hour, as a cluster at a level merges it.
func mergedRollup(t *testing.T, level int) *fakeNode {
	n, random := newFakeNode(), rand.New(rand.NewPCG(1, 2))
	n.AtLevel = level
	var text []byte
	for i := range 400 * 90 {
		text = fmt.Appendf(text, "m,site=s%d,turbine=t%d ", i%400/100, i%400)
		for field := range 15 {
			text = fmt.Appendf(text, "f%d=%d.5,", field, random.IntN(1e6))
		}
		text = fmt.Appendf(text, "whole=%di %d\n", i, i/400*60e9)
	}
	n.MustLoad(t, string(text))
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: time.Minute, Span: model.AllTime()})
	n.MustRewrite(t, n.FilesOf("r", model.AllTime()))
	return n
}

func TestAFieldOfAMergedRollupTakesOneRequest(t *testing.T) {
	need.Long(t)
	t.Parallel()
	before, after := mergedRollup(t, parquetfile.ByFieldLevel-1), mergedRollup(t, parquetfile.ByFieldLevel)
	cold := func(n *fakeNode, request *api.QueryRequest) (rows []*api.Row, requests, bytes int64) {
		n.Queries, n.Requests, n.Fetched = query.New(n, n), 0, 0
		rows, err := n.Query(request)
		if err != nil {
			t.Fatal(err)
		}
		return rows, n.Requests, n.Fetched
	}
	size := int64(after.FilesOf("r", model.AllTime())[0].Bytes)
	for mostBytes, request := range map[int64]*api.QueryRequest{
		size / 10: {Table: "r", Field: "f3", GroupBy: []string{"site"}},
		size / 25: {Table: "r", Field: "f3", Tags: map[string]string{"turbine": "t7"}},
	} {
		want, requestsBefore, _ := cold(before, request)
		got, requests, bytes := cold(after, request)
		if !reflect.DeepEqual(got, want) || requests > 3 || bytes > mostBytes {
			t.Errorf("%v took %d requests (%d before) and %d of %d bytes, for\n%v\nwant %v", request, requests, requestsBefore, bytes, size, got, want)
		}
	}
	for n, want := range map[*fakeNode]bool{before: false, after: true} {
		listed := n.FilesOf("r", model.AllTime())
		if file, err := reading.Open(t.Context(), n, &listed[0]); err != nil || file.ByField() != want || file.Groups() < 4 {
			t.Fatalf("at level %d the file has the wrong layout: %v", n.AtLevel, err)
		}
	}
	after.MustRewrite(t, after.FilesOf("r", model.AllTime()))
	all := &api.QueryRequest{Table: "r", Field: "whole", GroupBy: []string{"turbine"}}
	want, _, _ := cold(before, all)
	if got, _, _ := cold(after, all); !reflect.DeepEqual(got, want) {
		t.Error("another merge has changed the rows")
	}
	after.Requests = 0
	whole := everyRowOf(after.FilesOf("r", model.AllTime()))
	err := after.Executor.summingReader(after, 64<<20).Each(t.Context(), whole, func(*reading.Group) error { return nil })
	if err != nil || after.Requests > 4 {
		t.Errorf("to read every column took %d requests: %v", after.Requests, err)
	}
}

func TestADayOfARollupLiesInFewFilesThatAreLaidOutByField(t *testing.T) {
	need.Long(t)
	offer := model.Offer{Now: time.Unix(3, 0).Add(700 * model.MergeMonth), StripeTag: "t"}
	h := history{picker: picker{Offer: offer, cutoff: math.MinInt64, byField: true}, shard: model.RollupShard}
	const minutes, minuteBytes = 24*60 - 1, 2_400_000
	for range minutes {
		start := h.Now.Truncate(time.Minute).UnixNano()
		h.Now, h.written = h.Now.Add(time.Minute), h.written+minuteBytes
		for h.add(model.Span{Min: start, Max: start}, minuteBytes, 100, 0); h.merge(); {
			continue
		}
	}
	ofOne := slices.DeleteFunc(slices.Clone(h.Files), func(f model.File) bool { return !f.Striping.Stripes.Overlaps(1) })
	if len(h.Files) > 220 || len(ofOne) > 25 || h.rewritten > 3*h.written {
		t.Errorf("it lies in %d files, and one series in %d, which took %.2f rewrites", len(h.Files), len(ofOne), float64(h.rewritten)/float64(h.written))
	}
}
