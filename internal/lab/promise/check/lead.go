package check

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// Span is a stretch of time.
type Span struct{ From, To record.Time }

// Length returns how long the span lasts.
func (s Span) Length() time.Duration { return s.To - s.From }

func (s Span) holds(op *record.Op) bool { return s.From < op.Sent && op.Got < s.To }

func spanOf(op *record.Op) Span { return Span{op.Sent, op.Got} }

func longest(spans []Span) (worst Span) {
	for _, s := range spans {
		if s.Length() > worst.Length() {
			worst = s
		}
	}
	return worst
}

// without returns what is left of some spans outside the marks. A mark of no length splits a span.
func without(spans, marks []Span) (left []Span) {
	marks = sortedBy(marks, func(m Span) record.Time { return m.From })
	for _, s := range spans {
		for _, m := range marks {
			if s.From < m.From && m.From < s.To {
				left = append(left, Span{s.From, m.From})
			}
			if m.From < s.To {
				s.From = max(s.From, m.To)
			}
		}
		if s.From < s.To {
			left = append(left, s)
		}
	}
	return left
}

// load returns the time in which changes were sent.
func (h *history) load() Span {
	if len(h.changes) == 0 {
		return Span{}
	}
	return Span{h.changes[0].Sent, h.changes[len(h.changes)-1].Sent}
}

// declared returns the times under load at which the events say that the majority was in a state.
func (h *history) declared(state string) (spans []Span) {
	load := h.load()
	current, since := record.Unsure, load.From
	for _, event := range append(slices.Clone(h.ops[record.Event]), &record.Op{Sent: load.To, Text: record.Unsure}) {
		if event.Text == current || !slices.Contains([]string{record.Up, record.Down, record.Unsure}, event.Text) {
			continue
		}
		if s := (Span{max(since, load.From), min(event.Sent, load.To)}); current == state && s.From < s.To {
			spans = append(spans, s)
		}
		current, since = event.Text, event.Sent
	}
	return spans
}

func (h *history) faults(match func(*record.Op) bool) (spans []Span) {
	for _, f := range h.ops[record.Fault] {
		if match(f) {
			spans = append(spans, spanOf(f))
		}
	}
	return spans
}

// up returns the times at which changes had to be saved.
func (h *history) up() []Span {
	return without(h.declared(record.Up), h.faults(func(f *record.Op) bool { return f.Majority != record.Kept }))
}

// down returns the times at which there was certainly no majority.
func (h *history) down() []Span {
	return append(h.declared(record.Down), h.faults(func(f *record.Op) bool { return f.Majority == record.Lost })...)
}

// saveGaps returns the times with a majority up and no new change saved. A retry of an older change
// does not count, since it might be answered with no leader.
func (h *history) saveGaps() []Span {
	var saves []Span
	for _, c := range h.changes {
		if c.saved == c.Op {
			saves = append(saves, Span{c.Got, c.Got})
		}
	}
	return without(h.up(), saves)
}

// maintenanceGaps returns the times in which no run was seen to land, although a majority was up
// and no fault had struck the whole cluster.
func (h *history) maintenanceGaps() []Span {
	marks := h.faults(func(f *record.Op) bool { return len(f.Targets) == 0 })
	for _, r := range h.runs {
		marks = append(marks, Span{r.in.Got, r.in.Got})
	}
	return without(h.up(), marks)
}

func majoritySaves(h *history, v *Verdict) {
	for _, gap := range h.saveGaps() {
		v.observe(gap.Length() <= record.LeadWithin+h.Slack, &record.Op{Kind: "gap", Sent: gap.From, Got: gap.To}, "nothing was saved")
	}
}

func minorityDoesNothing(h *history, v *Verdict) {
	ops := slices.Concat(h.ops[record.Write], h.reads())
	for _, c := range h.commands() {
		ops = append(ops, c.Op)
	}
	for _, down := range h.down() {
		for _, op := range ops {
			if down.holds(op) && op.Answered() {
				v.observe(!op.OK() || len(op.Labels) > 0 && !op.Labels[0].Linearizable, op, "it succeeded with no majority")
			}
		}
	}
}

