package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxVoterStaleness = timers.MaxVoterLag
	// maxLearnerSilence is well past a restart, and before the roster forgets the member.
	maxLearnerSilence = 10 * time.Second
	// lostNotice is how long a reader or compactor that fell silent is missed, if none takes its place.
	lostNotice = 24 * time.Hour
)

// lacksBucket is stricter than sickness: a slow bucket still saves.
func lacksBucket(h *api.Health) bool {
	return lead.BucketWait(roster.Health{Bucket: h.GetBucket()}) >= lead.OutOfOrder
}

// votersAmong returns the voters, each under its index in members.
func votersAmong(members []*api.Member) (voters roster.Voters) {
	for i, m := range members {
		if m.Voter {
			voters.New = append(voters.New, uint64(i))
		}
	}
	return voters
}

// inZones finds writers that are so placed that no majority outlives some zone, even with all of them up.
// A cluster that is in one zone alone is taken to be meant so.
func (p *problems) inZones(members []*api.Member) {
	zones := map[string]bool{}
	for _, m := range members {
		zones[m.Report.GetZone()] = true
	}
	if delete(zones, ""); len(zones) < 2 {
		return
	}
	voters := votersAmong(members)
	// A zone is only reported, so nobody knows that of a writer which has been down since the others started.
	unknown := func(i uint64) bool { return members[i].Report.GetZone() == "" && !members[i].Report.GetLive() }
	var doubted []string
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		outside := func(i uint64) bool { return members[i].Report.GetZone() != zone }
		if !voters.Quorum(outside) {
			p.add(zoneCritical, "The loss of zone %s would take the majority of the writers. Spread them over three zones, with fewer than half in each.", zone)
		} else if !voters.Quorum(func(i uint64) bool { return outside(i) && !unknown(i) }) {
			doubted = append(doubted, zone)
		}
	}
	if len(doubted) > 0 {
		p.add(zoneCritical, "The loss of zone %s may take the majority of the writers, since the zone of one that is down is unknown. Bring it back, or replace it.", strings.Join(doubted, " or "))
	}
}

// inQuorum finds a majority that waits for the bucket. It may keep its leader, and yet saves nothing.
func (p *problems) inQuorum(members []*api.Member) {
	voters := votersAmong(members)
	live := func(i uint64) bool { return members[i].Report.GetLive() }
	hasBucket := func(i uint64) bool {
		return live(i) && !lacksBucket(members[i].Report.Health) && !members[i].Report.LedgerFails
	}
	sure := func(i uint64) bool { return live(i) && !members[i].Report.EpochInDoubt }
	switch {
	case len(voters.New) == 0 || !voters.Quorum(live):
	case !voters.Quorum(sure):
		p.add(noLedger, "Changes are refused: too many writers have restarted, moved or stood still, and the bucket has not yet shown them that no restore has ended the cluster. "+
			"If that lasts, see that they can read and write it.")
	case !quorumsOf(voters).Strong(live) && !slices.ContainsFunc(voters.New, hasBucket):
		p.add(noLedger, "Changes are refused: only a bare majority of the writers is up, and the bucket fails them. Bring back the bucket or one more writer.")
	}
}

func (p *problems) inWriters(status *api.GetStatusResponse) {
	var live []*api.Member
	for _, m := range status.Members {
		switch {
		case !m.Voter, status.FailureTolerance == nil: // this node has no news of them
		case m.Report.GetLive():
			live = append(live, m)
			p.inLiveVoter(m, status.Leader != "")
		case lacksDisk(m.Report):
			p.add(writerDown, "%s runs, but its disk is full or has stalled, so it helps to save nothing. Make room there, or mend the disk.", m.Name)
		default:
			p.add(writerDown, "%s is down or cut off, or has not yet been cleared to vote. Bring it back, or replace it.", m.Name)
		}
	}
	if !p.inBucket(status, live) && len(live) > 0 && !slices.ContainsFunc(live, func(m *api.Member) bool { return m.Report.Health.GetSick() == "" }) {
		p.add(writersSick, "Every live writer is sick (%s), so moving the lead cannot help.", live[0].Report.Health.Sick)
	}
}

