package planner

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/model"
)

func between(from, to int64) []model.Span { return []model.Span{{Min: from, Max: to - 1}} }

func TestPlans(t *testing.T) {
	t.Parallel()
	// Raw rows have expired before 300, and windows of 10 before 200. A late point has yet to be rolled up at 420.
	tiers := []Tier{
		{Table: "raw", Grain: 1, Whole: between(300, 1000)},
		{Table: "fine", Grain: 10, Whole: append(between(200, 420), between(430, 650)...), Sole: between(200, 300)},
		{Table: "wide", Grain: 100, Whole: append(between(0, 400), between(500, 600)...), Sole: between(100, 200)},
	}
	for _, c := range []struct {
		from, to int64
		step     Step
		points   bool
		want     string
	}{
		{from: 305, to: 700, want: "raw 305-309, fine 310-419, raw 420-429, fine 430-499, wide 500-599, fine 600-649, raw 650-699"},
		{from: 500, to: 600, step: Step{Every: 50}, want: "fine 500-599"},
		{from: 500, to: 600, step: Step{Every: 100, Offset: 10}, want: "fine 500-599"},
		{from: 500, to: 600, step: Step{Every: 15}, want: "raw 500-599"},
		{from: 205, to: 315, want: "do not add up"},
		{from: 210, to: 315, want: "fine 210-309, raw 310-314"},
		{from: 150, to: 300, want: "do not add up"},
		{from: 100, to: 300, want: "wide 100-299"},
		{from: 0, to: 100, points: true, want: "raw 0-99"},
		{from: 300, to: 700, points: true, want: "raw 300-699"},
		{from: 299, to: 700, points: true, want: `rollup "fine", in windows of 10ns: use count`},
		{from: 200, to: 700, step: Step{Every: 15}, want: "a multiple of 10ns"},
		{from: 100, to: 700, step: Step{Every: 50}, want: "a multiple of 100ns"},
		{from: 100, to: 700, step: Step{Every: 15}, want: "a multiple of 100ns"},
	} {
		legs, err := Plan(Query{Span: between(c.from, c.to)[0], Step: c.step, Points: c.points}, tiers)
		var parts []string
		for _, leg := range legs {
			parts = append(parts, fmt.Sprintf("%s %d-%d", leg.Table, leg.Span.Min, leg.Span.Max))
		}
		if got := strings.Join(parts, ", "); got != c.want && (model.ReasonOf(err) != Expired || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%+v: got %s, %v", c, got, err)
		}
	}
}

func TestPointsThatWereLoadedAgainAreNotHiddenByAnOldRollup(t *testing.T) {
	t.Parallel()
	tiers := []Tier{{Table: "raw", Grain: 1, Sole: between(10, 20)}, {Table: "old", Grain: 10, Whole: between(0, 10), Sole: between(0, 20)}}
	if legs, err := Plan(Query{Span: between(0, 30)[0]}, tiers); model.ReasonOf(err) != model.Precondition {
		t.Errorf("with new points that the rollup lacks: %v, %v", legs, err)
	}
	tiers[1].Whole = between(0, 20)
	if _, err := Plan(Query{Span: between(0, 30)[0]}, tiers); err != nil {
		t.Errorf("with a whole rollup: %v", err)
	}
}

func TestAnEndIsNotWidenedPastAFinerRollupThatLacksALastValue(t *testing.T) {
	t.Parallel()
	all := between(0, 100)
	tiers := []Tier{{Table: "raw", Grain: 1}, {Table: "fine", Grain: 10, Whole: all, Sole: all, Lacking: between(40, 50)}, {Table: "wide", Grain: 100, Whole: all}}
	if legs, err := Plan(Query{Span: between(0, 50)[0]}, tiers); model.ReasonOf(err) != Expired {
		t.Errorf("got %v, %v", legs, err)
	}
}

