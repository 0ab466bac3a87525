// Package fleet is what a writer knows of the readers and compactors. Each reports to the writer that
// feeds it, and the writers tell each other, so that the leader hears a few messages a second
// however large the fleet.
package fleet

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
	// A learner counts as live until its report is this old, and is removed at expireAfter.
	learnerLiveWindow = 3 * attendanceInterval
	expireAfter       = 30 * time.Second
)

// Fleet holds the latest report of each learner.
type Fleet struct {
	now *time.Duration
	// byID holds those that have one of the places. Only they are enrolled.
	byID   map[uint64]*learner
	places roster.Places
	// changed is set when the roster has yet to follow a learner that this node feeds.
	changed bool
	// nextAttendance is when the full report is due.
	nextAttendance time.Duration
	// Until outdatedUntil, a report may be from before a long pause of this writer.
	outdatedUntil time.Duration
	// reports and census are replaced, never changed, since Status hands them out.
	reports map[uint64]roster.Report
	census  map[model.Role]roster.Census
	// missedSince has the members of which this writer has no report.
	missedSince map[uint64]time.Duration
}

type learner struct {
	// Member is known if this node feeds it or it is joining.
	roster.Member
	origin    roster.Origin
	applied   uint64
	staleness time.Duration
	build     roster.Build
	zone      string
	condition roster.Condition
	heard     time.Duration
	// fed is set if its last word came straight from it.
	fed bool
	// leaving is its own word, and final. removed is an operator's, and lasts until it is heard again:
	// one that was only frozen serves on, and so must be a member again.
	leaving, removed bool
	// joined is set if this writer has seen it join. replaces and replaced mark the two of a pair: see losses.go.
	joined, replaces, replaced bool
	joinedAt                   time.Duration
}

// New returns an empty Fleet, which times the reports by the clock that now points to.
func New(now *time.Duration) *Fleet { return &Fleet{now: now, byID: map[uint64]*learner{}} }

// Paused takes the length of a pause, which the clock has left out. A long one empties the census until every report
// is newer. Otherwise learners that have all lost the bucket meanwhile would each give way to the others.
func (f *Fleet) Paused(length time.Duration) {
	if length >= attendanceInterval {
		f.outdatedUntil, f.census = *f.now+learnerLiveWindow+attendanceInterval, nil
	}
}

// Reports returns what is known of each learner, as of the last Attendance. The map must not be changed.
func (f *Fleet) Reports() map[uint64]roster.Report { return f.reports }

// Census sums the Reports up by role. The map must not be changed.
func (f *Fleet) Census() map[model.Role]roster.Census { return f.census }

// Attends reports whether a learner is running.
func (f *Fleet) Attends(id uint64) bool { return f.attending(f.byID[id]) }

// Remove takes an operator's word that a learner has gone.
func (f *Fleet) Remove(id uint64) { f.learner(id).removed = true }

// Attend takes the report of a learner that this node feeds.
func (f *Fleet) Attend(members roster.Roster, m roster.Member, source string, ask *peerpb.Ask) {
	l := f.learnerFrom(m.ID, roster.OriginOf(m.Role, source))
	l.Member, l.fed, l.heard, l.leaving, l.removed = m, true, *f.now, l.leaving || ask.GetLeaving(), false
	l.applied, l.staleness, l.build = ask.GetApplied(), time.Duration(ask.GetStaleness()), ask.GetBuild().Model()
	l.condition, l.zone = ask.GetCondition().Model(), ask.ValidZone()
	_, member := members.Member(m.ID)
	if member == l.leaving && f.byID[m.ID] != nil {
		f.changed = true
	}
	if !member {
		f.noteJoin(l, members)
	}
}

// learner is learnerFrom for news that names no origin.
func (f *Fleet) learner(id uint64) *learner { return f.learnerFrom(id, 0) }

// learnerFrom returns what is known of a learner. For one that gets no place, that is not kept.
func (f *Fleet) learnerFrom(id uint64, origin roster.Origin) *learner {
	l := f.byID[id]
	if l == nil {
		l = &learner{origin: origin, heard: *f.now}
		if evicted, ok := f.places.Take(id, origin); ok {
			delete(f.byID, evicted)
			f.byID[id] = l
		}
	}
	return l
}

// forgetSilent spares the members. Short terms remove none of those, and only its report shows that one is dead.
func (f *Fleet) forgetSilent(members roster.Roster) {
	for id, l := range f.byID {
		if _, member := members.Member(id); !member && *f.now-l.heard > 2*expireAfter {
			f.places.Free(id, l.origin)
			delete(f.byID, id)
		}
	}
}

func (f *Fleet) attending(l *learner) bool {
	return l != nil && !l.leaving && !l.removed && *f.now-l.heard < learnerLiveWindow
}