func lacksDisk(r *api.Report) bool {
	return lead.LacksDisk(roster.Report{Silence: r.GetSilence().AsDuration(), Health: roster.Health{Disk: r.GetHealth().GetDisk()}}, timers.Presence)
}

// bucketOutages says what stops when no writer can use the bucket, by the limit that the store has reached.
var bucketOutages = map[string]string{
	"": "The bucket is down, or refuses every writer. No point can be written, and maintenance waits.",
	roomLimit: "The bucket is full. No point can be written, and retention cannot free room, since it must write before it deletes. " +
		"Raise the quota, or delete old files by hand.",
	versionsLimit: "The bucket takes new objects, but no rewrite of the cluster's own records, as when a store caps the versions of a key. " +
		"Maintenance waits, and a bare majority would save nothing. Let the writers list and delete the old versions under _keelson/, delete them yourself, or turn versioning off.",
}

// inBucket finds the nodes that cannot use the bucket, and reports whether that is every live voter.
// Only the answering node knows the words of its error.
func (p *problems) inBucket(status *api.GetStatusResponse, live []*api.Member) (down bool) {
	takesPoints := func(m *api.Member) bool { return !lacksBucket(m.Report.Health) && !m.Report.UploadsFail }
	own := ""
	if status.BucketError != "" {
		own = " " + status.Name + " gets: " + status.BucketError
	}
	if down = len(live) > 0 && !slices.ContainsFunc(live, takesPoints); down {
		p.add(bucketDown, "%s%s", bucketOutages[status.BucketLimit], own)
		return true
	}
	p.inThrottling(status, live)
	for _, m := range live {
		switch fault := bucketFaultOf(m.Report); {
		case fault == "":
		case m.Name == status.Name && own != "":
			p.add(bucketFails, "%s %s.%s", m.Name, fault, own)
			own = ""
		default:
			p.add(bucketFails, "%s %s. Check the bucket, and that writer's keys, network and rights; its log has the error.", m.Name, fault)
		}
	}
	if own != "" {
		p.add(bucketFails, "This node cannot use the bucket.%s", own)
	}
	return false
}

// inThrottling names the writers that the store holds back, and the answering node.
func (p *problems) inThrottling(status *api.GetStatusResponse, live []*api.Member) {
	var names []string
	for _, m := range live {
		if m.Report.Throttled && m.Name != status.Name {
			names = append(names, m.Name)
		}
	}
	if status.BucketThrottles != "" {
		names = append(names, fmt.Sprintf("%s (its %s)", status.Name, status.BucketThrottles))
	}
	if len(names) > 0 {
		p.add(bucketThrottled, "The bucket throttles %s, so work waits, and writes that do not fit get 429. Raise the store's limit, or write to fewer tables at once.", strings.Join(names, ", "))
	}
}

func bucketFaultOf(r *api.Report) string {
	switch {
	case lacksBucket(r.Health):
		return "cannot use the bucket" // The others' reports may be from before an outage began, so they prove nothing.
	case r.UploadsFail:
		return "cannot upload data to the bucket, so the points that are sent to it fail"
	case r.LedgerFails:
		return "cannot read or write the ledger in the bucket, which a bare majority needs for each save"
	}
	return ""
}

// inLiveVoter finds a voter that answers, and lacks a link or makes no progress. With no leader none
// progresses, so then only a sick one is named.
func (p *problems) inLiveVoter(m *api.Member, led bool) {
	if len(m.Report.Unheard) > 0 {
		p.add(linkDown, "%s does not hear %s, though both are up. Mend the network between them.", m.Name, strings.Join(m.Report.Unheard, ", "))
	}
	if m.Report.Loss != "" {
		p.add(commitsInDoubt, "As %s started, %s, so the last plain commits before that may be lost. "+
			"`keelson audit` lists their objects as orphaned. Commit those again, and then restart %[1]s to end this notice.", m.Name, m.Report.Loss)
	}
	if m.Report.Holdup != "" {
		p.add(maintenanceStuck, "All maintenance waits, checkpoints included. On %s, %s.", m.Name, m.Report.Holdup)
	} else if m.Report.FailingChore != "" {
		p.add(maintenanceStuck, "Other maintenance goes on, but %s %s.", m.Name, m.Report.FailingChore)
	}
	bound, sick := m.Report.Staleness.AsDuration(), m.Report.Health.GetSick()
	switch starting := m.Report.CatchingUpFor.AsDuration(); {
	case starting > maxVoterStaleness && led:
		p.add(writerStalled, "%s started %v ago and has not caught up, so it helps to save nothing.", m.Name, starting.Round(time.Second))
	case bound <= maxVoterStaleness:
	case sick != "":
		p.add(writerStalled, "%s is sick (%s) and may be %v behind, so it helps to save nothing.", m.Name, sick, bound.Round(time.Second))
	case led:
		p.add(writerStalled, "%s may be %v behind, so it helps to save nothing.", m.Name, bound.Round(time.Second))
	}
}

