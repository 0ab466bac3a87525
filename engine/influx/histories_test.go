package influx_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// A history's points lie within so many hours from its start.
const allHours = 240

// bits is a set of a history's points. Each has another power of two as its value, so a sum says just which points it counts.
type bits uint64

// history is a table with its rollups, and a record of its points that shares no code with the planner.
type history struct {
	*rand.Rand
	*cluster
	table   string
	start   time.Time
	rollups []*rollup
	points  []historyPoint
	// No answer may count a deleted point. The operator has let rollups lose the optional ones, by a reopen.
	deleted, optional bits
	// settle, if set, ends the step that has been begun.
	settle func()
	// unveil, if set, undoes a retention.
	unveil func()
	steps  []string
}

type historyPoint struct{ turbine, hour int }

type rollup struct {
	source, into string
	hours        int
	active       bool
}

func newHistory(c *cluster, seed uint64) *history {
	h := &history{Rand: rand.New(rand.NewPCG(seed, 1)), cluster: c, table: fmt.Sprint("h", seed), start: time.Unix(4000*120*3600, 0)}
	fine := &rollup{source: h.table, into: h.table + "_10h", hours: 10}
	h.rollups = []*rollup{fine, {source: []string{h.table, fine.into}[seed%2], into: h.table + "_60h", hours: 60}}
	if seed%3 == 0 {
		h.rollups = append(h.rollups, &rollup{source: h.table, into: h.table + "_15h", hours: 15})
	}
	return h
}

func (h *history) at(hour int) time.Time { return h.start.Add(time.Duration(hour) * time.Hour) }

func (h *history) span(from, until int) model.Span {
	return model.Span{Min: h.at(from).UnixNano(), Max: h.at(until).UnixNano() - 1}
}

// drawRange returns hours that are often, but not always, the edges of windows.
func (h *history) drawRange() (from, until int) {
	unit := []int{1, 10, 30, 60, 60, allHours}[h.IntN(6)]
	a, b := h.IntN(allHours/unit), h.IntN(allHours/unit)
	return min(a, b) * unit, (max(a, b) + 1) * unit
}

// within returns the points of some hours, and of some turbines if any are given.
func (h *history) within(from, until int, turbines ...int) (set bits) {
	for i, p := range h.points {
		if from <= p.hour && p.hour < until && (turbines == nil || slices.Contains(turbines, p.turbine)) {
			set |= 1 << i
		}
	}
	return set
}

// took notes a step, and reports whether the cluster took it. Many orders are rightly refused.
func (h *history) took(err error, step ...any) bool {
	if err != nil && api.RefusalIn(err) == nil {
		h.t.Fatal(err)
	}
	h.steps = append(h.steps, fmt.Sprintln(append(step, err == nil)...))
	return err == nil
}

func (h *history) load() {
	for range min(5, 50-len(h.points)) {
		p := historyPoint{h.IntN(2), h.IntN(allHours)}
		value := bits(1) << len(h.points)
		line := fmt.Sprintf("%s,turbine=%d v=%d %d", h.table, p.turbine, value, h.at(p.hour).UnixMilli()+int64(len(h.points)))
		status := h.send("POST", "/write?precision=ms", line).status
		if status != 204 {
			h.optional |= value
		}
		h.points = append(h.points, p)
		h.took(nil, "write", p, status)
	}
}

func (h *history) setRollups() {
	for _, r := range h.rollups {
		if r.active || h.IntN(4) == 0 || r.source != h.table && !h.rollups[0].active {
			continue
		}
		_, err := h.Maintenance.SetRollup(h.t.Context(), connect.NewRequest(&api.SetRollupRequest{
			Id: model.NewID().String(), Table: r.source, Into: r.into, Window: durationpb.New(time.Duration(r.hours) * time.Hour),
		}))
		r.active = h.took(err, "set", r.into)
	}
}

func (h *history) clear(r *rollup) {
	r.active = r.active && !h.took(h.clearPolicy(r.source, "rollup", r.into), "clear", r.into)
}

// expireSome gives a table a retention until that has taken its rows.
func (h *history) expireSome() {
	table, grain := h.table, 1
	if r := h.rollups[h.IntN(len(h.rollups))]; h.IntN(3) == 0 {
		table, grain = r.into, r.hours
	}
	for _, r := range h.rollups {
		if r.active && r.source == table {
			grain = max(grain, r.hours)
		}
	}
	edge := h.IntN(allHours + 60)
	h.retain(table, h.at(edge).Add(5*time.Second))
	h.took(nil, "expire", table, edge)
	h.settle = func() {
		eventually(h.t, func(context.Context) error {
			gone := edge / grain * grain
			for _, r := range slices.Repeat(h.rollups, len(h.rollups)) { // A cleared rollup's outdated window expires only as a whole.
				start := gone / r.hours * r.hours
				if !r.active && r.source == table && start != gone && h.heldBy(r.into) != 0 && !h.isWhole(r.into, start, start+r.hours) {
					gone = start / grain * grain
				}
			}
			if left := h.heldBy(table) & h.within(0, gone); left != 0 {
				return fmt.Errorf("%s still has %b after %v", table, left, h.steps)
			}
			return nil
		})
		check(h.t, h.clearPolicy(table, "retention", ""))
	}
}

