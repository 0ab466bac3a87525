package check_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	. "github.com/tidewell-grid/keelson/internal/lab/promise/record" //nolint:revive // the records read as a script
)

// plants holds, under words of a check's name, the bugs that it must catch.
var plants = map[string]map[string]func(script){
	"never lost": {
		"a saved file is gone":              func(o script) { delete(o["last listing"].Files, "d") },
		"a file that was only seen is gone": func(o script) { o["on leader"].Files["c"] = 30; delete(o["last listing"].Files, "c") },
	},
	"first answer": {
		"a retry applies it anew":         func(o script) { o["retry"].Index = 21 },
		"a saved change meets a conflict": func(o script) { o["retry"].Fail = refused("aborted", "conflict") },
		"an id is forgotten early":        func(o script) { o["retry"].Fail = &Failure{HTTP: 400, Code: "failed_precondition"} },
		"a delete is applied twice":       func(o script) { o["delete again"].Index++ },
	},
	"used once": {
		"an id takes another body": func(o script) { o["reuse"].Fail = nil },
	},
	"never applied": {
		"a refused file shows": func(o script) { o["last listing"].Files["y"] = 55 },
	},
	"only live files": {
		"a file is removed twice": func(o script) { o["d"].Remove = []string{"a"} },
	},
	"has a cause": {
		"a conflict has no rival": func(o script) { o["conflict"].Remove = []string{"b"} },
	},
	"latest value": {
		"the earlier value wins":                     func(o script) { o["last raw"].Rows[0] = point(0, 1) },
		"a refused write shows":                      func(o script) { o["last raw"].Rows[0] = point(0, 3) },
		"a refused line shows":                       func(o script) { o["the saved part"].Rows = []Row{point(30*Slot, 6), point(31*Slot, 6)} },
		"a saved line is lost":                       func(o script) { o["the saved part"].Rows = nil },
		"a point counts twice":                       func(o script) { o["last raw"].Rows[0].Count = 2 },
		"a row is repeated":                          func(o script) { o["kept"].Rows = append(o["kept"].Rows, point(0, 4)) },
		"points are lost":                            func(o script) { o["last raw"].Rows = nil },
		"half of a write shows":                      func(o script) { o["racing"].Rows[1] = point(Slot, 1) },
		"a point expires early, or by an old policy": func(o script) { o["kept"].Rows = nil },
		"a point comes from nowhere":                 func(o script) { o["last raw"].Rows = append(o["last raw"].Rows, point(7, 1)) },
		"a series is left out":                       func(o script) { o["all series"].Rows[0] = point(0, 4) },
		"an answer is older than its label": func(o script) {
			o["kept"].Table, o["kept"].Rows[0], o["kept"].Labels[0] = "l", point(0, 1), Label{Sent: 8 * s, Index: 45, Bounded: true, Staleness: s}
		},
	},
	"honoured at once": {
		"a point returns before its undo": func(o script) { o["hidden"].Rows = []Row{point(5*Slot, 7)} },
		"a refused undo has an effect":    func(o script) { o["undo"].Fail = refused("unavailable", "no_majority") },
		"a deleted point returns":         func(o script) { o["last raw"].Rows = append(o["last raw"].Rows, point(2*Slot, 1)) },
	},
	"within the window": {
		"an undo is refused as too late": func(o script) { o["undo"].Fail = refused("failed_precondition", "precondition") },
	},
	"points back": {
		"a point stays hidden": func(o script) { o["undone"].Rows = nil },
	},
	"final at once": {
		"an erasure is undone": func(o script) { o["vain undo"].Fail, o["vain undo"].Index = nil, 54 },
	},
	"up to its index": {
		"an object is absent":    func(o script) { o["copy"].Fail, o["copy"].Size = missing(), 0 },
		"an object is cut short": func(o script) { o["copy"].Size-- },
	},
	"refused as expired": {
		"an old point is saved":          func(o script) { o["too old"].Fail = nil },
		"a fresh point is refused":       func(o script) { o["too old"].Block, o["short policy"].Keep = Block{}, time.Hour },
		"a table with no policy refuses": func(o script) { o["too old"].Table = "l" },
	},
	"only writers": {
		"a reader votes":               func(o script) { o["status"].Status.Members[1].Voter = true },
		"a reader leads":               func(o script) { o["status"].Status.Leader = "reader" },
		"a stranger leads":             func(o script) { o["status"].Status.Leader = "other" },
		"a reader passes for a writer": func(o script) { o["writer starts"].Text = "reader" },
		"a reader lands work":          func(o script) { o["last runs"].Runs[0].Node = "reader" },
	},
	"one leader": {
		"a term has two": func(o script) { o["status"].Status.Leader = "other" },
	},
	"lands once": {
		"a window lands twice": func(o script) { o["last runs"].Runs[2].InputIndex = 31 },
		"a stripe lands twice": func(o script) { r := o["last runs"].Runs; r[2].InputIndex, r[2].Striping.Stripes = 31, 4 },
		"a delete lands twice": func(o script) { o["last runs"].Runs[2].Kind = "delete" },
	},
	"rollups equal": {
		"a maximum is wrong":         func(o script) { o["last rollup"].Rows[0].Max = 3 },
		"a window is missing":        func(o script) { o["last rollup"].Rows = nil },
		"a delete is not rolled up":  func(o script) { o["last rollup"].Rows[0] = Row{Count: 3, Sum: 5, Min: 1, Max: 2} },
		"expiry shrinks a rollup":    func(o script) { o["expired rollup"].Rows = nil },
		"two revisions both show":    func(o script) { o["expired rollup"].Final, o["expired rollup"].Rows[0].Count = false, 2 },
		"the top tier lacks a point": func(o script) { o["last top"].Rows[0] = point(0, 2) },
	},
	"as whole as": {
		"a top tier lands before the one below": func(o script) { o["whole top"].Rows = nil },
		"a lagging tier claims to be whole":     func(o script) { o["lagging top"].WholeUntil = new(TopWindow) },
		"a deleted point still counts": func(o script) {
			o["lagging top"].WholeUntil, o["lagging top"].Rows = new(TopWindow), []Row{{Count: 3, Sum: 5, Min: 1, Max: 2}}
		},
	},
	"no window": {
		"nothing lands": func(o script) { o["last runs"].Runs = nil },
		"only other stripes land": func(o script) {
			for i := range o["last runs"].Runs {
				o["last runs"].Runs[i].Striping = Striping{Tag: "series", Stripes: ^StripeOf(0)}
			}
		},
	},
	"left undone": {
		"an expired file stays":  func(o script) { o["last expiring"].Objects[0].Newest = 20 * s },
		"a delete stays pending": func(o script) { o["last files"].Objects[0].Deleting = true },
	},
	"expired objects": {
		"garbage stays":                    func(o script) { o["garbage"].Fail, o["garbage"].Size = nil, 9 },
		"a dead key is sealed":             func(o script) { o["late seal"].Call.Left = 14400 * time.Millisecond },
		"nobody has sealed it":             func(o script) { delete(o, "late seal") },
		"it was emptied and never deleted": func(o script) { o["collection"].Call.Deletes = []string{"old"} },
	},
	"lands work": {
		"a follower does":                       func(o script) { o["last runs"].Runs[0].Node = "reader" },
		"two do in a term that no status shows": func(o script) { r := o["last runs"].Runs; r[1].Term, r[2].Term, r[2].Node = 3, 3, "other" },
	},
	"along the log": {
		"an old job lands": func(o script) { o["last runs"].Runs[0].Term = 1 },
	},
	"head's term": {
		"it is read lower":   func(o script) { o["head again"].Term = 1 },
		"it vanishes":        func(o script) { o["head again"].Term, o["head again"].Fail = 0, missing() },
		"an old gate passes": func(o script) { o["output"].Call = put(HeadKey, 1, 6) },
		"a trial empties it": func(o script) { o["output"].Call = put(HeadKey, 0, 6); o["output"].Call.Size = 0 },
	},
	"is conditional": {
		"one is not":          func(o script) { o["output"].Call.Conditional = false },
		"the head is deleted": func(o script) { o["collection"].Call.Deletes = []string{HeadKey} },
	},
	"refuses an old term": {
		"an old output is let in": func(o script) { o["gate"].Call.Term, o["output"].Sent = 1, 51*s },
		"it overtakes the seal": func(o script) {
			o["takeover"] = &Op{Kind: Call, Node: "other", Sent: 4 * s, Got: 5 * s, Call: put(HeadKey, 3, 4)}
		},
	},
	"passes the gate": {
		"the gate is skipped": func(o script) { o["gate"].Call.Status = 412 },
	},
	"no listed object": {
		"it goes within the grace":      func(o script) { o["object"].Fail = missing() },
		"it is cut short":               func(o script) { o["object"].Size = 8 },
		"it is absent and stays listed": func(o script) { o["object"].ID, o["object"].Got, o["object"].Fail = "live", 40*s, missing() },
		"it is deleted while live":      func(o script) { o["collection"].Call.Deletes = []string{"live"} },
		"a prompt query misses it": func(o script) {
			o["kept"].Want.Linearizable, o["kept"].Fail = true, refused("failed_precondition", "object_gone")
		},
	},
	"foreign objects": {
		"one is deleted": func(o script) { o["foreign"].Fail, o["foreign"].Size = missing(), 0 },
	},
	"within 10 s": {
		"a majority elects nobody":                func(o script) { o["down"].Sent, o["outage"].Sent = 19500*time.Millisecond, 19500*time.Millisecond },
		"a fault that keeps the majority excuses": func(o script) { o["bare"].Majority = Kept },
		"nobody leads at the end":                 func(o script) { o["last change"].Sent = 59 * s },
	},
	"confirms nothing": {
		"a minority saves":                 func(o script) { o["no majority"].Fail = nil },
		"only a fault says that it is one": func(o script) { o["no majority"].Fail, o["down"].Text = nil, Unsure },
		"a minority deletes":               func(o script) { delete(o, "delete again"); o["delete"].Sent, o["delete"].Got = 16*s, 17*s },
		"a minority confirms a read":       func(o script) { o["kept"].Sent, o["kept"].Got = 16*s, 17*s },
	},
	"within 2 s": {
		"the refusal is late":   func(o script) { o["no majority"].Got += 5 * s / 2 },
		"the answer is vague":   func(o script) { o["no majority"].Fail.Refused = false },
		"a new node's is vague": func(o script) { o["no majority"].Fail.Refused, o["no majority"].Node = false, "just started" },
	},
	"spared nodes": {
		"the reason is another":          func(o script) { o["spared"].Fail.Reason = "unreachable" },
		"the refusal is late":            func(o script) { o["spared"].Got += 2 * s },
		"a reader stops serving":         func(o script) { o["spared listing"].Fail = &Failure{Unsent: true} },
		"a bare majority leaves a doubt": func(o script) { o["no bucket"].Fail = &Failure{} },
		"a bare majority refuses late":   func(o script) { o["no bucket"].Got += 2 * s },
	},
	"keeps serving": {
		"it fails a listing": func(o script) { o["on leader"].Fail = refused("unavailable", "no_majority") },
		"it fails one in a fault of a reader": func(o script) {
			o["on leader"].Fail = refused("unavailable", "no_majority")
			o["upload's fault"].Sent, o["upload's fault"].Targets = 0, []string{"r"}
		},
		"it fails one in a fault of one follower of three": func(o script) { o.refuseBeside(3, "w2") },
		"it fails one in faults of two followers of five":  func(o script) { o.refuseBeside(5, "w2", "w3") },
		"it fails one with a writer to spare, as the bucket stalls": func(o script) {
			o.refuseBeside(5, "w2")
			o["slow upload"].Sent = 3 * s
		},
		"it fails one as only a faulty writer's way to the bucket is slow": func(o script) {
			o.refuseBeside(3, "w2")
			o["slow upload"].Node, o["slow upload"].Call.Left = "w2", 3*s
		},
		"it fails one with a majority beside a starved follower": func(o script) {
			o.refuseBeside(5, "w2")
			o.holdUpThird(3*s, 4500*time.Millisecond)
		},
		"it fails one after a follower was starved": func(o script) {
			o.refuseBeside(3, "w2")
			o.holdUpThird(s, 3*s)
		},
		"it fails one as a follower is only a little slow": func(o script) {
			o.refuseBeside(3, "w2")
			o.holdUpThird(3*s, 3900*time.Millisecond)
		},
		"it fails one in a fault, before its term": func(o script) {
			o["on leader"].Fail, o["outage"].Sent = refused("unavailable", "no_majority"), 0
			o["kept"].Labels[0].Term = 1
		},
		"it fails one in a fault, for another reason": func(o script) {
			o["on leader"].Fail, o["outage"].Sent = refused("unavailable", "stale"), 0
		},
	},
	"are linearizable": {
		"a deposed leader answers":      func(o script) { o["on leader"].Labels[0].Index = 19 },
		"indexes run against the clock": func(o script) { o["e"].Index = 49 },
		"a read sees the future":        func(o script) { o["on leader"].Sent, o["on leader"].Got = s, 3*s/2 },
	},
	"porcupine": {
		"a deposed leader answers":      func(o script) { o["stale"].Labels[0].Linearizable = true },
		"indexes run against the clock": func(o script) { o["e"].Index = 49 },
		"a read sees the future":        func(o script) { o["on leader"].Sent, o["on leader"].Got = s, 3*s/2 },
	},
	"leader confirms": {
		"it does not try": func(o script) { o["on leader"].Labels[0].Linearizable = false },
		"it tries and answers all the same": func(o script) {
			o["on leader"].Labels[0].Linearizable = false
			o["on leader"].Got += 2 * s
		},
	},
	"state at its": {
		"it is older":            func(o script) { o["stale"].Labels[0].Index = 20 },
		"a file is listed twice": func(o script) { o["stale"].Listed = 2 },
	},
	"of one index": {
		"a later page is newer": func(o script) { o["stale"].Labels[1].Index = 20 },
	},
	"fresh as labeled": {
		"staleness is understated":   func(o script) { o["stale"].Labels[1].Staleness = s / 2 },
		"there is no label":          func(o script) { o["stale"].Labels[0].Bounded = false },
		"a table of points is stale": func(o script) { o["last files"].Labels[0].Index = 45 },
	},
	"options are met": {
		"maxStaleness is ignored": func(o script) { o["stale"].Want.MaxStaleness = s },
		"minIndex is ignored":     func(o script) { o["stale"].Want.MinIndex = 11 },
		"linearizable is ignored": func(o script) { o["stale"].Want.Linearizable = true },
	},
	"has no gap": {
		"an event is skipped":     func(o script) { o["watch"].Changes = o["watch"].Changes[1:] },
		"events are out of order": func(o script) { slices.Reverse(o["watch"].Changes) },
		"an event is repeated":    func(o script) { o["watch"].Index = 10 },
		"a removal is left out":   func(o script) { o["watch"].Changes[1].Remove = nil },
	},
	"recovers": {
		"a node stays down":          func(o script) { o["stuck"] = &Op{Kind: Stuck} },
		"nothing is read at the end": func(o script) { delete(o, "last listing") },
	},
}

