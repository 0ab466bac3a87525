package voter

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Status returns this node's view of the cluster.
func (c *Core) Status() roster.Status {
	s := roster.Status{
		Self: c.Self, Term: c.term(), Leading: c.leading != nil, Waiting: c.waiting(),
		Tolerance: c.quorums.Spare(c.live), Fleet: c.fleet.Reports(), Archive: c.archiveStatus(), Census: c.fleet.Census(),
		Near: map[uint64]roster.Report{c.Self.ID: {
			Live: c.live(c.Self.ID), Applied: c.applied.Index, Staleness: c.staleness(), Health: c.Lead.Peak(), Build: c.Build, Settings: c.Settings,
			Leaving: c.leaving, Faults: c.faults(), EpochInDoubt: !c.Epoch.Standing().Confirms(), Zone: c.Zone, Intake: c.Intake,
			Full: c.Full, FoldLag: c.Lead.PeakFoldLag(), Uptime: c.awake,
		}},
	}
	if self, ok := c.roster.Member(c.Self.ID); ok {
		s.Self.Seat = self.Seat
	}
	if s.Leading {
		s.Leader = c.Self.Name
	} else if leader := c.leader(); leader != nil {
		s.Leader = leader.Name
	}
	for _, p := range c.peers.all {
		if p.pulse != nil {
			s.Near[p.ID] = roster.Report{
				Live: p.live(), Silence: c.awake - p.heard, Applied: p.pulse.GetApplied(), Staleness: time.Duration(p.pulse.GetStaleness()),
				Health: p.pulse.GetHealth().Model(), Build: p.pulse.GetBuild().Model(), Settings: roster.SettingsFromProto(p.pulse.GetSettings()),
				Leaving: p.pulse.GetLeaving(), Unheard: p.pulse.GetUnheard(), CutFor: p.pulsed - p.linked, Faults: p.pulse.GetFaults().Model(),
				EpochInDoubt: p.pulse.GetEpochInDoubt(), Zone: p.pulse.GetZone(), Full: p.pulse.GetFull(), Intake: p.pulse.GetIntake().Model(),
				Uptime: time.Duration(p.pulse.GetSent()), FoldLag: time.Duration(p.pulse.GetPeakFoldLag()),
			}
		}
	}
	return s
}

// ReportFaults sets what this writer's status and pulses say of it. No decision rests on that.
func (c *Core) ReportFaults(f roster.Faults) { c.peers.faults = f }

func (c *Core) faults() roster.Faults {
	faults := c.peers.faults
	if c.restart.MayHaveLost() {
		faults.Loss = "every copy of the log's last batch may have been spoiled"
	}
	return faults
}

func (c *Core) waiting() string {
	if at := c.roster.Level; at.NeedsConversion() {
		return fmt.Sprintf("the cluster must first be converted from level %d, for which a majority of its writers must run this build: %s", at, cmp.Or(c.hindrance(), "it is under way"))
	}
	return c.hindrance()
}

func (c *Core) hindrance() string {
	self, member := c.roster.Member(c.Self.ID)
	switch {
	case c.MovedTo != "":
		return fmt.Sprintf("a promotion has ended this cluster, which goes on in %s; stop this node", c.MovedTo)
	case c.Epoch.Standing() == epoch.Ended:
		return "a restore has ended this cluster; waiting for that to finish, to join the restored one"
	case !c.restart.Cleared() && c.restart.SharesSpoilage():
		return "the last batch of the log is spoiled here and on another writer, so a writer that has not answered may hold the only copy " +
			"of a saved change; waiting for it. If it is lost, the cluster must be restored"
	case c.Replaying():
		return "catching up with its own log, which it applies again after a restart"
	case !c.restart.Cleared() && (c.awake < timers.SilentBucket || c.Lead.BucketInDoubt() || c.restart.Records() == nil):
		return "too few writers have answered, and the bucket has not yet vouched for this disk"
	case !c.restart.Cleared():
		return "too few of the voters have answered. If every writer is up and connected, their disks are older than " +
			"the last change of voters, and the cluster must be restored"
	case !c.restart.Trusted() && c.leader() == nil:
		return fmt.Sprintf("this disk lacks entry %d, which may have been saved; waiting for a writer that holds it to lead. "+
			"If none does, the disks have been rolled back, and the cluster must be restored", c.restart.Floor().Index)
	case !member:
		return "waiting for a leader to admit this node"
	case !c.formed():
		return c.notFormed()
	case c.staleness() == model.UnknownStaleness:
		return "catching up with the leader"
	case self.Seat != roster.Voter, !c.changes.lasts(c.changes.seated):
		return "catching up before it votes"
	case c.awaitsFirstCheckpoint():
		return noCheckpoint
	case c.awaitsFirstProof():
		return "catching up with the archive, which must show that no restore has begun"
	}
	return ""
}

// Progress returns the durable term and the newest applied entry, for this writer's witness.
func (c *Core) Progress() (term uint64, applied model.Position) { return c.disk.term, c.applied }

// Leader returns the term and the id of its leader, or zero. Status changes when they do.
func (c *Core) Leader() (term, id uint64) { return c.term(), c.lead }

// formed reports whether the expected writers have voted and set the clock, so that changes count.
func (c *Core) formed() bool { return c.applied.Index > 0 && c.Replica.View().Started() }

func (c *Core) notFormed() string {
	return fmt.Sprintf("the cluster is waiting for %d writers; %d vote so far", c.roster.ExpectWriters, len(c.quorums.New))
}