func TestAPlanCoversEachInstantOnceWithWindowsThatFit(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		span := rapid.Custom(func(t *rapid.T) model.Span {
			from := rapid.Int64Range(-60, 60).Draw(t, "from")
			return model.Span{Min: from, Max: from + rapid.Int64Range(0, 120).Draw(t, "length")}
		})
		var tiers []Tier
		for i, grain := range append([]time.Duration{1}, rapid.SliceOfN(rapid.SampledFrom([]time.Duration{2, 3, 4, 12}), 0, 3).Draw(t, "grains")...) {
			windows := func(name string) spanSet { return spanSet(rapid.SliceOfN(span, 0, 2).Draw(t, name)).widened(grain) }
			if tiers = append(tiers, Tier{Table: fmt.Sprint(i), Grain: grain, Whole: windows("whole")}); i > 0 {
				tiers[i].Sole, tiers[i].Lacking = windows("sole"), windows("endless")
			}
		}
		q := Query{Span: span.Draw(t, "span"), Step: rapid.SampledFrom([]Step{{}, {Every: 12}, {Every: 6}, {Every: 12, Offset: 4}}).Draw(t, "step")}
		legs, err := Plan(q, tiers)
		lost := false
		for at := q.Span.Min; at <= q.Span.Max; at++ {
			holds := func(s spanSet) bool { return len(s.intersect(between(at, at+1))) > 0 }
			sole, counted := false, 0
			for _, tier := range tiers {
				sole = sole || holds(tier.Sole) && !holds(tiers[0].Whole)
			}
			lost = lost || sole
			for _, leg := range legs {
				if !leg.Span.Holds(at) {
					continue
				}
				counted++
				tier, window := tiers[leg.Table[0]-'0'], spanSet(between(at, at+1)).widened(leg.Grain)[0]
				if !q.Span.Covers(window) || !leg.Span.Covers(window) || !q.Step.Of(at).Covers(window) || holds(tier.Lacking) ||
					leg.Grain == 1 && sole || leg.Grain > 1 && !holds(tier.Whole) && !holds(tier.Sole) {
					t.Fatalf("%v cannot answer for %d", leg, at)
				}
			}
			if err == nil && counted != 1 {
				t.Fatalf("%d is in %d of %v", at, counted, legs)
			}
		}
		if tiled := canTile(q, tiers); tiled != (err == nil) {
			t.Fatalf("that some windows add up to the range is %v: %v", tiled, err)
		}
		if err != nil && !lost {
			t.Fatalf("the raw table has every point: %v", err)
		}
	})
}

// canTile tries every sequence of usable windows.
func canTile(q Query, tiers []Tier) bool {
	usable, reached := q.usable(tiers), map[int64]bool{q.Span.Min: true}
	for at := q.Span.Min; at <= q.Span.Max; at++ {
		for i, tier := range tiers {
			if reached[at] && at%int64(tier.Grain) == 0 && usable[i].holds(at) {
				reached[at+int64(tier.Grain)] = true
			}
		}
	}
	return reached[q.Span.Max+1]
}

func TestStepsFollowLocalTime(t *testing.T) {
	t.Parallel()
	zone := func(name string) *time.Location {
		location, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		return location
	}
	days := Step{Every: 24 * time.Hour, Location: zone("Europe/Berlin")}
	for _, day := range []time.Time{time.Date(2026, 3, 29, 0, 0, 0, 0, days.Location), time.Date(2026, 10, 25, 0, 0, 0, 0, days.Location)} {
		want := between(day.UnixNano(), day.AddDate(0, 0, 1).UnixNano())[0]
		if early, late := days.Of(want.Min), days.Of(want.Max); early != want || late != want {
			t.Errorf("the day of %v is %v or %v, not %v", day, early, late, want)
		}
	}
	since1970 := model.Span{Max: model.AllTime().Max}
	if got := days.fitting(time.Hour, since1970); len(got) != 1 || got[0] != since1970 {
		t.Errorf("hours fit Berlin's days in %v", got)
	}
	days.Location = zone("Asia/Kolkata")
	if got := days.fitting(time.Hour, since1970); len(got) != 0 {
		t.Errorf("hours fit India's days in %v", got)
	}
}

func TestStepsDivideTimeAcrossEveryChangeOfTheClocks(t *testing.T) {
	t.Parallel()
	const grain = 15 * time.Minute
	year := model.Span{Min: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(), Max: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()}
	for _, name := range []string{"America/New_York", "Europe/Berlin", "Europe/Helsinki", "America/Santiago", "Australia/Lord_Howe"} {
		location, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, quarters := range []time.Duration{1, 3, 4, 6, 8, 10, 12, 96, 7 * 96} {
			for _, offset := range []time.Duration{0, time.Hour} {
				steps := Step{Every: quarters * grain, Offset: offset, Location: location}
				previous := steps.Of(year.Min)
				for at := year.Min; at < year.Max; at += int64(grain) {
					step := steps.Of(at)
					if !step.Covers(between(at, at+int64(grain))[0]) || step != previous && step.Min != previous.Max+1 {
						t.Fatalf("%v: the step of %v is %v, after %v", steps, time.Unix(0, at).In(location), step, previous)
					}
					previous = step
				}
			}
		}
	}
}
