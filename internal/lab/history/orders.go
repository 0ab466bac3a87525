package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/level"
)

func (p *player) order(method string, request fields) error {
	_, err := p.orderAt(method, request)
	return err
}

// orderAt is order, and returns the index.
func (p *player) orderAt(method string, request fields) (uint64, error) {
	if p.erases && slices.Contains([]string{"Delete", "DropTable", "Reopen", "SetRetention", "ClearPolicy", "PausePolicy", "ResumePolicy"}, method) {
		request["erase"] = true
	}
	return p.node.change("MaintenanceService/"+method, request)
}

func (p *player) over(table string, span meaning.Span) fields {
	return fields{"table": table, "minTime": p.instant(span.From), "maxTime": p.instant(span.To - 1)}
}

// erasure is a delete, or the drop of a table.
type erasure struct {
	id         string
	table      string
	span       meaning.Span
	tag, value string
	// choice is empty, "widen" or "keep".
	choice string
	drops  bool
	index  uint64
	// spread is that of a delete which has named a rollup from level 7 on.
	spread meaning.Spread
	// keeping holds the rollups in which it is sure to have kept each window that it cuts, with their windows.
	keeping map[string]time.Duration
}

func (e erasure) picks(series string) bool {
	return map[string]string{"turbine": series, "site": sites[series]}[e.tag] == e.value
}

// windows returns those of a width from which a delete on a rollup takes its series.
func (e erasure) windows(width time.Duration) meaning.Span {
	if e.choice == "widen" {
		return meaning.Span{From: meaning.WindowOf(e.span.From, width).From, To: meaning.WindowOf(e.span.To-1, width).To}
	}
	return meaning.Span{From: meaning.WindowOf(e.span.From-1, width).To, To: meaning.WindowOf(e.span.To, width).From}
}

// spans returns those that may begin and end where the points that it takes do.
func (e erasure) spans() []meaning.Span {
	return append([]meaning.Span{e.span, e.spread.Sure}, e.spread.Unsure...)
}

func (e erasure) tell(m *meaning.Model) error {
	if e.drops {
		return m.Drop(e.table)
	}
	e.tellSpread(m)
	e.tellOn(m, e.table, e.span)
	return nil
}

func (e erasure) tellSpread(m *meaning.Model) {
	if sure := e.spread.Sure; sure.From < sure.To {
		e.tellOn(m, e.spread.Raw, sure)
	}
	for _, unsure := range e.spread.Unsure {
		m.Doubt(e.spread.Raw, unsure, e.picks)
	}
}

func (e erasure) tellOn(m *meaning.Model, table string, span meaning.Span) {
	if m.Delete(table, span, e.picks); e.choice != "" {
		m.Choose(table, span, e.picks, e.choice == "widen")
	}
}

func (p *player) erase(e erasure, method string, request fields) (err error) {
	if e.index, err = p.orderAt(method, request); err != nil {
		return err
	}
	if !e.drops && p.model.Window(e.table) > 0 && p.cluster.replica.View().Level() >= level.Seven {
		if e.spread, err = p.model.SpreadOf(e.table, e.span, e.choice); err != nil {
			return err
		}
	}
	if e.drops {
		p.model.MayUndoDrop(e.index)
	}
	if e.choice == "keep" {
		e.keeping = p.model.Keeping(e.table, e.span)
	}
	// A rollup that is dropped or empty may be made again from the same points.
	lasts := e.table == raw || !e.drops && len(p.sights[e.table].Points) > 0
	if points := p.model.Saved(e.table, e.span, e.picks); lasts && len(points) > 0 {
		p.unerased[e.index] = points
	}
	if e.id = request["id"].(string); p.backup != nil {
		p.backup.later = append(p.backup.later, e)
	}
	return e.tell(p.model)
}

