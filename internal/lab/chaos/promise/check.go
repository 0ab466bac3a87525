package promise

import (
	"fmt"
	"time"
)

// The times that Keelson promises.
const (
	// LeadWithin bounds the time without a leader while a majority is up and connected.
	LeadWithin = 10 * time.Second
	// RefuseWithin bounds the wait for a refusal while there is no majority.
	RefuseWithin = 2 * time.Second
	// NoticeWithin bounds the time after a majority is lost in which a change may be left in doubt.
	NoticeWithin = 3 * time.Second
)

// examples is the most violations that one checker describes.
const examples = 5

// Verdict is one checker's result.
type Verdict struct {
	Promise string `json:"promise"`
	// Checked counts the observations that the checker judged.
	Checked    int      `json:"checked"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// expect counts one observation, and describes it if it is a violation.
func (v *Verdict) expect(ok bool, format string, args ...any) {
	v.Checked++
	if ok {
		return
	}
	if v.Violations++; len(v.Examples) < examples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// evidence is a history with what several checkers derive from it.
type evidence struct {
	*History
	ledger   ledger
	points   map[string][]*point
	frontier frontier
}

var checkers = []struct {
	promise string
	check   func(evidence, *Verdict)
}{
	{"P1 a saved change is never lost", checkSaved},
	{"P1 a refused change is never applied", checkRefused},
	{"P1 queries hold each saved point once", checkQueries},
	{"P2 only writers vote and lead", checkRoles},
	{"P3 each window lands once", checkOnce},
	{"P3 no maintenance is skipped", checkCaughtUp},
	{"P3 an old term has no effect", checkFence},
	{"P3 no live object is missing", checkObjects},
	{"P4 a writer leads within 10 s", checkLead},
	{"P4 no majority means explicit refusal", checkRefusal},
	{"P5 leader reads are linearizable", checkLinearizable},
	{"P5 an answer matches its index", checkIndexes},
	{"P5 an answer is as fresh as labeled", checkFreshness},
	{"P5 a watch has no gap", checkWatches},
	{"P6 nodes recover by themselves", checkRecovery},
}

// Check returns the verdict of every checker.
func Check(h *History) []Verdict {
	e := evidence{h, newLedger(h), newPoints(h), newFrontier(h)}
	verdicts := make([]Verdict, len(checkers))
	for i, c := range checkers {
		verdicts[i].Promise = c.promise
		c.check(e, &verdicts[i])
	}
	return verdicts
}

// CaughtUp says what maintenance h.Final still lacks, so that a run knows how long to wait.
func CaughtUp(h *History) error {
	var v Verdict
	if checkCaughtUp(evidence{History: h, points: newPoints(h)}, &v); v.Violations > 0 {
		return fmt.Errorf("maintenance is behind: %s", v.Examples[0])
	}
	return nil
}

// forever is later than anything in a history.
var forever = time.Unix(1<<40, 0)

// stamp formats a time so that it can be found in the nodes' logs.
func stamp(t time.Time) string { return t.Format("15:04:05.000") }

func (r Read) describe() string {
	return fmt.Sprintf("%s's answer on %s at index %d (asked %s)", r.Node, r.Table, r.Label.Index, stamp(r.Start))
}

// saved returns the first attempt that was saved.
func (attempts Attempts) saved() (Attempt, bool) {
	for _, a := range attempts {
		if a.Outcome == Saved {
			return a, true
		}
	}
	return Attempt{}, false
}

// Refused reports whether every attempt was refused, so that none can have been applied.
func (attempts Attempts) Refused() bool {
	for _, a := range attempts {
		if a.Outcome != Refused {
			return false
		}
	}
	return true
}

// effect returns when the attempts may have been applied, and whether they certainly were.
func (attempts Attempts) effect() (during Interval, certain bool) {
	if saved, ok := attempts.saved(); ok {
		return Interval{attempts[0].Start, saved.End}, true
	}
	return Interval{attempts[0].Start, forever}, false
}

// commands returns the attempts of everything that carried an id.
func (h *History) commands() []Attempts {
	var all []Attempts
	for _, c := range h.Changes {
		all = append(all, c.Attempts)
	}
	for _, d := range h.Deletes {
		all = append(all, d.Attempts)
	}
	for _, r := range h.Retentions {
		all = append(all, r.Attempts)
	}
	return all
}

// answers returns the listings and queries that succeeded.
func (h *History) answers() []Read {
	var all []Read
	for _, l := range h.Listings {
		if l.Error == "" {
			all = append(all, l.Read)
		}
	}
	for _, q := range h.Queries {
		if q.Error == "" {
			all = append(all, q.Read)
		}
	}
	return all
}

// floor returns a time such that the answer claims to hold everything saved before it.
func (r Read) floor() time.Time {
	if r.Label.Linearizable {
		return r.Start
	}
	return r.Start.Add(-min(r.Label.Staleness, 1000*time.Hour))
}
