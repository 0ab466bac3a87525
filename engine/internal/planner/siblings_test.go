package planner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

func TestARollupWhoseWindowsCutAnothersCausesNoRefusal(t *testing.T) {
	hour := []model.Span{{Max: int64(time.Hour) - 1}}
	tiers := []Tier{
		{Table: "raw", Grain: 1},
		{Table: "2m", Grain: 2 * time.Minute, Whole: hour, Sole: hour},
		{Table: "5m", Grain: 5 * time.Minute, Whole: hour, Sole: hour},
	}
	span := model.Span{Min: int64(2 * time.Minute), Max: int64(14*time.Minute) - 1}
	if legs, err := Plan(Query{Span: span}, tiers); err != nil || !slices.Equal(legs, []Leg{{"2m", 2 * time.Minute, span}}) {
		t.Errorf("the plan is %v, %v", legs, err)
	}
}

func TestARollupThatLacksSomeWindowsCausesNoRefusal(t *testing.T) {
	minutes := func(from, to time.Duration) []model.Span {
		return []model.Span{{Min: int64(from * time.Minute), Max: int64(to*time.Minute) - 1}}
	}
	tiers := []Tier{
		{Table: "raw", Grain: 1},
		{Table: "4m", Grain: 4 * time.Minute, Whole: minutes(0, 28), Sole: minutes(0, 28)},
		{Table: "5m", Grain: 5 * time.Minute, Whole: minutes(0, 40), Sole: minutes(0, 40)},
	}
	want := []Leg{{"4m", 4 * time.Minute, minutes(4, 20)[0]}, {"5m", 5 * time.Minute, minutes(20, 35)[0]}}
	if legs, err := Plan(Query{Span: minutes(4, 35)[0]}, tiers); !slices.Equal(legs, want) {
		t.Errorf("the plan is %v, %v", legs, err)
	}
}

func TestARollupHasMissedNothingThatThoseAboveItHold(t *testing.T) {
	all := []model.Span{{Max: int64(4*time.Hour) - 1}}
	late := []model.Span{{Min: int64(time.Hour), Max: all[0].Max}}
	tiers := Tiers([]Record{
		{Table: "raw"},
		{"1h", model.Lineage{Source: "raw", Grain: time.Hour}, model.Coverage{Frozen: late}, nil},
		{"2h", model.Lineage{Source: "1h", Grain: 2 * time.Hour}, model.Coverage{Whole: all, Frozen: all}, all},
		{"4h", model.Lineage{Source: "1h", Grain: 4 * time.Hour}, model.Coverage{Whole: all, Frozen: all}, all},
	})
	legs, err := Plan(Query{Span: all[0]}, tiers)
	if err != nil || len(legs) != 1 || legs[0].Span != all[0] || legs[0].Grain < 2*time.Hour {
		t.Errorf("the plan is %v, %v", legs, err)
	}
}

// A late point that races an expiry leaves this state below level 6.
func TestAPartlyExpiredWindowOfAClearedRollupHidesNoLatePoint(t *testing.T) {
	day := []model.Span{{Max: int64(24*time.Hour) - 1}}
	morning := []model.Span{{Max: int64(13*time.Hour) - 1}}
	rest := spansOf(day).minus(morning)
	tiers := Tiers([]Record{
		{"raw", model.Lineage{}, model.Coverage{Whole: rest, Expired: morning}, rest},
		{"1d", model.Lineage{Source: "raw", Grain: 24 * time.Hour, Cleared: true}, model.Coverage{Frozen: day}, day},
	})
	legs, err := Plan(Query{Span: day[0]}, tiers)
	if err == nil || !strings.Contains(err.Error(), "may each hold points") {
		t.Errorf("the day's plan is %v, %v", legs, err)
	}
	legs, err = Plan(Query{Span: rest[0]}, tiers)
	if !slices.Equal(legs, []Leg{{"raw", 1, rest[0]}}) {
		t.Errorf("the afternoon's plan is %v, %v", legs, err)
	}
}

// The last expired point is at minute 338, in a file that reached far beyond. So the window from 340 is empty and open.
func TestAWindowThatOverlapsAnEmptyOneBesideItCausesNoRefusal(t *testing.T) {
	minutes := func(from, to time.Duration) []model.Span {
		return []model.Span{{Min: int64(from * time.Minute), Max: int64(to*time.Minute) - 1}}
	}
	tiers := Tiers([]Record{
		{"raw", model.Lineage{}, model.Coverage{Whole: minutes(400, 420), Expired: minutes(300, 400)}, nil},
		{"15m", model.Lineage{Source: "raw", Grain: 15 * time.Minute}, model.Coverage{Whole: minutes(300, 420), Frozen: minutes(300, 345)}, minutes(315, 345)},
		{"20m", model.Lineage{Source: "raw", Grain: 20 * time.Minute}, model.Coverage{Whole: minutes(300, 420), Frozen: minutes(300, 340)}, minutes(300, 340)},
	})
	q := Query{Span: minutes(320, 380)[0], Step: Step{Every: 20 * time.Minute}}
	if _, err := Plan(q, tiers); err == nil || !strings.Contains(err.Error(), "05:40:00Z to 1970-01-01T05:44:59") {
		t.Fatalf("the catalog alone gives %v", err)
	}
	obstacles := Obstacles(q, tiers)
	if len(obstacles) != 1 || Confine(q, tiers, obstacles[0], minutes(338, 341)[0]) || !Confine(q, tiers, obstacles[0], minutes(338, 339)[0]) {
		t.Fatalf("the obstacles are %v, and should yield only to points before minute 340", obstacles)
	}
	if legs, err := Plan(q, tiers); err != nil || legs[0] != (Leg{"20m", 20 * time.Minute, minutes(320, 340)[0]}) {
		t.Errorf("the plan is %v, %v", legs, err)
	}
}
