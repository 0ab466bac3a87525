// Package check holds a record against each promise. It does no I/O, and trusts no clock but the recorder's.
// It shares no code with Keelson.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

type check struct {
	name  string // starts with the promise's number, where it has one
	judge func(*history, *Verdict)
}

// headings holds every check, under the heading that sums it up.
var headings = []struct {
	name   string
	checks []check
}{
	{"P1 a saved change is never lost", []check{
		{"P1 a saved change is never lost", savedIsKept},
		{"P1 a retry gets the first answer", retriesAgree},
		{"P1 an id is used once", idsAreUsedOnce},
	}},
	{"P1 a refused change is never applied", []check{
		{"P1 a refused change is never applied", refusedIsNotApplied},
		{"P1 only live files are removed", removalsAreOfLiveFiles},
		{"P1 a conflict has a cause", conflictsHaveACause},
	}},
	{"P1 queries hold each saved point once", []check{
		{"P1 a point holds its latest value", pointsAreLatest},
		{"a delete is honoured at once", deletesHide},
		{"only expired writes are refused as expired", expiredWritesAreRefused},
	}},
	{"P2 only writers vote and lead", []check{
		{"P2 only writers vote and lead", onlyWritersVote},
		{"P2 a term has one leader", termsHaveOneLeader},
	}},
	{"P3 each window lands once", []check{
		{"P3 maintenance lands once", runsLandOnce},
		{"P3 rollups equal the raw data", rollupsAreRight},
		{"P3 a rollup is as whole as it says", rollupsAreAsWholeAsLabeled},
	}},
	{"P3 no maintenance is skipped", []check{
		{"P3 no window is skipped", noWindowIsSkipped},
		{"P3 no retention or delete is left undone", nothingIsOverdue},
		{"expired objects go", garbageGoes},
	}},
	{"P3 an old term has no effect", []check{
		{"P3 only a term's leader lands work", leadersLandRuns},
		{"P3 terms never fall along the log", termsRise},
		{"P3 the head's term never falls", headRises},
		{"P3 every write to the bucket is conditional", writesAreConditional},
		{"P3 the bucket refuses an old term", oldTermsAreFenced},
		{"P3 all work passes the gate", runsPassTheGate},
	}},
	{"P3 no live object is missing", []check{
		{"no listed object is missing", listedObjectsExist},
		{"foreign objects stay", foreignObjectsStay},
	}},
	{"P4 a writer leads within 10 s", []check{
		{"P4 a majority saves within 10 s", majoritySaves},
	}},
	{"P4 no majority means explicit refusal", []check{
		{"P4 a minority saves and confirms nothing", minorityDoesNothing},
		{"P4 a minority refuses within 2 s", minorityRefuses},
		{"P4 spared nodes save or refuse, and serve", sparedNodesAnswer},
		{"P4 a ready node keeps serving", readyNodesServe},
	}},
	{"P5 leader reads are linearizable", []check{
		{"P5 changes and confirmed reads are linearizable", linearizable},
		{"P5 porcupine finds an order", porcupineFindsAnOrder},
		{"P5 the leader confirms every read", leaderConfirms},
	}},
	{"P5 an answer matches its index", []check{
		{"P5 a listing is the state at its index", listingsMatchTheirIndex},
		{"P5 pages are of one index", pagesAgree},
	}},
	{"P5 an answer is as fresh as labeled", []check{
		{"P5 an answer is as fresh as labeled", stalenessIsHonest},
		{"P5 read options are met", optionsAreMet},
	}},
	{"P5 a watch has no gap", []check{
		{"P5 a watch has no gap", watchesHaveNoGap},
	}},
	{"P6 nodes recover by themselves", []check{
		{"P6 the cluster recovers by itself", clusterRecovers},
	}},
	{"a mistake can be undone", []check{
		{"an undo within the window is saved", undosAreInTime},
		{"an undo brings the points back", undosBringPointsBack},
		{"a delete that is final at once stays", finalDeletesStay},
	}},
	{"a standby has what it is said to have", []check{
		{"a standby has each file up to its index", copiesExist},
	}},
}