// veilSome gives a table a retention that can be undone, and so only hides its rows.
func (h *history) veilSome() {
	table, edge := h.table, h.IntN(allHours+60)
	if h.IntN(3) == 0 {
		table = h.rollups[h.IntN(len(h.rollups))].into
	}
	held := h.heldBy(table)
	reply, err := h.Maintenance.SetRetention(h.t.Context(), connect.NewRequest(&api.SetRetentionRequest{
		Id: model.NewID().String(), Table: table, Keep: durationpb.New(time.Since(h.at(edge).Add(5 * time.Second)).Round(time.Second)),
	}))
	if !h.took(err, "veil", table, edge) {
		return
	}
	h.unveil = func() {
		_, err := h.Maintenance.Undo(h.t.Context(), connect.NewRequest(&api.UndoRequest{Id: model.NewID().String(), Indexes: []uint64{reply.Msg.Index}}))
		check(h.t, err)
		if back := h.heldBy(table); h.took(nil, "unveil") && back != held {
			h.t.Fatalf("%s had %b, and has %b after %v", table, held, back, h.steps)
		}
	}
}

func (h *history) unveilAll() {
	if h.unveil != nil {
		h.unveil()
		h.unveil = nil
	}
}

func (h *history) isWhole(rollup string, from, until int) bool {
	span := model.Span{Min: h.at(from).UnixNano(), Max: h.at(until).UnixNano() - 1}
	return !h.list(h.t.Context(), rollup, span).Read.WholeUntil.Before(h.at(until))
}

func (h *history) deleteSome() {
	from, until := h.drawRange()
	aim := h.points[h.IntN(len(h.points))]
	if h.IntN(3) > 0 { // A drawn range seldom takes a point from a window that it cuts.
		from, until = aim.hour, aim.hour+1
	}
	turbine, span, cut := aim.turbine, h.span(from, until), []string{"", "widen", "keep"}[h.IntN(3)]
	reply, err := h.Maintenance.Delete(h.t.Context(), connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: h.table, Tags: map[string]string{"turbine": fmt.Sprint(turbine)},
		MinTime: api.TimeOf(span.Min), MaxTime: api.TimeOf(span.Max), CutWindows: cut,
	}))
	if !h.took(err, "delete", turbine, from, until, cut) || h.mayUndo(reply.Msg.Index) {
		return
	}
	h.deleted |= h.within(from, until, turbine)
}

func (h *history) drop() {
	for _, r := range h.rollups {
		if r.source == h.table {
			h.clear(r)
		}
	}
	reply, err := h.Maintenance.DropTable(h.t.Context(), connect.NewRequest(&api.DropTableRequest{Id: model.NewID().String(), Table: h.table}))
	if h.took(err, "drop") && !h.mayUndo(reply.Msg.Index) {
		h.deleted = h.within(0, allHours)
	}
}

// mayUndo takes an order back, or else makes it final.
func (h *history) mayUndo(index uint64) bool {
	if h.IntN(6) > 0 {
		_, err := h.Maintenance.Erase(h.t.Context(), connect.NewRequest(&api.EraseRequest{Id: model.NewID().String(), Index: index}))
		check(h.t, err)
		return false
	}
	_, err := h.Maintenance.Undo(h.t.Context(), connect.NewRequest(&api.UndoRequest{Id: model.NewID().String(), Indexes: []uint64{index}}))
	check(h.t, err)
	return h.took(nil, "undo")
}

func (h *history) reopen() {
	from, until := h.drawRange()
	span, raw := h.span(from, until), h.heldBy(h.table)
	_, err := h.Maintenance.Reopen(h.t.Context(), connect.NewRequest(&api.ReopenRequest{
		Id: model.NewID().String(), Table: h.table, MinTime: api.TimeOf(span.Min), MaxTime: api.TimeOf(span.Max), Erase: true,
	}))
	if h.took(err, "reopen", from, until) {
		h.optional |= h.within(from, until) &^ raw
	}
}

func (h *history) step() {
	clearOne := func() { h.clear(h.rollups[h.IntN(len(h.rollups))]) }
	steps := []func(){h.load, h.load, h.load, h.setRollups, h.setRollups, h.expireSome, h.expireSome, h.expireSome, h.deleteSome, h.deleteSome, clearOne, h.drop, h.reopen}
	steps[h.IntN(len(steps))]()
}

