package promise

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

var epoch = time.Unix(1_800_000_000, 0)

func at(seconds float64) time.Time { return epoch.Add(time.Duration(seconds * float64(time.Second))) }

func around(seconds float64) Interval { return Interval{at(seconds), at(seconds + 0.1)} }

func id(n byte) model.ID { return model.ID{15: n} }

func ids(ns ...byte) (all []model.ID) {
	for _, n := range ns {
		all = append(all, id(n))
	}
	return all
}

func saved(seconds float64, index, term uint64) Attempt {
	return Attempt{Node: "w1", Interval: around(seconds), Outcome: Saved, Position: model.Position{Index: index, Term: term}}
}

func refused(seconds float64, reason model.Reason) Attempt {
	return Attempt{Node: "r1", Interval: around(seconds), Outcome: Refused, Reason: reason}
}

func unknown(seconds float64) Attempt {
	return Attempt{Node: "w1", Interval: around(seconds), Outcome: Unknown}
}

// read is linearizable if it has no staleness.
func read(table string, seconds float64, index uint64, staleness time.Duration) Read {
	label := model.Read{Position: model.Position{Index: index}, Staleness: staleness, Linearizable: staleness == 0}
	return Read{Node: "r1", Table: table, Interval: around(seconds), Label: label}
}

func put(node string, seconds float64, key string, term uint64) Call {
	return Call{
		Node: node, Sent: at(seconds), Interval: around(seconds), Status: 200,
		Key: key, Size: 1, Conditional: true, Term: term, Output: key != HeadKey,
	}
}

// sound returns a history that keeps every promise, with the cases that come closest to breaking
// one. w1 leads term 1, the majority is lost from 4 s to 20 s, and w2 leads term 2.
func sound() *History {
	t0, t1, t2 := epoch.UnixNano(), epoch.UnixNano()+1, epoch.UnixNano()+2
	window := model.Span{Min: t0, Max: t2}
	last := Listing{read("ledger", 25, 50, 0), []File{{id(2), 20}, {id(5), 30}, {id(6), 40}}}
	rollup := Query{read("rolled", 26, 50, 0), window, []Row{{t0, 2, 9}}}
	live := model.File{ID: id(11), Key: "raw/" + id(11).String(), Table: "raw", Span: window, Bytes: 100}
	return &History{
		Setup: Setup{
			Roles:   map[string]model.Role{"w1": model.Writer, "w2": model.Writer, "r1": model.Reader},
			Rollups: map[string]string{"raw": "rolled"}, Window: 2 * time.Second,
		},
		Load: Interval{at(0), at(24)},
		Changes: []Change{
			{id(101), "ledger", ids(1), nil, Attempts{saved(1, 10, 1), saved(1.5, 10, 1)}},
			{id(102), "ledger", ids(2), ids(1), Attempts{saved(2, 20, 1)}},
			{id(103), "ledger", ids(3), ids(1), Attempts{refused(2.5, model.Conflict)}},
			{id(104), "ledger", ids(4), nil, Attempts{refused(10, model.NoMajority)}},
			{id(105), "ledger", ids(5), nil, Attempts{unknown(4.5), refused(11, model.NoMajority)}},
			{id(106), "ledger", ids(6), nil, Attempts{saved(22, 40, 2)}},
		},
		Listings: []Listing{
			{read("ledger", 1.7, 12, 0), []File{{id(1), 10}}},
			{read("ledger", 12, 15, 11*time.Second), []File{{id(1), 10}}},
			{read("raw", 3, 25, 0), []File{{id(10), 21}}},
			{read("raw", 26, 50, 0), []File{{id(11), 45}}},
			last,
		},
		Watches: []Watch{{"r1", "ledger", 5, []Event{{10, ids(1), nil}, {20, ids(2), ids(1)}, {30, ids(5), nil}}}},
		Writes: []Write{
			{"raw", []Point{{t0, 0, 1}, {t1, 1, 2}, {t2, 0, 4}}, saved(1, 0, 0)},
			{"raw", []Point{{t2, 0, 8}}, saved(3, 0, 0)},
			{"raw", []Point{{t0, 0, 16}}, refused(3, model.Overloaded)},
		},
		Deletes:    []Delete{{"raw", 1, window, Attempts{saved(22.5, 42, 2)}}},
		Retentions: []Retention{{"raw", time.Second, Attempts{saved(-2, 2, 1)}}, {"raw", time.Hour, Attempts{saved(-1, 3, 1)}}},
		Queries: []Query{
			{read("raw", 3.5, 25, time.Second), window, []Row{{t0, 1, 1}, {t1, 1, 2}, {t2, 1, 4}}},
			{read("raw", 26, 50, 0), window, []Row{{t0, 1, 1}, {t2, 1, 8}}},
			rollup,
		},
		Statuses: []Status{{"r1", at(1), 1, "w1", []string{"w1", "w2"}}, {"r1", at(22), 2, "w2", []string{"w1", "w2"}}},
		Runs: []Run{
			{"rollup", "raw", "w1", t0, 21, model.Position{Index: 24, Term: 1}, at(3)},
			{"rollup", "raw", "w2", t0, 42, model.Position{Index: 44, Term: 2}, at(23)},
		},
		Calls: []Call{
			put("w1", 2, HeadKey, 1), put("w1", 2.5, "rolled/a", 0), put("w2", 21, HeadKey, 2), put("w2", 23.5, "rolled/b", 0),
			{Node: "w2", Interval: around(23), Status: 200, Deletes: []string{"raw/" + id(10).String() + ".parquet"}},
		},
		Faults: []Fault{{Interval: Interval{at(4), at(20)}, Majority: Lost, Spared: []string{"r1"}}},
		Final:  Final{Listings: []Listing{last}, Rollups: []Query{rollup}, Objects: map[string]int64{live.Key: 100}, Live: []model.File{live}},
	}
}