// probesAround returns a node's probes from the last one before a span to the first one after it.
// It returns none unless one process answered them all.
func (h *history) probesAround(node string, s Span) []*record.Op {
	probes := h.probes[node]
	from := sort.Search(len(probes), func(i int) bool { return probes[i].Sent >= s.From }) - 1
	to := sort.Search(len(probes), func(i int) bool { return probes[i].Sent > s.To })
	if from < 0 || to == len(probes) || slices.ContainsFunc(probes[from:to+1], func(op *record.Op) bool { return !op.Answered() }) {
		return nil
	}
	probed := Span{probes[from].Sent, probes[to].Got}
	if slices.ContainsFunc(h.ops[record.Started], func(op *record.Op) bool { return op.Node == node && probed.holds(op) }) {
		return nil
	}
	return probes[from : to+1]
}

// slowest is how long the network and the node's machine were seen to hold up a trivial request.
func slowest(probes []*record.Op) (delay time.Duration) {
	for _, op := range probes {
		delay = max(delay, op.Got-op.Sent)
	}
	return delay
}

// minorityRefuses judges every answer, and its time too if the node was there throughout.
func minorityRefuses(h *history, v *Verdict) {
	within := record.RefuseWithin + h.Slack
	for _, down := range h.down() {
		for _, c := range h.changes {
			if c.Sent < down.From+record.NoticeWithin+h.Slack || c.Sent+within > down.To || c.Unsent() {
				continue
			}
			probes := h.probesAround(c.Node, Span{c.Sent, min(c.Got, c.Sent+within)})
			refused := c.Refused() && c.Fail.Code == "unavailable"
			if limit := within + slowest(probes); probes != nil && c.Sent+limit < down.To && limit < 2*within {
				v.observe(refused && c.Got-c.Sent <= limit, c.Op, "the limit was %v and the answer %+v", limit, c.Fail)
			} else if c.Answered() && c.Got < down.To {
				v.observe(refused, c.Op, "the answer was %+v", c.Fail)
			}
		}
	}
}

// sparedNodesAnswer needs no probes, because the fault names the nodes that it left alone. With no
// majority they refuse in time. A bare majority with no bucket may also give the state's answer,
// but may no more leave a change in doubt. Learners go on listing.
func sparedNodesAnswer(h *history, v *Verdict) {
	within, commands, roles := record.RefuseWithin+h.Slack, h.commands(), h.roles()
	for _, f := range h.ops[record.Fault] {
		noticed := Span{f.Sent + record.NoticeWithin + h.Slack, f.Got - within}
		for _, c := range commands {
			if noticed.From < c.Sent && c.Sent < noticed.To && slices.Contains(f.Spared, c.Node) {
				explicit := c.RefusedAs("no_majority") || f.Majority == record.Bare && (c.OK() || c.RefusedAs("conflict"))
				v.observe(explicit && c.Got-c.Sent <= within, c.Op, "the majority was %s, and the answer %+v", f.Majority, c.Fail)
			}
		}
		for _, op := range slices.Concat(h.ops[record.List], h.ops[record.Files]) {
			if spanOf(f).holds(op) && op.Want == (record.Want{}) && slices.Contains(f.Spared, op.Node) && roles[h.names[op.Node]] != "writer" {
				v.observe(op.OK(), op, "the majority was %s, and the answer %+v", f.Majority, op.Fail)
			}
		}
	}
}

func readyNodesServe(h *history, v *Verdict) {
	for _, op := range h.ops[record.List] {
		if op.Want != (record.Want{}) || op.Unsent() {
			continue
		}
		probes := h.probesAround(op.Node, spanOf(op))
		if probes != nil && slowest(probes) < heldUp && !slices.ContainsFunc(probes, func(op *record.Op) bool { return !op.OK() }) {
			v.observe(op.OK() || h.mayLackConfirmation(op), op, "the node was ready throughout: %+v", op.Fail)
		}
	}
}

