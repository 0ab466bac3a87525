package check_test

import (
	"maps"
	"slices"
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

func put(key string, term uint64, left float64) *BucketCall {
	return &BucketCall{Left: Time(left * float64(s)), Status: 200, Key: key, Size: 1, Conditional: true, Term: term, Output: key != HeadKey}
}

func point(at Time, value int64) Row {
	return Row{Time: at, Count: 1, Sum: value, Min: value, Max: value}
}

// honest is a small run that keeps every promise, and bears on each. "writer" leads term 2.
// There is no majority from 15 s to 30 s, and only a bare one with no bucket from 32 s to 48 s.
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
	run := func(kind string, input, index uint64) Run {
		return Run{Kind: kind, Table: "l", Node: "writer", WindowStart: origin, WindowEnd: origin.Add(Window - 1), InputIndex: input, Term: 2, Index: index}
	}
	status := func() *NodeStatus {
		members := []Member{{Name: "writer", Role: "writer", Voter: true}, {Name: "reader", Role: "reader"}}
		return &NodeStatus{Name: "writer", Role: "writer", Lead: Lead{Term: 2, Leader: "writer"}, Members: members}
	}
	for i := range 60 {
		add("probe"+Time(i).String(), float64(i), Op{Kind: Ready, Node: "w"})
	}
	add("writer starts", -2, Op{Kind: Started, Node: "w", ID: "writer", Text: "writer"})
	add("reader starts", -2, Op{Kind: Started, Node: "r", ID: "reader", Text: "reader"})
	add("short policy", -3, Op{Kind: Retention, Table: "e", ID: "short", Keep: s, Index: 1})
	add("policy", -2, Op{Kind: Retention, Table: "e", ID: "policy", Keep: 20 * s, Index: 2})
	add("gate", 0.5, Op{Kind: Call, Node: "writer", Call: put(HeadKey, 2, 0.5)})
	add("output", 6, Op{Kind: Call, Node: "writer", Call: put("l_rollup/a", 0, 6)})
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
	add("in part", 5, Op{Kind: Write, Table: "e", Block: Block{First: 2, Last: 2, From: 30 * Slot, To: 31 * Slot}, Value: 6, Fail: &Failure{HTTP: 400, RefusedLines: []int{1}}})
	add("the saved part", 8, Op{Kind: Query, Table: "e", Block: Block{First: 2, Last: 2, From: 30 * Slot, To: 31 * Slot}, Labels: confirmed(45), Rows: []Row{point(31*Slot, 6)}})
	add("racing", 6.05, Op{Kind: Query, Table: "l", Block: Block{To: Slot}, Labels: confirmed(35), Rows: []Row{point(0, 2), point(Slot, 2)}})
	add("resent", 6.7, Op{Kind: Write, Table: "l", Block: Block{To: Slot}, Value: 2, Again: true})
	add("other series", 5, Op{Kind: Write, Table: "e", Block: Block{First: 1, Last: 1}, Value: 16})
	for i, name := range []string{"delete", "delete again"} {
		add(name, 7+float64(i)/2, Op{Kind: Delete, Table: "l", ID: "delete", Block: Block{From: 2 * Slot, To: 2 * Slot}, Erase: true, Index: 40})
	}
	add("all series", 8, Op{Kind: Query, Table: "e", Block: Block{Last: Series - 1}, Labels: confirmed(45), Rows: []Row{{Count: 2, Sum: 20, Min: 4, Max: 16}}})
	add("files", 8, Op{Kind: Files, Table: "l", Labels: confirmed(45), Objects: []File{{Key: "old"}, {Key: "live"}}})
	add("collection", 14, Op{Kind: Call, Node: "writer", Call: &BucketCall{Left: 14 * s, Status: 200, Deletes: []string{"old", "sealed"}}})
	add("slow upload", 4, Op{Kind: Call, Node: "writer", Call: put("slow", 0, 4)})
	add("upload's fault", 5, Op{Kind: Fault, Majority: Kept, Targets: []string{"w"}}).Got = 8 * s
	add("late seal", 14.5, Op{Kind: Call, Node: "writer", Call: put("sealed", 0, 13)}).Call.Size = 0
	add("kept", 8, Op{Kind: Query, Table: "e", Labels: confirmed(45), Rows: []Row{point(0, 4)}})
	add("object", 8, Op{Kind: Object, ID: "any", Value: 9, Size: 9, Labels: confirmed(45)})
	fifth := Block{First: 3, Last: 3, From: 5 * Slot, To: 5 * Slot}
	add("mistaken write", 10, Op{Kind: Write, Table: "l", Block: fifth, Value: 7})
	add("mistake", 11, Op{Kind: Delete, Table: "l", ID: "mistake", Block: fifth, Index: 51})
	add("hidden", 11.5, Op{Kind: Query, Table: "l", Block: fifth, Labels: confirmed(51)})
	add("undo", 11.7, Op{Kind: Undo, Table: "l", ID: "undo", Target: 51, Index: 52})
	add("undone", 12.5, Op{Kind: Query, Table: "l", Block: fifth, Labels: confirmed(55), Rows: []Row{point(5*Slot, 7)}})
	add("vain undo", 12, Op{Kind: Undo, Table: "l", ID: "vain", Target: 40, Fail: refused("failed_precondition", "precondition")})
	add("copy", 9, Op{Kind: Copy, ID: "live", Value: 9, Size: 9, Labels: confirmed(45)})
	add("d", 9, commit("d", 50))

	add("down", 15, Op{Kind: Event, Text: Down})
	add("no majority", 20, commit("y", 0)).Fail = refused("unavailable", "no_majority")
	add("up again", 30, Op{Kind: Event, Text: Up})
	add("outage", 15, Op{Kind: Fault, Majority: Lost, Spared: []string{"r"}}).Got = 30 * s
	add("spared", 21, commit("z", 0)).Fail = refused("unavailable", "no_majority")
	add("spared listing", 21, Op{Kind: List, Node: "r", Table: "c", Listed: 1, Files: files{"b": 20}, Labels: []Label{{Index: 20, Staleness: 18 * s}}})
	ops["spared"].Node = "r"
	add("e", 31, commit("e", 60))
	add("bare", 32, Op{Kind: Fault, Majority: Bare, Spared: []string{"w", "r"}}).Got = 48 * s
	add("no bucket", 40, commit("n", 0)).Fail = refused("unavailable", "no_majority")
	add("last change", 49, commit("o", 0, "a")).Fail = refused("aborted", "conflict")

	add("last listing", 50, Op{Kind: List, Final: true, Table: "c", Listed: 4, Files: files{"b": 20, "c": 30, "d": 50, "e": 60}, Labels: confirmed(70)})
	add("last raw", 50, Op{Kind: Query, Final: true, Table: "l", Block: Block{To: s}, Labels: confirmed(70), Rows: []Row{point(0, 2), point(Slot, 2)}})
	add("last rollup", 50, Op{Kind: Query, Final: true, Table: RollupOf("l"), Labels: confirmed(70), Rows: []Row{{Count: 2, Sum: 4, Min: 2, Max: 2}}})
	add("expired rollup", 50, Op{Kind: Query, Final: true, Table: RollupOf("e"), Labels: confirmed(70), Rows: []Row{point(0, 4)}})
	add("last top", 50, Op{Kind: Query, Final: true, Table: RollupOf(RollupOf("l")), Labels: confirmed(70), Rows: []Row{{Count: 2, Sum: 4, Min: 2, Max: 2}}})
	add("lagging top", 9, Op{Kind: Query, Table: RollupOf(RollupOf("l")), Labels: confirmed(45), WholeUntil: new(Time(0))})
	add("whole top", 12, Op{Kind: Query, Table: RollupOf(RollupOf("e")), Labels: confirmed(55), WholeUntil: new(TopWindow), Rows: []Row{point(0, 4)}})
	add("last runs", 50, Op{Kind: Runs, Final: true, Table: "l", Runs: []Run{run("rollup", 31, 32), run("delete", 40, 41), run("rollup", 40, 42), run("rollup", 52, 53)}})
	add("last files", 50, Op{Kind: Files, Final: true, Table: "l", Labels: confirmed(70), Objects: []File{{Key: "live"}}})
	add("last expiring", 50, Op{Kind: Files, Final: true, Table: "e", Labels: confirmed(70), Objects: []File{{Key: "young", Newest: 40 * s}}})
	add("garbage", 50, Op{Kind: Garbage, ID: "old", Fail: missing()})
	add("seal", 50, Op{Kind: Garbage, ID: "sealed"})
	add("foreign", 50, Op{Kind: Foreign, Value: 9, Size: 9})
	return ops
}

func (ops script) verdicts() []check.Verdict {
	setup := Setup{Origin: origin, Catalogs: []string{"c"}, Lasting: "l", Expiring: "e", Archive: "a", Grace: 10 * s, Horizon: time.Minute, UndoWindow: time.Hour}
	return check.All(&Record{Setup: setup, Ops: slices.Collect(maps.Values(ops))}).Promises
}
