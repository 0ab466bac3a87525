package plan

import (
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestAWindowIsSplitByStripesOnlyIfThatSavesReading(t *testing.T) {
	for name, test := range map[string]struct {
		// The window has a file of so many bytes for each stripe, and one for all of them.
		eachStripe, allStripes uint64
		most, want             int
	}{
		"small":                      {eachStripe: 1 << 10, most: 64, want: 64},
		"large and sharded":          {eachStripe: jobBytes / 8, most: 64, want: 8},
		"huge and sharded":           {eachStripe: 2 * jobBytes, most: 64, want: 1},
		"large and as flushed":       {allStripes: 100 * jobBytes, most: 64, want: 64},
		"large and mostly sharded":   {eachStripe: jobBytes / 8, allStripes: jobBytes / 8, most: 64, want: 8},
		"large and partly sharded":   {eachStripe: jobBytes / 8, allStripes: jobBytes, most: 64, want: 32},
		"small, but found too large": {allStripes: 1 << 10, most: 4, want: 4},
	} {
		var in inputs
		in.add(model.Striping{}, test.allStripes)
		for stripe := range model.StripeCount {
			in.add(model.Striping{Tag: "turbine", Stripes: 1 << stripe}, test.eachStripe)
		}
		if got := stripesIn(in.narrow(model.Striping{Tag: "turbine"}, test.most)); got != test.want {
			t.Errorf("%s: a job takes %d stripes, want %d", name, got, test.want)
		}
	}
}

func TestNoOutputOutgrowsTheMemoryOfASmallWriter(t *testing.T) {
	const small, large Pool = 48 << 20, 1 << 30
	merged := model.File{Key: "data/wind/" + model.NewID().String(), Bytes: 107 << 20}
	var job Job
	job.addRewrite(merged, small.outputsFor(&merged), small)
	if each := merged.Bytes / uint64(len(job.Outputs)); each > uint64(small)/2 || large.outputsFor(&merged) != 1 {
		t.Errorf("a small writer copies into outputs of %d MiB, and a large one into %d outputs", each>>20, large.outputsFor(&merged))
	}
	// Lone points of 36 MiB have made summaries of 400.
	for _, pool := range []Pool{small, large} {
		if each := 10 * 400 << 20 / pool.outputsInPasses(10*36<<20); each > int(pool)/8 {
			t.Errorf("with %d MiB, a window has outputs of %d MiB", pool>>20, each>>20)
		}
	}
}