// await returns once no maintenance is due.
func (h *history) await() {
	if h.settle != nil {
		h.settle()
		h.settle = nil
	}
	eventually(h.t, func(ctx context.Context) error {
		reply, err := h.Maintenance.ListPolicies(ctx, connect.NewRequest(&api.ListPoliciesRequest{}))
		if err == nil && slices.ContainsFunc(reply.Msg.Policies, func(p *api.Policy) bool { return p.Late.AsDuration() > 0 }) {
			return fmt.Errorf("maintenance is due: %v", reply.Msg)
		}
		return err
	})
}

// heldBy returns the points that one table counts, when it is read by itself.
func (h *history) heldBy(table string) (set bits) {
	reply, err := h.Query.Query(h.t.Context(), connect.NewRequest(&api.QueryRequest{Table: table, Field: "v", Linearizable: true}))
	check(h.t, err)
	for _, row := range reply.Msg.Rows {
		set |= bits(row.Sum)
	}
	return set
}

// verify asks about many ranges at many steps. Each answer must count, once, every point that any table still has and that was not deleted.
func (h *history) verify(outcomes map[string]int) {
	held := h.heldBy(h.table)
	for _, r := range h.rollups {
		held |= h.heldBy(r.into)
	}
	for question := range 25 {
		from, until := h.drawRange()
		step := []int{0, 0, 1, 10, 30, 60, 60, 120}[h.IntN(8)]
		statement := fmt.Sprintf("SELECT sum(v) FROM %s WHERE time >= %[2]ds + %dh AND time < %[2]ds + %[4]dh", h.table, h.start.Unix(), from, until)
		asked := held
		if turbine := question % 5; turbine < 2 {
			statement, asked = fmt.Sprintf("%s AND turbine = '%d'", statement, turbine), held&h.within(0, allHours, turbine)
		}
		if step > 0 {
			statement += fmt.Sprintf(" GROUP BY time(%dh) fill(none)", step)
		}
		got := h.ask(statement)
		if got.Error != "" {
			outcomes["refused"]++
			continue
		}
		outcomes[[]string{"answered", "answered but for a cut step"}[min(1, len(got.Messages))]]++
		if wrong := h.recount(got, asked, from, until, step); wrong != "" {
			h.t.Fatalf("the answer differs: %s\n%s\ngave %s after\n%v", wrong, statement, spell(got), h.steps)
		}
	}
}

func (h *history) recount(got client.InfluxResult, held bits, from, until, step int) (wrong string) {
	rows := map[int]bits{}
	for _, series := range got.Series {
		for _, row := range series.Values {
			at, _ := row[0].(json.Number).Int64()
			sum, _ := row[1].(json.Number).Int64()
			rows[max(from, int(time.UnixMilli(at).Sub(h.start).Hours()))] = bits(sum)
		}
	}
	for begin, end := from, until; begin < until; begin = end {
		if step > 0 {
			end = min(until, (begin/step+1)*step)
		}
		counted, found := rows[begin]
		delete(rows, begin)
		if !found && len(got.Messages) > 0 && end-begin < step {
			continue
		}
		right := h.within(begin, end) & held &^ h.deleted
		if extra, missing := counted&^right, right&^h.optional&^counted; extra|missing != 0 {
			return fmt.Sprintf("from hour %d it has %b too many, and lacks %b", begin, extra, missing)
		}
	}
	if len(rows) > 0 {
		return fmt.Sprint("it has rows at the hours ", slices.Collect(maps.Keys(rows)))
	}
	return ""
}

func TestEachAnswerOfAHistoryIsARecountOrARefusal(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, outcomes := startClusterThatUndoes(t), map[string]int{}
	var histories []*history
	for seed := range uint64(36) {
		histories = append(histories, newHistory(&c, seed))
	}
	play := func(steps ...func(*history)) {
		for _, step := range append(steps, (*history).await, func(h *history) { h.verify(outcomes) }) {
			for _, h := range histories {
				step(h)
			}
		}
	}
	play((*history).load, (*history).load, (*history).load, (*history).setRollups)
	if outcomes["refused"] > 0 {
		t.Errorf("no point has left its raw table, and yet: %v", outcomes)
	}
	for round := range 16 {
		if round == 10 {
			index := c.list(t.Context(), histories[0].table, model.AllTime()).Read.Index
			play((*history).load)
			c.goBack(index)
		}
		play((*history).step)
	}
	t.Log(outcomes)
	if outcomes["refused"]*3 > outcomes["answered"] {
		t.Errorf("too many statements were refused: %v", outcomes)
	}
	for range 2 {
		play((*history).veilSome)
		play((*history).unveilAll)
	}
	t.Log(outcomes)
}
