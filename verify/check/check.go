// Package check holds a record against each promise. It does no I/O, and trusts no clock but the recorder's.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/verify/record"
)

// promises are the checks, by the promise's number where it has one.
var promises = []struct {
	name  string
	check func(*history, *Verdict)
}{
	{"P1 a saved change is never lost", savedIsKept},
	{"P1 a refused change is never applied", refusedIsNotApplied},
	{"P1 a retry gets the first answer", retriesAgree},
	{"P1 an id is used once", idsAreUsedOnce},
	{"P1 only live files are removed", removalsAreOfLiveFiles},
	{"P1 a conflict has a cause", conflictsHaveACause},
	{"P1 a point holds its latest value", pointsAreLatest},
	{"P2 only writers vote and lead", onlyWritersVote},
	{"P2 a term has one leader", termsHaveOneLeader},
	{"P3 maintenance lands once", runsLandOnce},
	{"P3 no window is skipped", noWindowIsSkipped},
	{"P3 only a term's leader lands work", leadersLandRuns},
	{"P3 terms never fall along the log", termsRise},
	{"P3 the head's term never falls", headRises},
	{"P3 rollups equal the raw data", rollupsAreRight},
	{"P4 a majority saves within 10 s", majoritySaves},
	{"P4 a minority saves and confirms nothing", minorityDoesNothing},
	{"P4 a minority refuses within 2 s", minorityRefuses},
	{"P4 a ready node keeps serving", readyNodesServe},
	{"P5 changes and confirmed reads are linearizable", linearizable},
	{"P5 the leader confirms every read", leaderConfirms},
	{"P5 a listing is the state at its index", listingsMatchTheirIndex},
	{"P5 pages are of one index", pagesAgree},
	{"P5 an answer is as fresh as labeled", stalenessIsHonest},
	{"P5 read options are met", optionsAreMet},
	{"P5 a watch has no gap", watchesHaveNoGap},
	{"P6 the cluster recovers by itself", clusterRecovers},
	{"a delete is honoured at once", deletesHide},
	{"only expired writes are refused as expired", expiredWritesAreRefused},
	{"no listed object is missing", listedObjectsExist},
	{"expired objects go", expiredObjectsGo},
	{"foreign objects stay", foreignObjectsStay},
}

// Verdict is how one promise fared.
type Verdict struct {
	Promise      string   `json:"promise"`
	Observations int      `json:"observations"`
	Broken       int      `json:"broken"`
	Examples     []string `json:"examples,omitzero"`
}

// observe counts one observation, of which held is true unless it breaks the promise.
func (v *Verdict) observe(held bool, op *record.Op, format string, args ...any) {
	v.Observations++
	if held {
		return
	}
	if v.Broken++; len(v.Examples) < 5 {
		where := fmt.Sprintf("%s %s at %s, %.3f-%.3f s: ", op.Kind, op.Table, op.Node, op.Sent.Seconds(), op.Got.Seconds())
		v.Examples = append(v.Examples, where+fmt.Sprintf(format, args...))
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
}

// All runs every check.
func All(r *record.Record) Report {
	h := newHistory(r)
	report := Report{Operations: len(r.Ops), Terms: len(h.leaders), Events: map[string]int{}}
	for _, promise := range promises {
		verdict := Verdict{Promise: promise.name}
		promise.check(h, &verdict)
		report.Promises = append(report.Promises, verdict)
		report.Broken += min(verdict.Broken, 1)
	}
	for _, event := range h.ops[record.Event] {
		report.Events[event.Text]++
	}
	for _, gap := range h.gaps() {
		report.LongestGap = max(report.LongestGap, (gap.to - gap.from).Round(time.Millisecond).Seconds())
	}
	return report
}

// history is a record with what follows from it.
type history struct {
	record.Setup
	ops      map[record.Kind][]*record.Op // in the order of sending
	changes  []*change
	log      map[string][]*change // the applied changes of each table, by index
	frontier frontier
	leaders  map[uint64]string // by term
	names    map[string]string // by URL
	probes   map[string][]*record.Op
	points   map[slot][]*record.Op // the writes and deletes
}

func newHistory(r *record.Record) *history {
	h := &history{Setup: r.Setup, ops: map[record.Kind][]*record.Op{}}
	for _, op := range sortedBy(r.Ops, func(op *record.Op) record.Time { return op.Sent }) {
		h.ops[op.Kind] = append(h.ops[op.Kind], op)
	}
	h.traceChanges()
	h.traceFrontier()
	h.traceNodes()
	h.tracePoints()
	return h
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
