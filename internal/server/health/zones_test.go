package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

func TestStatusNamesTheZonesWhoseLossWouldStopSaves(t *testing.T) {
	for name, c := range map[string]struct {
		// writers has each one's zone: in upper case if it is down, and a space for none.
		writers  string
		noLedger bool
		// withoutFirst is what is critical while the first writer is away.
		critical, withoutFirst string
		misplaced              bool
	}{
		"no zones":              {writers: "   "},
		"three in three":        {writers: "abc", withoutFirst: "bc"},
		"five in three":         {writers: "abcab", withoutFirst: "b"},
		"five in five":          {writers: "abcde"},
		"one is down":           {writers: "abCab", critical: "ab", withoutFirst: "ab"},
		"the ledger is denied":  {writers: "abcab", noLedger: true, critical: "ab", withoutFirst: "abc"},
		"two of three together": {writers: "aab", critical: "a", withoutFirst: "ab", misplaced: true},
		"half together":         {writers: "aabc", critical: "a", withoutFirst: "abc", misplaced: true},
		"all in one":            {writers: "aaa", critical: "a", withoutFirst: "a"},
		"no majority":           {writers: "aBC"},
	} {
		members, reports := servertest.Fleet(len(c.writers), 0)
		for i, letter := range strings.Split(c.writers, "") {
			zone := strings.ToLower(letter)
			reports[uint64(i+1)] = roster.Report{Live: zone == letter, Zone: strings.TrimSpace(zone), Faults: roster.Faults{Ledger: c.noLedger}}
		}
		r := startWith(t, members)
		r.solo.Change(func(s *servertest.Solo) {
			s.News.Near, s.News.Tolerance = reports, members.Voters().Spare(func(id uint64) bool { return reports[id].Live })
		})
		status := r.Diagnose()
		critical, withoutFirst := strings.Join(status.CriticalZones, ""), strings.Join(status.Members[0].CriticalZonesWithout, "")
		if critical != c.critical || withoutFirst != c.withoutFirst || slices.Contains(kindsOf(status.Problems), zoneCritical) != c.misplaced {
			t.Errorf("%s: %q are critical, %q would be without the first writer, and the problems are %v", name, critical, withoutFirst, status.Problems)
		}
	}
}

// A zone is only reported, so nobody knows that of writers which have been down since the others started.
func TestAZoneThatHoldsTheMajorityIsNamedWhileItsWritersAreSilent(t *testing.T) {
	var found problems
	found.inZones([]*api.Member{
		{Voter: true, Report: &api.Report{Live: true, Zone: "a"}},
		{Voter: true, Report: &api.Report{Live: true, Zone: "b"}},
		{Voter: true, Report: &api.Report{}},
	})
	if len(found) == 0 {
		t.Error("the silent writer is taken to be in a zone of its own")
	}
}

// A writer's strain outlasts an outage by seconds, and its report does not say that the bucket answers again.
func TestCriticalZonesAreNamedJustAfterAnOutageOfTheBucket(t *testing.T) {
	members, reports := servertest.Fleet(5, 0)
	criticalAt := func(strain float64) []string {
		clear(reports)
		for i, zone := range []string{"a", "a", "b"} {
			reports[uint64(i+1)] = roster.Report{Live: true, Zone: zone, Health: roster.Health{Bucket: strain}}
		}
		return crewOf(members, reports).criticalZones()
	}
	if zones := criticalAt(0); len(zones) != 2 {
		t.Fatalf("with no outage, the critical zones are %v", zones)
	}
	if len(criticalAt(1)) == 0 {
		t.Error("a bare majority that saves again has no critical zone")
	}
	if zones := criticalAt(10); len(zones) != 0 {
		t.Errorf("in an outage nothing is saved, yet the critical zones are %v", zones)
	}
}
