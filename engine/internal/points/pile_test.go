package points

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"
	"unsafe"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/model"
)

// With many tags, the keys overflow into several rounds, or the pile turns to whole series.
func TestASortedPileHoldsTheLastValueOfEachPointInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names, filled := rapid.SampledFrom([]int{1, 3, 24, 60}).Draw(t, "tags"), rapid.SampledFrom([]int{1, 40}).Draw(t, "one tag in")
		var fleet []string
		for range rapid.IntRange(1, 30).Draw(t, "series") {
			var tags string
			for name := range names {
				if value := rapid.IntRange(0, 5*filled).Draw(t, "value") - 5*(filled-1); value > 0 {
					tags += fmt.Sprintf(",t%02d=%d", name, value)
				}
			}
			fleet = append(fleet, tags)
		}
		want := map[string]uint64{}
		var piles []*Pile
		for range rapid.IntRange(1, 3).Draw(t, "requests") {
			var text string
			for range rapid.IntRange(1, 150).Draw(t, "lines") {
				tags, field, at := rapid.SampledFrom(fleet).Draw(t, "series"), rapid.SampledFrom([]string{"f", "g"}).Draw(t, "field"), rapid.IntRange(0, 40).Draw(t, "time")
				want[fmt.Sprint(tags, " ", field, at)] = uint64(len(text))
				text += fmt.Sprintf("m%s %s=%d%s %d\n", tags, field, len(text), rapid.SampledFrom([]string{"i", "u"}).Draw(t, "kind"), at)
			}
			parser := Parser{Precision: time.Nanosecond, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
			piles = append(piles, parser.Parse([]byte(text)).Tables["m"])
		}
		sorted, got := Join(piles).Sort(Order{Within: model.AllTime(), Cuts: []int64{5}, StripeTag: "t00"}), map[string]uint64{}
		for _, part := range sorted.Parts {
			v, left := sorted.Slice(part.Run), map[string]bool{}
			series := func(row uint32) (tags string) {
				for name, value := range Series(v.AppendSeries(nil, row)).Tags() {
					tags += strings.Join([]string{",", name, "=", value}, "")
				}
				return tags
			}
			for row := range part.To - part.From {
				if row > 0 && series(row) != series(row-1) {
					left[series(row-1)] = true
				} else if row > 0 && v.Times[row] <= v.Times[row-1] {
					t.Fatal("a series is out of order")
				}
				if left[series(row)] || model.StripeOf(v.TagOf(row, "t00")) != part.Stripes || (v.Times[row] >= 5) != (part.Piece == 1) {
					t.Fatal("a row is out of place")
				}
			}
			for _, c := range v.Columns {
				for i, bits := range c.Bits {
					point := fmt.Sprint(series(c.Row(i)), " ", c.Field, v.Times[c.Row(i)])
					if _, twice := got[point]; twice {
						t.Fatal(point, "is there twice")
					}
					got[point] = bits
				}
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("got %v\nwant %v", got, want)
		}
	})
}

func TestAPileDoesNotKeepThePageOfTheRowsThatItLeavesOut(t *testing.T) {
	page, rows := "firstsecond", &Vectors{Times: []int64{1, 2}}
	texts := rows.AddColumn("note", Text)
	texts.AddText(0, page[:5])
	texts.AddText(1, page[5:])
	var p Pile
	p.Add(rows, []Run{{0, 1}}, 0)
	if kept := p.Columns[0].Texts[0]; kept != "first" || unsafe.StringData(kept) == unsafe.StringData(page) {
		t.Errorf("it holds %q, in the page itself", kept)
	}
}