// plants holds, for a word from the name of each checker, the bugs that it must catch.
var plants = map[string]map[string]func(*History){
	"never lost": {
		"a saved file is gone":    func(h *History) { h.Final.Listings[0].Files = h.Final.Listings[0].Files[1:] },
		"a retry applies it anew": func(h *History) { h.Changes[0].Attempts[1].Index++ },
	},
	"never applied": {
		"a refused file shows":      func(h *History) { h.Listings[4].Files = append(h.Listings[4].Files, File{id(4), 35}) },
		"a file is removed twice":   func(h *History) { h.Changes[2].Attempts[0] = saved(2.5, 22, 1) },
		"a conflict with no rival":  func(h *History) { h.Changes[2].Remove = ids(2) },
		"applied after its refusal": func(h *History) { h.Changes[4].Attempts[1].Reason = model.Conflict },
	},
	"saved point": {
		"a point is lost":            func(h *History) { h.Queries[1].Rows = h.Queries[1].Rows[1:] },
		"a point counts twice":       func(h *History) { h.Queries[1].Rows[0].Count++ },
		"the earlier value wins":     func(h *History) { h.Queries[1].Rows[1].Sum = 4 },
		"a refused write shows":      func(h *History) { h.Queries[1].Rows[0].Sum = 16 },
		"a deleted point returns":    func(h *History) { h.Queries[1].Rows = append(h.Queries[1].Rows, h.Queries[0].Rows[1]) },
		"a point comes from nowhere": func(h *History) { h.Queries[1].Rows = append(h.Queries[1].Rows, Row{7, 1, 1}) },
		"older than its label":       func(h *History) { h.Queries[0].Label.Staleness = time.Millisecond },
	},
	"only writers": {
		"a reader votes":         func(h *History) { h.Statuses[0].Voters[1] = "r1" },
		"a reader leads":         func(h *History) { h.Statuses = append(h.Statuses, Status{Term: 3, Leader: "r1"}) },
		"a term has two leaders": func(h *History) { h.Statuses[1].Term = 1 },
	},
	"lands once": {
		"a window lands twice":    func(h *History) { h.Runs[1].InputIndex = 21 },
		"two revisions both show": func(h *History) { h.Queries[2].Rows = []Row{{epoch.UnixNano(), 5, 16}} },
	},
	"skipped": {
		"a window is skipped":       func(h *History) { h.Final.Rollups[0].Rows = nil },
		"a delete is not rolled up": func(h *History) { h.Final.Rollups[0].Rows = []Row{{epoch.UnixNano(), 3, 11}} },
		"an expired file stays":     func(h *History) { h.Retentions[1].Keep = time.Second },
		"a delete stays pending":    func(h *History) { h.Final.Live[0].PendingDeletes = make([]model.Delete, 1) },
		"garbage stays":             func(h *History) { h.Final.Objects[h.Calls[4].Deletes[0]] = 100 },
		"a dead key is sealed":      func(h *History) { h.Final.Objects[h.Calls[4].Deletes[0]] = 0 },
	},
	"old term": {
		"an old gate passes":       func(h *History) { h.Calls = append(h.Calls, put("w1", 22, HeadKey, 1)) },
		"an old output is let in":  func(h *History) { h.Calls[1].Interval = around(23.5) },
		"an old job lands":         func(h *History) { h.Runs[0].Index = 43 },
		"the gate is skipped":      func(h *History) { h.Calls[2].Status = 412 },
		"a write is unconditional": func(h *History) { h.Calls[1].Conditional = false },
		"the head is deleted":      func(h *History) { h.Calls[4].Deletes = []string{HeadKey} },
	},
	"live object": {
		"a live object is deleted": func(h *History) { h.Calls[4].Deletes = []string{h.Final.Live[0].Key} },
		"a live object is absent":  func(h *History) { h.Final.Objects = nil },
		"a live object is empty":   func(h *History) { h.Final.Objects[h.Final.Live[0].Key] = 0 },
	},
	"within 10 s": {
		"a majority elects nobody": func(h *History) { h.Faults[0].Majority = Kept },
		"nobody leads at the end":  func(h *History) { h.Load.End = at(33) },
	},
	"explicit refusal": {
		"a minority saves":       func(h *History) { h.Changes[4].Attempts = Attempts{saved(4.5, 30, 1)} },
		"the answer is vague":    func(h *History) { h.Changes[3].Attempts[0].Reason = "" },
		"the refusal is late":    func(h *History) { h.Changes[3].Attempts[0].End = at(12.1) },
		"a reader stops serving": func(h *History) { h.Listings[1].Error = "no leader" },
	},
	"linearizable": {
		"a deposed leader answers":      func(h *History) { h.Listings[1].Label.Linearizable = true },
		"a read sees the future":        func(h *History) { h.Listings[0].Files = []File{{id(2), 20}} },
		"indexes run against the clock": func(h *History) { h.Changes[1].Attempts[0].Interval = around(0.5) },
	},
	"its index": {
		"older than its index": func(h *History) { h.Listings[1].Label.Index = 20 },
	},
	"as labeled": {
		"staleness is understated": func(h *History) { h.Listings[1].Label.Staleness = 5 * time.Second },
		"minIndex is ignored":      func(h *History) { h.Listings[1].Asked.MinIndex = 20 },
		"maxStaleness is ignored":  func(h *History) { h.Listings[1].Asked.MaxStaleness = new(time.Second) },
		"linearizable is ignored":  func(h *History) { h.Listings[1].Asked.Linearizable = true },
	},
	"watch": {
		"an event is skipped":   func(h *History) { h.Watches[0].Events = slices.Delete(h.Watches[0].Events, 1, 2) },
		"an event is repeated":  func(h *History) { h.Watches[0].After = 10 },
		"a removal is left out": func(h *History) { h.Watches[0].Events[1].Remove = nil },
	},
	"recover": {
		"a node stays down": func(h *History) { h.Incidents = []string{"w1 ended by itself"} },
	},
}

func TestSoundHistoryPassesEveryChecker(t *testing.T) {
	for _, v := range Check(sound()) {
		if v.Violations > 0 || v.Checked == 0 {
			t.Errorf("%+v", v)
		}
	}
}

func TestEachCheckerCatchesItsPlantedViolations(t *testing.T) {
	for i, checker := range checkers {
		planted := 0
		for word, bugs := range plants {
			if !strings.Contains(checker.promise, word) {
				continue
			}
			for name, plant := range bugs {
				planted++
				h := sound()
				if plant(h); Check(h)[i].Violations == 0 {
					t.Errorf("%q misses that %s", checker.promise, name)
				}
			}
		}
		if planted == 0 {
			t.Errorf("%q has no planted violation", checker.promise)
		}
	}
}
