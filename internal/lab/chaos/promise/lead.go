package promise

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// checkRoles expects no node ever to report a voter, a leader or a run that is not a writer's,
// or two leaders for one term.
func checkRoles(e evidence, v *Verdict) {
	leaders := map[uint64]string{}
	leads := func(name string, term uint64, witness string) {
		if leaders[term] == "" {
			leaders[term] = name
		}
		v.expect(e.Roles[name] == model.Writer, "%s shows %s leading term %d", witness, name, term)
		v.expect(leaders[term] == name, "%s shows %s leading term %d, which is %s's", witness, name, term, leaders[term])
	}
	for _, s := range e.Statuses {
		for _, name := range s.Voters {
			v.expect(e.Roles[name] == model.Writer, "%s counted %s as a voter at %s", s.Node, name, stamp(s.At))
		}
		if s.Leader != "" {
			leads(s.Leader, s.Term, s.Node+" at "+stamp(s.At))
		}
	}
	for _, r := range e.Runs {
		leads(r.Node, r.Term, "a "+r.Kind)
	}
}

// checkLead judges the lead by its use: new changes are saved.
func checkLead(e evidence, v *Verdict) {
	for _, gap := range e.SaveGaps() {
		v.expect(gap.End.Sub(gap.Start) <= LeadWithin+e.Slack,
			"nothing was saved from %s to %s, with a majority up and connected", stamp(gap.Start), stamp(gap.End))
	}
}

// SaveGaps returns the stretches in which a majority was up and connected and no new change was saved.
func (h *History) SaveGaps() []Interval {
	var saves []Interval
	for _, c := range h.Changes {
		if first := c.Attempts[0]; first.Outcome == Saved {
			saves = append(saves, Interval{first.End, first.End})
		}
	}
	return h.gaps(saves, func(f Fault) bool { return f.Majority != Kept })
}

// MaintenanceGaps returns the stretches in which no maintenance was seen to land, although no fault
// had struck the whole cluster.
func (h *History) MaintenanceGaps() []Interval {
	var runs []Interval
	for _, r := range h.Runs {
		runs = append(runs, Interval{r.Seen, r.Seen})
	}
	return h.gaps(runs, func(f Fault) bool { return f.Majority != Kept || len(f.Targets) == 0 })
}

// gaps returns the time under load that is covered neither by a mark nor by a fault that excuses it.
func (h *History) gaps(marks []Interval, excuses func(Fault) bool) []Interval {
	marks = append(marks, Interval{h.Load.End, forever})
	for _, f := range h.Faults {
		if excuses(f) {
			marks = append(marks, f.Interval)
		}
	}
	slices.SortFunc(marks, func(a, b Interval) int { return a.Start.Compare(b.Start) })
	var gaps []Interval
	covered := h.Load.Start
	for _, m := range marks {
		if m.Start.After(covered) {
			gaps = append(gaps, Interval{covered, m.Start})
		}
		if m.End.After(covered) {
			covered = m.End
		}
	}
	return gaps
}

// checkRefusal expects, with no majority, that nothing is saved, that the nodes which remain
// refuse promptly and explicitly, and that readers go on listing.
func checkRefusal(e evidence, v *Verdict) {
	limit, commands := RefuseWithin+e.Slack, e.commands()
	for _, f := range e.Faults {
		if f.Majority != Lost {
			continue
		}
		for _, attempts := range commands {
			a := attempts[0]
			if f.holds(a.Interval) {
				v.expect(a.Outcome != Saved, "%s saved a change at %s with no majority", a.Node, stamp(a.End))
			}
			noticed := f.holds(Interval{a.Start.Add(-NoticeWithin - e.Slack), a.Start.Add(limit)})
			if took := a.End.Sub(a.Start); noticed && slices.Contains(f.Spared, a.Node) {
				v.expect(a.Reason == model.NoMajority && took <= limit, "with no majority, %s answered a change sent at %s after %v: %s: %s",
					a.Node, stamp(a.Start), took.Round(time.Millisecond), a.Outcome, a.Error)
			}
		}
		for _, l := range e.Listings {
			if f.holds(l.Interval) && l.Asked == (model.Freshness{}) && e.Roles[l.Node] == model.Reader && slices.Contains(f.Spared, l.Node) {
				v.expect(l.Error == "", "with no majority, %s failed a listing at %s: %s", l.Node, stamp(l.Start), l.Error)
			}
		}
	}
}

func (i Interval) holds(other Interval) bool {
	return i.Start.Before(other.Start) && other.End.Before(i.End)
}

// checkRecovery expects every node to survive its faults and, once they end, to play its part
// again with no operator. What such a node answers or decides too early, the other checkers see.
func checkRecovery(e evidence, v *Verdict) {
	v.Checked = len(e.Faults)
	for _, incident := range e.Incidents {
		v.expect(false, "%s", incident)
	}
}