func TestAnHonestRecordBearsOnEveryPromiseAndKeepsIt(t *testing.T) {
	for _, v := range honest().verdicts() {
		if v.Broken > 0 || v.Observations == 0 {
			t.Errorf("%+v", v)
		}
	}
}

// refuseBeside has the leader of so many writers refuse a listing during a fault of some of them.
func (ops script) refuseBeside(writers int, faulty ...string) {
	status := ops["status again"].Status
	for i := 2; i <= writers; i++ {
		name := fmt.Sprint("w", i)
		ops[name+" starts"] = &Op{Kind: Started, Node: name, ID: name, Text: "writer"}
		status.Members = append(status.Members, Member{Name: name, Role: "writer", Voter: true})
	}
	ops["on leader"].Fail = refused("unavailable", "no_majority")
	ops["upload's fault"].Sent, ops["upload's fault"].Targets = 0, faulty
}

// holdUpThird adds a probe that the third writer answers late.
func (ops script) holdUpThird(from, to Time) {
	ops["late probe"] = &Op{Kind: Ready, Node: "w3", Sent: from, Got: to}
}

func TestALeaderMayRefuseAReadThatFaultsKeepItFromConfirming(t *testing.T) {
	for cause, edit := range map[string]func(script){
		"its own fault":      func(o script) { o.refuseBeside(3, "w") },
		"a fault of all":     func(o script) { o.refuseBeside(3) },
		"no majority":        func(o script) { o.refuseBeside(3, "w2", "w3") },
		"half of them":       func(o script) { o.refuseBeside(4, "w2", "w3") },
		"a doubtful one":     func(o script) { o.refuseBeside(3, "w2"); o["upload's fault"].Majority = Doubtful },
		"a stalled store":    func(o script) { o.refuseBeside(3, "w2"); o["slow upload"].Sent = 3 * s },
		"a slow way to it":   func(o script) { o.refuseBeside(3, "w2"); o["slow upload"].Call.Left = 3 * s },
		"a starved follower": func(o script) { o.refuseBeside(3, "w2"); o.holdUpThird(3*s, 4500*time.Millisecond) },
	} {
		ops := honest()
		edit(ops)
		for _, v := range ops.verdicts() {
			if strings.Contains(v.Promise, "keeps serving") && v.Broken > 0 {
				t.Errorf("%s: %+v", cause, v)
			}
		}
	}
}

func TestEveryCheckCatchesItsPlantedViolations(t *testing.T) {
	for i, promise := range honest().verdicts() {
		t.Run(promise.Promise, func(t *testing.T) {
			edits := map[string]func(script){}
			for words, planted := range plants {
				if strings.Contains(promise.Promise, words) {
					maps.Copy(edits, planted)
				}
			}
			if len(edits) == 0 {
				t.Fatal("nothing is planted")
			}
			for bug, edit := range edits {
				ops := honest()
				if edit(ops); ops.verdicts()[i].Broken == 0 {
					t.Errorf("it goes unnoticed that %s", bug)
				}
			}
		})
	}
}
