package check_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/check"
	. "github.com/tidewell-grid/keelson/internal/lab/promise/record" //nolint:revive // the records read as a script
)

const s = time.Second

var origin = time.Unix(1_800_000_000, 0)

type (
	script map[string]*Op
	files  = map[string]uint64
)

func refused(code, reason string) *Failure {
	return &Failure{HTTP: 500, Code: code, Refused: true, Reason: reason}
}

func missing() *Failure { return &Failure{HTTP: 404} }

func point(at Time, value int64) Row {
	return Row{Time: at, Count: 1, Sum: value, Min: value, Max: value}
}

// honest is a small run that keeps every promise, and bears on each.
func honest() script {
	ops := script{}
	add := func(name string, sent float64, op Op) *Op {
		op.Sent = Time(sent * float64(s))
		op.Got, ops[name] = op.Sent+s/10, &op
		for i := range op.Labels {
			op.Labels[i].Sent, op.Labels[i].Term, op.Labels[i].Bounded = op.Sent, 2, true
		}
		return &op
	}
	commit := func(id string, index uint64, remove ...string) Op {
		return Op{Kind: Commit, Node: "w", Table: "c", ID: id, Add: []string{id}, Remove: remove, Index: index, Term: 2}
	}
	confirmed := func(index uint64) []Label { return []Label{{Index: index, Linearizable: true}} }
	run := func(kind, table string, input, index uint64) Run {
		return Run{Kind: kind, Table: table, Node: "writer", WindowStart: origin, WindowEnd: origin.Add(Window - 1), InputIndex: input, Term: 2, Index: index}
	}
	status := func() *NodeStatus {
		members := []Member{{Name: "writer", Role: "writer", Voter: true}, {Name: "reader", Role: "reader"}}
		return &NodeStatus{Name: "writer", Role: "writer", Lead: Lead{Term: 2, Leader: "writer"}, Members: members}
	}
	for i := range 60 {
		add("probe"+Time(i).String(), float64(i), Op{Kind: Ready, Node: "w"})
	}
	add("up", 0, Op{Kind: Event, Text: Up})
	add("status", 0, Op{Kind: Status, Node: "w", Status: status()})
	add("status again", 1, Op{Kind: Status, Node: "w", Status: status()})
	add("head", 1, Op{Kind: Head, Term: 2})
	add("head again", 2, Op{Kind: Head, Term: 2})

	add("a", 1, commit("a", 10))
	add("b", 2, commit("b", 20, "a"))
	add("retry", 3, commit("b", 20, "a"))
	add("conflict", 3, commit("x", 0, "a")).Fail = refused("aborted", "conflict")
	add("doubt", 4, commit("c", 0)).Fail = &Failure{}
	add("reuse", 4, Op{Kind: Forbidden, ID: "a", Fail: refused("invalid_argument", "invalid")})
	add("stale", 3, Op{Kind: List, Table: "c", Want: Want{MaxStaleness: 2 * s}, Listed: 1, Files: files{"a": 10},
		Labels: []Label{{Index: 10, Staleness: 2 * s}, {Index: 10, Staleness: 2 * s}}})
	add("on leader", 3.5, Op{Kind: List, Node: "w", Table: "c", Listed: 1, Files: files{"b": 20}, Labels: confirmed(20)})
	add("watch", 3, Op{Kind: Watch, Table: "c", Changes: []Change{{Index: 10, Add: []string{"a"}}, {Index: 20, Add: []string{"b"}, Remove: []string{"a"}}}})

	add("write", 5, Op{Kind: Write, Table: "l", Block: Block{To: 2 * Slot}, Value: 1})
	add("overwrite", 6, Op{Kind: Write, Table: "l", Block: Block{To: Slot}, Value: 2})
	add("shed", 6.5, Op{Kind: Write, Table: "l", Value: 3, Fail: &Failure{HTTP: 429, Refused: true}})
	add("expiring", 6, Op{Kind: Write, Table: "e", Value: 4})
	add("too old", 6, Op{Kind: Write, Table: "e", Block: Block{From: -2 * time.Hour, To: -2 * time.Hour}, Value: 5, Fail: &Failure{HTTP: 422, Refused: true}})
	add("racing", 6.05, Op{Kind: Query, Table: "l", Block: Block{To: Slot}, Labels: confirmed(35), Rows: []Row{point(0, 2), point(Slot, 2)}})
	add("delete", 7, Op{Kind: Delete, Table: "l", Block: Block{From: 2 * Slot, To: 2 * Slot}, Index: 40})
	add("kept", 8, Op{Kind: Query, Table: "e", Labels: confirmed(45), Rows: []Row{point(0, 4)}})
	add("object", 8, Op{Kind: Object, Value: 9, Size: 9, Labels: confirmed(45)})
	add("d", 9, commit("d", 50))

	add("down", 15, Op{Kind: Event, Text: Down})
	add("no majority", 20, commit("y", 0)).Fail = refused("unavailable", "no_majority")
	add("up again", 30, Op{Kind: Event, Text: Up})
	add("e", 31, commit("e", 60))

	add("last listing", 50, Op{Kind: List, Final: true, Table: "c", Listed: 4, Files: files{"b": 20, "c": 30, "d": 50, "e": 60}, Labels: confirmed(70)})
	add("last raw", 50, Op{Kind: Query, Final: true, Table: "l", Block: Block{To: s}, Labels: confirmed(70), Rows: []Row{point(0, 2), point(Slot, 2)}})
	add("last rollup", 50, Op{Kind: Query, Final: true, Table: RollupOf("l"), Labels: confirmed(70), Rows: []Row{{Count: 2, Sum: 4, Min: 2, Max: 2}}})
	add("expired rollup", 50, Op{Kind: Query, Final: true, Table: RollupOf("e"), Labels: confirmed(70), Rows: []Row{point(0, 4)}})
	add("last runs", 50, Op{Kind: Runs, Final: true, Table: "l", Runs: []Run{run("rollup", "l", 31, 32), run("delete", "l", 40, 41), run("rollup", "l", 40, 42)}})
	add("expired", 50, Op{Kind: Expired, Fail: missing()})
	add("foreign", 50, Op{Kind: Foreign, Value: 9, Size: 9})
	return ops
}

