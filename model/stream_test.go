package model

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

func TestStripesAreFixedAndEven(t *testing.T) {
	var turbines [StripeCount]int
	for i := range 14_000 {
		turbines[bits.TrailingZeros64(StripeOf(fmt.Sprint("t", i)).Bits())]++
	}
	if least, most := slices.Min(turbines[:]), slices.Max(turbines[:]); least < 160 || most > 280 {
		t.Errorf("stripes hold %d to %d of 14,000 turbines", least, most)
	}
	for value, stripe := range map[string]int{"": 0, "t1": 36, "turbine-13999": 29} {
		if got := bits.TrailingZeros64(StripeOf(value).Bits()); got != stripe {
			t.Errorf("%q has moved from stripe %d to %d", value, stripe, got)
		}
	}
}

func TestARewriteMustAccountForItsRows(t *testing.T) {
	plain, hiding := []File{{Rows: 6}, {Rows: 4}}, []File{{Rows: 10, PendingDeletes: []Delete{{}}}}
	for name, c := range map[string]struct {
		inputs  []File
		account Rewritten
		written uint64
		ok      bool
	}{
		"all copied":             {plain, Rewritten{}, 10, true},
		"overwrites":             {plain, Rewritten{Merged: 3}, 7, true},
		"a row lost":             {plain, Rewritten{Merged: 3}, 6, false},
		"a row invented":         {plain, Rewritten{}, 11, false},
		"hidden by nothing":      {plain, Rewritten{Expired: 1}, 9, false},
		"hidden by a delete":     {hiding, Rewritten{Deleted: map[uint64]uint64{3: 4, 5: 6}}, 0, true},
		"uncounted":              {plain, Rewritten{Uncounted: true}, 7, true},
		"uncounted and all lost": {plain, Rewritten{Uncounted: true}, 0, false},
	} {
		var outputs []Output
		if c.written > 0 {
			outputs = []Output{{Rows: c.written}}
		}
		if err := c.account.Check(c.inputs, outputs); (err == nil) != c.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// released has only the methods that an Executor has always had.
type released struct {
	Executor
	output Output
}

func (r released) Rollup(context.Context, Objects, RollupTask) (Output, error) { return r.output, nil }

func TestAPlainExecutorStreamsWholeOutputs(t *testing.T) {
	var sink Outputs
	for _, output := range []Output{{}, {Body: []byte("rows"), Rows: 2}} {
		if err := StreamerOf(released{output: output}).StreamRollup(t.Context(), nil, RollupTask{}, &sink); err != nil {
			t.Fatal(err)
		}
	}
	if all := sink.All(); len(all) != 1 || string(all[0].Body) != "rows" || all[0].Rows != 2 {
		t.Errorf("the sink holds %v", all)
	}
	if StreamerOf(released{}).StreamRollup(t.Context(), nil, RollupTask{Stripes: 1}, &sink) == nil {
		t.Error("it took one stripe, and would have rolled up them all")
	}
}

func TestAnOutputKeepsNoneOfItsMakersMemory(t *testing.T) {
	var sink Outputs
	buffer := []byte("a")
	if err := put(&sink, Output{Body: buffer, Meta: buffer}); err != nil {
		t.Fatal(err)
	}
	if buffer[0] = 'b'; string(sink.All()[0].Body)+string(sink.All()[0].Meta) != "aa" {
		t.Errorf("it is now %+v", sink.All()[0])
	}
}