func (p *player) delete(w words) error {
	e := erasure{table: w[0], span: w.span()}
	request := p.over(e.table, e.span)
	for _, option := range w[3:] {
		if tag, value, ok := strings.Cut(option, "="); ok {
			e.tag, e.value, request["tags"] = tag, value, fields{tag: value}
		} else {
			e.choice, request["cutWindows"] = option, option
		}
	}
	err := p.erase(e, "Delete", request)
	if refused, ok := errors.AsType[refusal](err); ok && p.skew == 0 && p.model.MustTakeDelete(e.table, e.span) {
		return fmt.Errorf("%s refused a delete that it could carry out: %s", e.table, string(refused))
	}
	if err == nil && p.model.Window(e.table) > 0 {
		p.Reached["a rollup's own rows are deleted"] = true
	}
	return err
}

func (p *player) drop(w words) error {
	e := erasure{table: w[0], span: meaning.Span{From: meaning.Always, To: meaning.Never}, drops: true}
	return p.erase(e, "DropTable", fields{"table": w[0]})
}

func (p *player) setRollup(w words) error {
	r := meaning.Rollup{Source: w[0], Window: w.time(2), Delay: w.time(3), From: meaning.Always}
	request := fields{"table": r.Source, "into": w[1], "window": seconds(r.Window), "delay": seconds(r.Delay)}
	if len(w) > 4 {
		r.From = w.time(4)
		request["from"] = p.instant(r.From)
	}
	if len(w) <= 4 && p.cluster.replica.View().Level() >= level.Eight {
		r.From = p.model.StartOf(w[1], r.Source)
	}
	ofPoints := r.Source == raw || p.cluster.replica.View().Lineage(r.Source).Source == ""
	if ofPoints {
		p.detailing.addTo(request)
	}
	if err := p.order("SetRollup", request); err != nil {
		return err
	}
	if ofPoints {
		p.detailing.noteAccepted()
	}
	return p.model.SetRollup(w[1], r)
}

func (p *player) setRetention(w words) error {
	if err := p.checkGuard(w[0], w.time(1)); err != nil {
		return err
	}
	err := p.changeRetention("SetRetention", fields{"table": w[0], "keep": seconds(w.time(1))})
	if err == nil {
		p.model.SetRetention(w[0], w.time(1))
	}
	return err
}

// checkGuard has the dry run of a retention count every point of a raw table that is past it, however long a rollup holds that back.
func (p *player) checkGuard(table string, keep time.Duration) error {
	cutoff := p.now() - keep
	var answer struct {
		Impact struct {
			Rows int `json:",string"`
		}
	}
	err := p.node.call("MaintenanceService/SetRetention", fields{"table": table, "keep": seconds(keep), "dryRun": true}, &answer)
	if err != nil || p.model.Window(table) > 0 {
		return err
	}
	sight, err := p.look(table)
	past := slices.DeleteFunc(sight.Points, func(point meaning.Point) bool { return point.Time >= cutoff })
	if err == nil && len(past) > answer.Impact.Rows {
		err = fmt.Errorf("the guard of %s counts %d rows, and the retention will take %v", table, answer.Impact.Rows, past)
	}
	return err
}

func (p *player) switchPolicy(method string, to meaning.Status) func(words) error {
	return func(w words) error {
		request, order, tell := fields{"table": w[0], "kind": "retention"}, p.changeRetention, p.model.SwitchRetention
		if len(w) > 1 {
			request["kind"], order, tell = "rollup", p.order, p.model.SwitchRollup
			request["into"] = w[1]
		}
		err := order(method, request)
		if err == nil {
			tell(w[len(w)-1], to)
		}
		return err
	}
}

func (p *player) reopen(w words) error {
	destructiveTime := time.Unix(0, p.cluster.replica.View().Clock().Now).Sub(p.start)
	if err := p.order("Reopen", p.over(w[0], w.span())); err != nil {
		return err
	}
	if p.hasWindow() && !p.erases {
		defer p.model.Hide(w[0], w.span())
	}
	return p.model.Reopen(w[0], w.span(), destructiveTime)
}

func (p *player) vouch(w words) error {
	if !p.model.MayVouch(w[0], w.span()) {
		return refusal("that would be untrue")
	}
	return p.order("Vouch", p.over(w[0], w.span()))
}

func (p *player) stripe(w words) error {
	return p.order("SetStripe", fields{"table": w[0], "tag": w[1]})
}