func (ops script) verdicts() []check.Verdict {
	setup := Setup{Origin: origin, Catalogs: []string{"c"}, Lasting: "l", Expiring: "e", Grace: 10 * s}
	return check.All(&Record{Setup: setup, Ops: slices.Collect(maps.Values(ops))}).Promises
}

// plants holds, under words of a promise's name, edits that each break it.
var plants = map[string][]func(script){
	"never lost":        {func(o script) { delete(o["last listing"].Files, "d") }},
	"never applied":     {func(o script) { o["last listing"].Files["y"] = 55 }},
	"used once":         {func(o script) { o["reuse"].Fail = nil }},
	"only live files":   {func(o script) { o["d"].Remove = []string{"a"} }},
	"has a cause":       {func(o script) { o["conflict"].Remove = []string{"b"} }},
	"one leader":        {func(o script) { o["status"].Status.Leader = "other" }},
	"no window":         {func(o script) { o["last runs"].Runs = nil }},
	"lands work":        {func(o script) { o["last runs"].Runs[0].Node = "reader" }},
	"along the log":     {func(o script) { o["last runs"].Runs[0].Term = 1 }},
	"within 10 s":       {func(o script) { o["down"].Sent = 19500 * time.Millisecond }},
	"keeps serving":     {func(o script) { o["on leader"].Fail = refused("unavailable", "no_majority") }},
	"leader confirms":   {func(o script) { o["on leader"].Labels[0].Linearizable = false }},
	"of one index":      {func(o script) { o["stale"].Labels[1].Index = 20 }},
	"honoured at once":  {func(o script) { o["last raw"].Rows = append(o["last raw"].Rows, point(2*Slot, 1)) }},
	"expired objects":   {func(o script) { o["expired"].Fail = nil }},
	"foreign objects":   {func(o script) { o["foreign"].Fail, o["foreign"].Size = missing(), 0 }},
	"no listed object":  {func(o script) { o["object"].Fail = missing() }, func(o script) { o["object"].Size = 8 }},
	"head's term":       {func(o script) { o["head again"].Term = 1 }, func(o script) { o["head again"].Term, o["head again"].Fail = 0, missing() }},
	"only writers":      {func(o script) { o["status"].Status.Members[1].Voter = true }, func(o script) { o["status"].Status.Leader = "reader" }},
	"are linearizable":  {func(o script) { o["on leader"].Labels[0].Index = 19 }, func(o script) { o["e"].Index = 49 }},
	"fresh as labeled":  {func(o script) { o["stale"].Labels[1].Staleness = s / 2 }, func(o script) { o["stale"].Labels[0].Bounded = false }},
	"state at its":      {func(o script) { o["stale"].Labels[0].Index = 20 }, func(o script) { o["stale"].Listed = 2 }},
	"has no gap":        {func(o script) { o["watch"].Changes = o["watch"].Changes[1:] }, func(o script) { slices.Reverse(o["watch"].Changes) }},
	"recovers":          {func(o script) { o["stuck"] = &Op{Kind: Stuck} }, func(o script) { delete(o, "last listing") }},
	"refused as expire": {func(o script) { o["too old"].Fail = nil }, func(o script) { o["too old"].Block = Block{} }},
	"first answer": {
		func(o script) { o["retry"].Index = 21 },
		func(o script) { o["retry"].Fail = refused("aborted", "conflict") },
		func(o script) { o["retry"].Fail = &Failure{HTTP: 400, Code: "failed_precondition"} },
	},
	"latest value": {
		func(o script) { o["last raw"].Rows[0] = point(0, 1) },  // overwritten
		func(o script) { o["last raw"].Rows[0] = point(0, 3) },  // refused
		func(o script) { o["last raw"].Rows[0].Count = 2 },      // counted twice
		func(o script) { o["last raw"].Rows = nil },             // lost
		func(o script) { o["racing"].Rows[1] = point(Slot, 1) }, // half of a write
		func(o script) { o["kept"].Rows = nil },                 // expired early
	},
	"lands once": {
		func(o script) { o["last runs"].Runs[2].InputIndex = 31 },
		func(o script) { o["last runs"].Runs[2].Kind = "delete" },
	},
	"rollups equal": {
		func(o script) { o["last rollup"].Rows[0].Max = 3 },
		func(o script) { o["expired rollup"].Rows = nil },
		func(o script) { o["expired rollup"].Final, o["expired rollup"].Rows[0].Count = false, 2 },
	},
	"confirms nothing": {
		func(o script) { o["no majority"].Fail = nil },
		func(o script) { o["kept"].Sent, o["kept"].Got = 16*s, 17*s },
	},
	"within 2 s": {
		func(o script) { o["no majority"].Got += 5 * s / 2 },
		func(o script) { o["no majority"].Fail.Refused = false },
		func(o script) { o["no majority"].Fail.Refused, o["no majority"].Node = false, "just started" },
	},
	"options are met": {
		func(o script) { o["stale"].Want.MaxStaleness = s },
		func(o script) { o["stale"].Want.MinIndex = 11 },
		func(o script) { o["stale"].Want.Linearizable = true },
	},
}

func TestAnHonestRecordBearsOnEveryPromiseAndKeepsIt(t *testing.T) {
	for _, v := range honest().verdicts() {
		if v.Broken > 0 || v.Observations == 0 {
			t.Errorf("%+v", v)
		}
	}
}

func TestEveryCheckCatchesItsPlantedViolations(t *testing.T) {
	for i, promise := range honest().verdicts() {
		t.Run(promise.Promise, func(t *testing.T) {
			var edits []func(script)
			for words, planted := range plants {
				if strings.Contains(promise.Promise, words) {
					edits = append(edits, planted...)
				}
			}
			if len(edits) == 0 {
				t.Fatal("nothing is planted")
			}
			for n, edit := range edits {
				ops := honest()
				if edit(ops); ops.verdicts()[i].Broken == 0 {
					t.Errorf("plant %d went unnoticed", n)
				}
			}
		})
	}
}
