package history

import (
	"fmt"
	"slices"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Due work may take patience to get done, after a fault that has made it back off.
	patience = 3 * time.Minute
	// leeway is for work that has only just become due.
	leeway = time.Second
)

// observe holds every table against the model. It takes no fake time, so it sees one state.
func (p *player) observe() error {
	synctest.Wait()
	if p.tellRevocable(); p.regrets != nil {
		return p.observeBeyond(p.regrets.reached, p.regrets.links)
	}
	p.model.Lag = max(0, time.Since(time.Unix(0, p.cluster.replica.View().Clock().Now)))
	for _, table := range p.model.Tables() {
		sight, err := p.look(table)
		if err != nil {
			return fmt.Errorf("%s %w", table, err)
		}
		p.reach("a late point is added", p.hasAddition(table))
		changed := !slices.Equal(sight.Points, p.sights[table].Points)
		p.sights[table] = sight
		if err := p.model.Observe(table, sight, p.now()); err != nil {
			return err
		}
		if changed {
			if err := p.checkEnds(table, sight); err != nil {
				return err
			}
		}
	}
	return p.checkErased()
}

// hasAddition reports whether two jobs' rows of one window are visible in a rollup.
func (p *player) hasAddition(table string) bool {
	var last model.File
	for file := range p.cluster.replica.View().Files(model.Selection{Table: table, Shard: new(model.RollupShard), Span: model.AllTime()}) {
		if len(file.PendingDeletes) > 0 {
			continue
		}
		if last.Index != 0 && file.Index != last.Index && file.Span.Min == last.Span.Min && file.Striping.Overlaps(last.Striping) {
			return true
		}
		last = file
	}
	return false
}

// look queries a table around its foreign files, over which the engine rightly refuses to answer.
func (p *player) look(table string) (meaning.Sight, error) {
	sight, err := p.lookBy(table, max(1, p.model.Window(table)))
	if err == nil && sight.Whole != nil {
		sight.Whole, err = p.wholeSpans(table, sight.Whole[0])
	}
	return sight, err
}

// lookBy needs no model of the table, and finds only the first span in which that is whole.
func (p *player) lookBy(table string, window time.Duration) (sight meaning.Sight, err error) {
	listed, shown, err := p.foreignIn(table)
	if err != nil {
		return sight, err
	}
	sight.Points = shown
	queries := []fields{{}}
	for _, foreign := range listed {
		queries[len(queries)-1]["maxTime"] = p.instant(foreign.Time - 1)
		queries = append(queries, fields{"minTime": p.instant(foreign.Time + 1)})
	}
	for _, query := range queries {
		var answer struct {
			Rows       []row
			WholeUntil *time.Time
		}
		query["table"], query["field"], query["every"] = table, "v", fmt.Sprintf("%.9fs", window.Seconds())
		if err := p.node.call("QueryService/Query", query, &answer); err != nil {
			return sight, fmt.Errorf("cannot be queried: %s", err.Error()) // not a refusal of the step
		}
		if answer.WholeUntil != nil && sight.Whole == nil { // The later answers are of later ranges.
			sight.Whole = []meaning.Span{{From: meaning.Always, To: answer.WholeUntil.Sub(p.start)}}
		}
		for _, r := range answer.Rows {
			from := r.Time.Sub(p.start)
			points, err := p.values.decode(r, meaning.Span{From: from, To: from + window})
			if err != nil {
				return sight, err
			}
			sight.Points = append(sight.Points, points...)
		}
	}
	return sight, nil
}

// wholeSpans asks again beyond each window that is not whole, since an answer stops at the first.
func (p *player) wholeSpans(table string, first meaning.Span) ([]meaning.Span, error) {
	spans := []meaning.Span{first}
	for _, row := range p.model.Rows(table) {
		if row.From <= spans[len(spans)-1].To {
			continue
		}
		var listing struct{ WholeUntil time.Time }
		if err := p.node.call("CatalogService/ListFiles", fields{"table": table, "minTime": p.instant(row.From)}, &listing); err != nil {
			return nil, fmt.Errorf("cannot be listed: %s", err.Error())
		}
		spans = append(spans, meaning.Span{From: row.From, To: listing.WholeUntil.Sub(p.start)})
	}
	return spans, nil
}

// settle waits until the work that is due now has been done.
func (p *player) settle(w words) error {
	_ = p.heal(w)
	if err := p.retryParked(); err != nil {
		return err
	}
	began := p.now()
	for pause := leeway; ; pause = min(2*pause, patience/10) {
		time.Sleep(pause)
		if err := p.observe(); err != nil {
			return err
		}
		err := p.undone(began)
		if err == nil || p.now() > began+patience {
			return err
		}
	}
}

// retryParked does what the status asks of a person, once the cause has gone.
func (p *player) retryParked() error {
	var listing struct{ Jobs []struct{ ID, State string } }
	err := p.node.call("MaintenanceService/ListJobs", fields{}, &listing)
	for _, job := range listing.Jobs {
		if job.State == "parked" {
			_ = p.order("RetryJob", fields{"job": job.ID}) // An earlier retry may have ended it.
		}
	}
	return err
}

func (p *player) undone(by meaning.Time) error {
	for _, table := range p.model.Tables() {
		if err := p.model.Settled(table, p.sights[table], by); err != nil {
			return err
		}
		if err := p.checkEnds(table, p.sights[table]); err != nil { // Merges have rewritten them since.
			return err
		}
		files, err := p.node.files(table)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(files, func(f file) bool {
			return slices.ContainsFunc(f.PendingDeletes, p.isDue) && !isForeign(f)
		}) {
			return fmt.Errorf("%s never finishes a delete", table)
		}
	}
	return nil
}