// Attendance returns what the other writers should now be told of the learners that this one feeds, or nil.
func (f *Fleet) Attendance(members roster.Roster) *peerpb.Attendance {
	now := *f.now
	full := now >= f.nextAttendance
	if !full && !f.changed {
		return nil
	}
	if f.changed = false; full {
		f.nextAttendance = now + attendanceInterval
		f.forgetSilent(members)
		f.pairReplacements(members)
	}
	attendance := &peerpb.Attendance{}
	f.reports, f.census = make(map[uint64]roster.Report, len(f.byID)), map[model.Role]roster.Census{}
	f.reportUnheard(members)
	lastHeard := f.lastHeardByName(members)
	for _, id := range slices.Sorted(maps.Keys(f.byID)) {
		l := f.byID[id]
		f.reports[id] = roster.Report{Live: f.attending(l), Silence: now - l.heard, Applied: l.applied, Staleness: l.staleness, Build: l.build, Condition: l.condition, Zone: l.zone}
		m, member := members.Member(id)
		if member && f.attending(l) && now >= f.outdatedUntil && l.heard == lastHeard[m.Name] {
			f.census[m.Role] = f.census[m.Role].With(l.condition.Bucket)
		}
		switch {
		case !l.fed || now-l.heard > attendanceInterval:
		case l.leaving:
			attendance.Leaving = append(attendance.Leaving, id)
		case !member:
			attendance.Joining = append(attendance.Joining, l.Proto())
			attendance.JoiningOrigins = append(attendance.JoiningOrigins, uint64(l.origin))
		case full:
			attendance.Reports = append(attendance.Reports, peerpb.NewReport(id, f.reports[id]))
			attendance.ReportOrigins = append(attendance.ReportOrigins, uint64(l.origin))
		}
	}
	if len(attendance.GetReports())+len(attendance.GetJoining())+len(attendance.GetLeaving()) == 0 {
		return nil
	}
	return attendance
}

// lastHeardByName tells a learner that has restarted from its former process, which stays a member for a moment.
func (f *Fleet) lastHeardByName(members roster.Roster) map[string]time.Duration {
	last := make(map[string]time.Duration, len(members.Members))
	for _, m := range members.Members {
		if l := f.byID[m.ID]; l != nil {
			last[m.Name] = max(last[m.Name], l.heard)
		}
	}
	return last
}

// Receive takes another writer's Attendance.
func (f *Fleet) Receive(members roster.Roster, m *peerpb.Attendance) {
	for i, p := range m.GetReports() {
		l, report := f.learnerFrom(p.GetId(), originAt(m.GetReportOrigins(), i)), p.Model()
		if heard := *f.now - report.Silence; heard >= l.heard {
			l.fed, l.heard, l.applied, l.staleness, l.build = false, heard, report.Applied, report.Staleness, report.Build
			l.condition, l.zone = report.Condition, report.Zone
		}
	}
	for i, p := range m.GetJoining() {
		l := f.learnerFrom(p.GetId(), originAt(m.GetJoiningOrigins(), i))
		l.Member, l.fed, l.heard, l.staleness, l.removed = roster.MemberFromProto(p), false, *f.now, model.UnknownStaleness, false
		f.noteJoin(l, members)
	}
	for _, id := range m.GetLeaving() {
		f.learner(id).leaving = true
	}
}

func originAt(origins []uint64, i int) roster.Origin {
	if i >= len(origins) {
		return 0
	}
	return roster.Origin(origins[i])
}

// Enrolment returns the change that brings the roster into line with the fleet, or nil. led is how
// long this node has led.
func (f *Fleet) Enrolment(members roster.Roster, led time.Duration) *logpb.Enrol {
	enrol, attending := &logpb.Enrol{}, map[string]bool{}
	room := roster.MaxMembers - roster.MaxWriters - len(members.Members)
	for _, id := range slices.Sorted(maps.Keys(f.byID)) {
		l := f.byID[id]
		if m, member := members.Member(id); member {
			attending[m.Name] = attending[m.Name] || f.attending(l)
		} else if len(enrol.GetAdd()) < room && f.attending(l) && l.Role != model.Writer && l.Validate() == nil {
			enrol.Add = append(enrol.Add, l.Proto())
		}
	}
	for _, m := range members.Members {
		if m.Role != model.Writer && f.gone(f.byID[m.ID], led, attending[m.Name]) {
			enrol.Remove = append(enrol.Remove, m.ID)
			if l := f.byID[m.ID]; !attending[m.Name] && (l == nil || !l.leaving && !l.removed && !l.replaced) {
				enrol.Silent = append(enrol.Silent, m.ID)
			}
		}
	}
	if len(enrol.GetAdd())+len(enrol.GetRemove()) == 0 {
		return nil
	}
	return enrol
}

// gone reports whether a member has left, has expired, or has a successor. Silence counts
// from the start of the term, so an outage expires nobody. Only this writer's memory knows of a replacement, so that goes into the roster at once.
func (f *Fleet) gone(l *learner, led time.Duration, namesakeAttends bool) bool {
	silence, succeeded := led, namesakeAttends
	if l != nil {
		silence, succeeded = min(silence, *f.now-l.heard), succeeded || l.replaced
	}
	return l != nil && (l.leaving || l.removed) || silence > expireAfter || succeeded && silence > learnerLiveWindow
}

// Lacks reports whether a learner that this node feeds lacks the entry at index.
func (f *Fleet) Lacks(index uint64) bool {
	for _, l := range f.byID {
		if l.fed && f.attending(l) && l.applied < index {
			return true
		}
	}
	return false
}

// fewHidden is a count of hidden deletes that the least node has room for. Each takes about 2 KB, and no node can page those out.
const fewHidden = 8192

// CheckRoomToHide takes the count of deletes that can be undone. It refuses another if they may be what fills a learner's memory.
func (f *Fleet) CheckRoomToHide(members roster.Roster, hidden int) error {
	if hidden < fewHidden {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(f.reports)) {
		if m, member := members.Member(id); member && f.reports[id].Live && f.reports[id].Condition.Full {
			return model.Refuse(model.Overloaded, "the memory of %s is full, and every node remembers %d deletes for an undo: give it more, or make this one final with --erase", m.Name, hidden)
		}
	}
	return nil
}
