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