// Verdict is how one promise fared.
type Verdict struct {
	Promise      string   `json:"promise"`
	Observations int      `json:"observations"`
	Broken       int      `json:"broken"`
	Examples     []string `json:"examples,omitzero"`
	// Heading sums up this check and its neighbours.
	Heading string `json:"-"`

	describe func(*record.Op) string
}

// observe counts one observation, of which held is true unless it breaks the promise.
func (v *Verdict) observe(held bool, op *record.Op, format string, args ...any) {
	v.Observations++
	if held {
		return
	}
	if v.Broken++; len(v.Examples) < 5 {
		v.Examples = append(v.Examples, v.describe(op)+": "+fmt.Sprintf(format, args...))
	}
}

// Report is the outcome of all checks.
type Report struct {
	Broken     int            `json:"broken"` // promises
	Operations int            `json:"operations"`
	Terms      int            `json:"terms"`
	LongestGap float64        `json:"longestGapSeconds"` // without a save, while a majority was certainly up
	Events     map[string]int `json:"events"`
	Promises   []Verdict      `json:"promises"`

	// Load is when changes were sent. The gaps are the longest times in it without a new save, and
	// without maintenance, while either was owed.
	Load, SaveGap, MaintenanceGap Span `json:"-"`
	// Runs counts the effects of maintenance by kind.
	Runs map[string]int `json:"-"`
}

// All runs every check.
func All(r *record.Record) Report {
	h := newHistory(r)
	report := Report{
		Operations: len(r.Ops), Terms: len(h.leaders), Events: map[string]int{}, Runs: map[string]int{},
		Load: h.load(), SaveGap: longest(h.saveGaps()), MaintenanceGap: longest(h.maintenanceGaps()),
	}
	report.LongestGap = report.SaveGap.Length().Round(time.Millisecond).Seconds()
	for _, heading := range headings {
		for _, c := range heading.checks {
			verdict := Verdict{Promise: c.name, Heading: heading.name, describe: h.describe}
			c.judge(h, &verdict)
			report.Promises = append(report.Promises, verdict)
			report.Broken += min(verdict.Broken, 1)
		}
	}
	for _, event := range slices.Concat(h.ops[record.Event], h.ops[record.Fault]) {
		report.Events[event.Text]++
	}
	for _, r := range h.runs {
		report.Runs[r.Kind]++
	}
	return report
}

// history is a record with what follows from it.
type history struct {
	record.Setup
	ops        map[record.Kind][]*record.Op // in the order of sending
	changes    []*change
	deletes    []*change
	retentions []*change
	undos      []*change
	undoOf     map[uint64]*change   // by the index of the delete
	log        map[string][]*change // the applied changes of each table, by index
	runs       []run                // by index
	frontier   frontier
	leaders    map[uint64]string // by term
	names      map[string]string // by URL
	probes     map[string][]*record.Op
	points     map[slot][]*record.Op // the writes and deletes
}

func newHistory(r *record.Record) *history {
	h := &history{Setup: r.Setup, ops: map[record.Kind][]*record.Op{}}
	for _, op := range sortedBy(r.Ops, func(op *record.Op) record.Time { return op.Sent }) {
		h.ops[op.Kind] = append(h.ops[op.Kind], op)
	}
	h.traceChanges()
	h.traceUndos()
	h.traceRuns()
	h.traceFrontier()
	h.traceNodes()
	h.tracePoints()
	return h
}

// describe gives the time of day, so that an op can be found in the nodes' logs.
func (h *history) describe(op *record.Op) string {
	what := strings.Fields(fmt.Sprint(op.Kind, " ", op.Table, " ", cmp.Or(h.names[op.Node], op.Node)))
	return fmt.Sprintf("%s at %s for %v", strings.Join(what, " "), h.Origin.Add(op.Sent).Format("15:04:05.000"), (op.Got - op.Sent).Round(time.Millisecond))
}

// succeeded returns the successful ops of some kinds.
func (h *history) succeeded(kinds ...record.Kind) (ops []*record.Op) {
	for _, kind := range kinds {
		for _, op := range h.ops[kind] {
			if op.OK() {
				ops = append(ops, op)
			}
		}
	}
	return ops
}

func sortedBy[T any, K cmp.Ordered](items []T, key func(T) K) []T {
	return slices.SortedStableFunc(slices.Values(items), func(a, b T) int { return cmp.Compare(key(a), key(b)) })
}
