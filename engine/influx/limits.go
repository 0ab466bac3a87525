package influx

import (
	"context"
	"math"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/model"
)

// This file bounds what a statement can be made to do, and charges that to the node's budget.
const (
	// maxInputs bounds a statement's columns times its sources.
	maxInputs = 20_000
	// maxFilled bounds the values that GROUP BY time fills in, which no point pays for.
	// maxFilledHeld takes its place if a function may hold them all.
	maxFilled     = 10_000_000
	maxFilledHeld = 1_000_000
	maxCount      = 100_000
	// maxStep keeps the arithmetic on times from overflowing.
	maxStep = 5300 * week
	week    = 7 * 24 * time.Hour
	// holt_winters cannot be stopped once it has its points, so these keep it to minutes.
	maxForecastCount = 400
	maxForecastSteps = 10_000

	// These are the memory of a term of the syntax, of a name in a map, of an input with its read, and of a series.
	termBytes   = 192
	nameBytes   = 96
	inputBytes  = 1024
	seriesBytes = 768
	// These are that of a member while it is read, of a sample in a list that grows, and of a bare value.
	cursorBytes    = 256
	heldPointBytes = 160
	valueBytes     = 32
	// rowBytes is that of one step's summary in a map.
	rowBytes = 320
	// turnLength is how many values are handled before other work may have the core.
	turnLength = 16384
)

// demand counts what all levels of a statement ask for.
type demand struct {
	inputs int
	// steps holds those of each plan. They are counted for one series at first, and again once its sources are read.
	steps map[*plan]steps
	total steps
	// holdsRows is set if a function keeps all rows of a subquery.
	holdsRows bool
}

type steps struct{ filled, forecast float64 }

// add counts the steps of a plan that has so many series, and no point before the earliest.
func (d *demand) add(p *plan, series int, earliest int64) {
	if p.own.span.Min > math.MinInt64 {
		earliest = p.own.span.Min
	}
	var each float64
	if p.step.Every > 0 {
		each = max(0, float64(p.own.span.Max)-float64(earliest)) / float64(p.step.Every) * float64(series)
	}
	var own steps
	for _, c := range p.calls {
		for _, link := range chainOf(c.Call) {
			f := functions[link.Name]
			d.holdsRows = d.holdsRows || f.holds && p.nested
			switch {
			case f.shape == summarizing && p.fill != influxql.NoFill:
				own.filled += each
			case f.shape == forecasting:
				own.forecast += each
			}
		}
	}
	d.total.filled += own.filled - d.steps[p].filled
	d.total.forecast += own.forecast - d.steps[p].forecast
	d.steps[p] = own
}

func (d *demand) check() error {
	limit := maxFilled
	if d.holdsRows {
		limit = maxFilledHeld
	}
	switch {
	case d.total.forecast > maxForecastSteps:
		return errLongForecast
	case d.total.filled > float64(limit):
		return model.Refuse(model.Invalid, "the statement has at least %.0f steps in all of its series and columns, and the limit is %d: "+
			"widen the step, give the time range a later start, or use fill(none)", d.total.filled, limit)
	}
	return nil
}

var errLongForecast = model.Refuse(model.Invalid, "holt_winters is given too many steps, and the limit is %d", maxForecastSteps)

// meter is told of a statement's work and of its memory. It shares the core with other work, and stops a statement whose
// client has left or that the node has no room for.
type meter struct {
	ctx    context.Context
	turn   cores.Turn
	memory interface{ Grow(bytes int64) error }
	// charged is the most that has been held.
	held, charged int
	worked        int
	// err stays once it is set. A stream ends early with it, so whoever takes the stream must look here.
	err error
}

func (m *meter) fail(err error) error {
	if m.err == nil {
		m.err = err
	}
	return m.err
}

// hold counts memory before it is taken.
func (m *meter) hold(bytes int) error {
	const atOnce = 64 << 10
	m.held += bytes
	if m.held <= m.charged || m.err != nil {
		return m.err
	}
	more := max(m.held-m.charged, atOnce)
	m.charged += more
	return m.fail(m.memory.Grow(int64(more)))
}

// free makes held memory available to the rest of the statement.
func (m *meter) free(bytes int) { m.held -= bytes }

// work counts so many values as handled.
func (m *meter) work(values int) error {
	m.worked += values
	if m.worked < turnLength && m.ctx.Err() == nil { // With a slow pattern, even one value can take long.
		return m.err
	}
	m.worked = 0
	m.rest()
	return m.resume()
}

// rest gives up the core, as before a read.
func (m *meter) rest() { m.turn.End() }

// aside gives up the core for a wait.
func (m *meter) aside(wait func() error) error {
	m.rest()
	if err := wait(); err != nil {
		return err
	}
	return m.resume()
}

func (m *meter) resume() error {
	if err := m.fail(context.Cause(m.ctx)); err != nil {
		return err
	}
	return m.fail(m.turn.Begin(m.ctx))
}