// inLearners finds a role that has lost half of its members. One that is stopped says goodbye, and is not
// missed. A silent one may be dead, or cut off and answering ever staler: from here they look the same.
func (p *problems) inLearners(status *api.GetStatusResponse) {
	if status.FailureTolerance == nil || status.Leader == "" {
		return
	}
	judges := judgesSilence(status)
	for _, role := range []struct {
		role         model.Role
		kind, effect string
	}{
		{model.Reader, readersLost, "Any that still run answer with old data."},
		{model.Compactor, compactorsLost, "Small files may pile up."},
	} {
		var lost []string
		working := 0
		for _, m := range status.Members {
			switch r := m.Report; {
			case m.Role != string(role.role):
			case judges && r.GetSilence().AsDuration() > maxLearnerSilence || r.GetStaleness().AsDuration() > service.MaxStaleness:
				lost = append(lost, m.Name)
			case r.GetStaleness() != nil: // One that has never caught up stands in for none.
				working++
			}
		}
		for _, m := range status.Lost {
			if m.Role == string(role.role) {
				lost = append(lost, m.Name)
			}
		}
		if len(lost) > 0 && len(lost) >= working {
			p.add(role.kind, "%d of %d %ss are dead, cut off or far behind, such as %s. %s",
				len(lost), len(lost)+working, role.role, strings.Join(lost[:min(len(lost), 3)], ", "), role.effect)
		}
	}
}

// judgesSilence reports whether the answering node may take a learner's silence for its loss. Each reports to one writer,
// so a node that misses a writer misses its learners too. It names that writer, and leaves those to the leader's record.
func judgesSilence(status *api.GetStatusResponse) bool {
	return status.Name == status.Leader || !slices.ContainsFunc(status.Members, func(m *api.Member) bool { return m.Voter && !m.Report.GetLive() })
}

// inLearnersWork finds the readers and compactors that follow the log, and yet cannot do their work.
func (p *problems) inLearnersWork(status *api.GetStatusResponse) {
	var lacking []string
	var behind *api.Member
	for _, m := range status.Members {
		// A node's own failure is named with the store's error.
		if m.Report.GetLive() && m.Report.ReadsFail && (m.Name != status.Name || status.BucketError == "") {
			lacking = append(lacking, m.Name)
		}
		if m.Report.GetLive() && m.Report.BacklogGrows {
			behind = m
		}
	}
	if len(lacking) > 0 {
		p.add(bucketFails, "Readers that cannot read the bucket, or compactors that cannot read or write it: %d, such as %s. Check their keys, their network and the bucket's policy; their logs have the error.",
			len(lacking), strings.Join(lacking[:min(len(lacking), 3)], ", "))
	}
	if behind != nil {
		p.add(mergesBehind, "Small files come faster than they are merged, which slows queries: %d wait on %s, and more each minute. Add compactors, or give them more cores.",
			behind.Report.BacklogFiles, behind.Name)
	}
}

func lostOf(events []roster.Event, now time.Time) (lost []*api.LostMember) {
	for _, e := range events {
		if now.Sub(e.At) < lostNotice {
			lost = append(lost, &api.LostMember{Name: e.Name, Role: string(e.Role), Since: api.TimeOf(e.At.UnixNano())})
		}
	}
	return lost
}
