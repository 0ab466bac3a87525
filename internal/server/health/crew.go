package health

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// maxCut is well past the time in which the writers meet one that has restarted.
const maxCut = 3 * time.Second

// crew is the voters that can be counted on to save changes from now on.
type crew struct {
	quorums trust.Quorums
	reports map[uint64]roster.Report
	ids     []uint64
	// tookPoints is set if all of them together can save points. Any part of them must then be able to as well.
	tookPoints bool
}

// crewOf is stricter than Live. A voter that is stopping, has a hung disk or is still catching up answers,
// but cannot stand in for another.
func crewOf(r roster.Roster, reports map[uint64]roster.Report) crew {
	c := crew{quorums: quorumsOf(r.Voters()), reports: reports}
	for _, m := range r.Writers() {
		if report := reports[m.ID]; m.Votes() && report.Live && !report.Leaving && report.Staleness <= maxVoterStaleness {
			c.ids = append(c.ids, m.ID)
		}
	}
	c.tookPoints = c.takesPoints()
	return c
}

// takesPoints reports whether one of them can upload points, and a majority has room for their files.
func (c crew) takesPoints() bool {
	hasRoom := func(id uint64) bool { return slices.Contains(c.ids, id) && !c.reports[id].Full }
	return c.quorums.Quorum(hasRoom) && slices.ContainsFunc(c.ids, func(id uint64) bool { return c.reports[id].TakesPoints() })
}

func quorumsOf(voters roster.Voters) trust.Quorums {
	return trust.Quorums{Configuration: trust.Configuration{Voters: voters}}
}

func (c crew) without(absent uint64) crew {
	c.ids = slices.DeleteFunc(slices.Clone(c.ids), func(id uint64) bool { return id == absent })
	return c
}

// criticalZones names the zones without which they would save nothing, or none if they are known to save nothing as it is.
// A strain outlasts an outage of the bucket by seconds, so it does not show that.
func (c crew) criticalZones() []string {
	if !c.savesUnder(lead.OutOfOrder) {
		return nil
	}
	var zones []string
	for _, id := range c.ids {
		if zone := c.reports[id].Zone; zone != "" && !c.outside(zone).saves() {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

func (c crew) outside(zone string) crew {
	c.ids = slices.DeleteFunc(slices.Clone(c.ids), func(id uint64) bool { return c.reports[id].Zone == zone })
	return c
}

// saves reports whether they can be counted on to.
func (c crew) saves() bool { return c.savesUnder(timers.SlowBucket) }

// savesUnder reports whether one of them could lead enough of the others. A bare majority needs the ledger too, on a bucket
// that has lately answered within some time, and the leader and a majority must have no doubt of the epoch.
func (c crew) savesUnder(bucketWait time.Duration) bool {
	if c.tookPoints && !c.takesPoints() {
		return false
	}
	return slices.ContainsFunc(c.ids, func(leader uint64) bool {
		follows := func(id uint64) bool {
			return slices.Contains(c.ids, id) && !slices.Contains(c.reports[id].Unheard, leader) && !slices.Contains(c.reports[leader].Unheard, id)
		}
		sure := func(id uint64) bool { return follows(id) && !c.reports[id].EpochInDoubt }
		if !sure(leader) || !c.quorums.Quorum(sure) {
			return false
		}
		return c.quorums.Strong(follows) || c.quorums.Quorum(func(id uint64) bool {
			return follows(id) && lead.BucketWait(c.reports[id].Health) < bucketWait && !c.reports[id].Faults.Ledger
		})
	})
}

// spare returns how many of them may fail, whichever they are, up to most. It is -1 if they save nothing as it is.
func (c crew) spare(most int) int {
	if !c.saves() {
		return -1
	}
	for _, id := range c.ids {
		if most > 0 {
			most = 1 + c.without(id).spare(most-1)
		}
	}
	return most
}

// cutFrom names the live voters that a live writer has not heard for a while.
func cutFrom(report roster.Report, r roster.Roster, reports map[uint64]roster.Report) (names []string) {
	for _, id := range report.Unheard {
		if m, member := r.Member(id); member && report.Live && report.CutFor > maxCut && reports[id].Live {
			names = append(names, m.Name)
		}
	}
	return names
}