// mayLackConfirmation reports whether a read was refused as a leader must refuse one that faults keep it from confirming.
// Faults of other writers do that only if they leave no majority, or a bare one whose bucket is seen to stall.
func (h *history) mayLackConfirmation(read *record.Op) bool {
	if !read.RefusedAs("no_majority") || !h.mayLead(read) {
		return false
	}
	struck, everyone := h.struckWriters(read)
	if everyone || struck[h.names[read.Node]] {
		return true
	}
	voters := h.votersBefore(read)
	whole := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return struck[name] || h.isHeldUp(name, read) })
	outnumbered, bare := 2*len(whole) <= len(voters), 2*len(whole) == len(voters)+1
	return len(struck) > 0 && (outnumbered || bare && h.bucketStalls(read, whole))
}

// heldUp is how long a probe takes of a node that its machine does not let run.
const heldUp = time.Second

// isHeldUp reports whether the probes show that of a node during a request.
func (h *history) isHeldUp(name string, request *record.Op) bool {
	return slices.ContainsFunc(h.ops[record.Ready], func(probe *record.Op) bool {
		during := probe.Sent < request.Got && request.Sent < probe.Got
		return during && h.names[probe.Node] == name && spanOf(probe).Length() >= heldUp
	})
}

// struckWriters names the writers that had a fault during a request, or just before it. A fault that is not
// known to spare a majority, or whose target has no name, may have struck everyone.
func (h *history) struckWriters(request *record.Op) (struck map[string]bool, everyone bool) {
	struck, roles := map[string]bool{}, h.roles()
	for _, fault := range h.ops[record.Fault] {
		if request.Got < fault.Sent || fault.Got+record.LeadWithin < request.Sent {
			continue
		}
		everyone = everyone || len(fault.Targets) == 0 || fault.Majority != record.Kept
		for _, url := range fault.Targets {
			switch name := h.names[url]; roles[name] {
			case "":
				everyone = true
			case "writer":
				struck[name] = true
			}
		}
	}
	return struck, everyone
}

// votersBefore names the voters in the last status that a request's node gave before it.
func (h *history) votersBefore(request *record.Op) (voters []string) {
	for _, op := range slices.Backward(h.succeeded(record.Status)) {
		if op.Node != request.Node || op.Got > request.Sent {
			continue
		}
		for _, m := range op.Status.Members {
			if m.Voter {
				voters = append(voters, m.Name)
			}
		}
		break
	}
	return voters
}

// bucketStalls reports whether the bucket itself held up some write during a request, for so long that the two calls
// which confirm a read would not end in time. The way to the bucket counts too, for the writers that have no fault.
func (h *history) bucketStalls(request *record.Op, whole []string) bool {
	return slices.ContainsFunc(h.ops[record.Call], func(call *record.Op) bool {
		took := spanOf(call)
		if slices.Contains(whole, call.Node) {
			took.From = min(took.From, call.Call.Left)
		}
		return took.From < request.Got && request.Sent < took.To && took.Length() > record.RefuseWithin/4
	})
}

// mayLead reports whether a request's node leads a term that may have been under way. The node's own earlier answers show
// which terms had ended, and any later read that was confirmed shows which had not begun.
func (h *history) mayLead(request *record.Op) bool {
	earliest, latest := uint64(0), uint64(math.MaxUint64)
	for _, op := range h.reads() {
		label := op.Labels[0]
		if op.Node == request.Node && op.Got < request.Sent {
			earliest = max(earliest, label.Term)
		}
		if label.Linearizable && op.Sent > request.Got {
			latest = min(latest, label.Term)
		}
	}
	for term, leader := range h.leaders {
		if earliest <= term && term <= latest && leader == h.names[request.Node] {
			return true
		}
	}
	return false
}

// clusterRecovers is all that P6 shows by itself: an early vote or answer breaks P1, P4 or P5.
func clusterRecovers(h *history, v *Verdict) {
	for _, op := range h.ops[record.Stuck] {
		v.observe(false, op, "%s", op.Text)
	}
	v.Observations += len(h.ops[record.Fault])
	if slices.ContainsFunc(h.ops[record.Event], func(op *record.Op) bool { return op.Text == record.Abandoned }) {
		return
	}
	for _, table := range h.Catalogs {
		listed := slices.ContainsFunc(h.succeeded(record.List), func(op *record.Op) bool { return op.Final && op.Table == table })
		v.observe(listed && len(h.log[table]) > 0, &record.Op{Table: table}, "it was never changed, or not listed at the end")
	}
}
