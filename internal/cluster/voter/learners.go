package voter

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	attendanceInterval = time.Second
	// enrolInterval batches the learners that come and go into few entries.
	enrolInterval = 50 * time.Millisecond
	// A learner counts as live until its report is this old, and is removed at expireAfter.
	learnerLiveWindow = 3 * attendanceInterval
	expireAfter       = 30 * time.Second
)

// learners is what a writer knows of the readers and compactors. Each reports to the writer that
// feeds it, and the writers tell each other, so that the leader hears a few messages a second
// however large the fleet.
type learners struct {
	byID map[uint64]*learner
	// changed is set when the roster has yet to follow a learner that this node feeds.
	changed bool
	// nextAttendance is when the full report is due, and nextChange the soonest that a change is told.
	nextAttendance, nextChange time.Duration
	// reports is replaced, never changed, since Status hands it out.
	reports map[uint64]roster.Report
}

type learner struct {
	// Member is known if this node feeds it or it is joining.
	roster.Member
	applied   uint64
	staleness time.Duration
	build     roster.Build
	heard     time.Duration
	// fed is set if its last word came straight from it.
	fed, leaving bool
}

// Attend takes the report of a learner that this node feeds.
func (c *Core) Attend(m roster.Member, ask *peerpb.Ask) {
	l := c.learner(m.ID)
	l.Member, l.fed, l.heard, l.leaving = m, true, c.awake, l.leaving || ask.GetLeaving()
	l.applied, l.staleness, l.build = ask.GetApplied(), time.Duration(ask.GetStaleness()), ask.GetBuild().Model()
	if _, member := c.roster.Member(m.ID); member == l.leaving {
		c.learners.changed = true
	}
}

func (c *Core) learner(id uint64) *learner {
	l := c.learners.byID[id]
	if l == nil {
		l = &learner{heard: c.awake}
		if len(c.learners.byID) < 2*roster.MaxMembers {
			c.learners.byID[id] = l
		}
	}
	return l
}

func (c *Core) tickAttendance() {
	ls := &c.learners
	full := c.awake >= ls.nextAttendance
	if !full && (!ls.changed || c.awake < ls.nextChange) {
		return
	}
	ls.changed, ls.nextChange = false, c.awake+enrolInterval/5
	if full {
		ls.nextAttendance = c.awake + attendanceInterval
		maps.DeleteFunc(ls.byID, func(_ uint64, l *learner) bool { return c.awake-l.heard > 2*expireAfter })
	}
	attendance := &peerpb.Attendance{}
	ls.reports = make(map[uint64]roster.Report, len(ls.byID))
	for _, id := range slices.Sorted(maps.Keys(ls.byID)) {
		l := ls.byID[id]
		ls.reports[id] = roster.Report{Live: c.attending(l), Silence: c.awake - l.heard, Applied: l.applied, Staleness: l.staleness, Build: l.build}
		switch _, member := c.roster.Member(id); {
		case !l.fed || c.awake-l.heard > attendanceInterval:
		case l.leaving:
			attendance.Leaving = append(attendance.Leaving, id)
		case !member:
			attendance.Joining = append(attendance.Joining, l.Proto())
		case full:
			attendance.Reports = append(attendance.Reports, peerpb.NewReport(id, ls.reports[id]))
		}
	}
	if len(attendance.GetReports())+len(attendance.GetJoining())+len(attendance.GetLeaving()) == 0 {
		return
	}
	for _, p := range c.contacts.all {
		if c.present(p) {
			c.World.Send(p.Member, attendance)
		}
	}
}

func (c *Core) attending(l *learner) bool {
	return l != nil && !l.leaving && c.awake-l.heard < learnerLiveWindow
}

func (c *Core) receiveAttendance(m *peerpb.Attendance) {
	for _, p := range m.GetReports() {
		l, report := c.learner(p.GetId()), p.Model()
		if heard := c.awake - report.Silence; heard >= l.heard {
			l.fed, l.heard, l.applied, l.staleness, l.build = false, heard, report.Applied, report.Staleness, report.Build
		}
	}
	for _, p := range m.GetJoining() {
		l := c.learner(p.GetId())
		l.Member, l.fed, l.heard, l.staleness = roster.MemberFromProto(p), false, c.awake, model.UnknownStaleness
	}
	for _, id := range m.GetLeaving() {
		c.learner(id).leaving = true
	}
}

// enrol has the leader commit the learners that have come and gone. Raft's configuration does not
// change, so this never delays a change of voters or spoils a handover.
func (c *Core) enrol() {
	t := c.tenure
	if c.awake < t.nextEnrol || c.applied.Index < t.enrolIndex || !c.appliedOwnEntry() {
		return
	}
	t.nextEnrol = c.awake + enrolInterval
	enrol, attending := &logpb.Enrol{}, map[string]bool{}
	room := roster.MaxMembers - roster.MaxWriters - len(c.roster.Members)
	for _, id := range slices.Sorted(maps.Keys(c.learners.byID)) {
		l := c.learners.byID[id]
		if m, member := c.roster.Member(id); member {
			attending[m.Name] = attending[m.Name] || c.attending(l)
		} else if len(enrol.GetAdd()) < room && c.mayEnrol(l) {
			enrol.Add = append(enrol.Add, l.Proto())
		}
	}
	for _, m := range c.roster.Members {
		if m.Role != model.Writer && c.learnerGone(c.learners.byID[m.ID], attending[m.Name]) {
			enrol.Remove = append(enrol.Remove, m.ID)
		}
	}
	if len(enrol.GetAdd())+len(enrol.GetRemove()) > 0 && c.propose(enrolment(enrol)) {
		t.enrolIndex = c.last.Index
	}
}

func (c *Core) mayEnrol(l *learner) bool {
	return c.attending(l) && l.Role != model.Writer && l.Validate() == nil
}

// learnerGone reports whether a member has left, has expired, or is back under a new id. Silence
// counts from the start of the term, so an outage expires nobody.
func (c *Core) learnerGone(l *learner, namesakeAttends bool) bool {
	silence := c.awake - c.tenure.began
	if l != nil {
		silence = min(silence, c.awake-l.heard)
	}
	return l != nil && l.leaving || silence > expireAfter || namesakeAttends && silence > learnerLiveWindow
}

// learnerNeeds reports whether a learner that this node feeds lacks the entry at index.
func (c *Core) learnerNeeds(index uint64) bool {
	for _, l := range c.learners.byID {
		if l.fed && c.attending(l) && l.applied < index {
			return true
		}
	}
	return false
}
