package intake

import (
	"maps"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxTables bounds the tables that are counted by name.
	MaxTables = 1000
	// Only the first placesForRefused places go to tables with no saved point, so that junk names cannot take them all.
	placesForRefused = MaxTables / 10
	// placeLifetime is how long a table keeps its place with no point.
	placeLifetime = 24 * time.Hour
)

// Points counts points by their outcome.
type Points struct{ Saved, Refused, Failed uint64 }

func (p *Points) add(table model.TablePoints) {
	p.Saved += uint64(table.Saved)
	p.Refused += uint64(table.Refused)
	p.Failed += uint64(table.Failed)
}

// totals counts by table. A table's count never moves to the others', so every count only rises.
type totals struct {
	named  map[string]*place
	others Points
	// unsaved counts the places with no saved point.
	unsaved int
}

type place struct {
	Points
	used time.Time
}

func (t *totals) add(table model.TablePoints, now time.Time) {
	p := t.named[table.Table]
	if p == nil {
		p = t.newPlace(table)
	}
	if p == nil {
		t.others.add(table)
		return
	}
	if p.Saved == 0 && table.Saved > 0 {
		t.unsaved--
	}
	p.add(table)
	p.used = now
}

// newPlace returns nil if there is none for the table.
func (t *totals) newPlace(table model.TablePoints) *place {
	if len(t.named) >= MaxTables || table.Saved == 0 && t.unsaved >= placesForRefused || model.ValidateTable(table.Table) != nil {
		return nil
	}
	if t.named == nil {
		t.named = map[string]*place{}
	}
	p := &place{}
	t.named[strings.Clone(table.Table)] = p
	t.unsaved++
	return p
}

func (t *totals) current(now time.Time) map[string]Points {
	maps.DeleteFunc(t.named, func(_ string, p *place) bool {
		idle := now.Sub(p.used) > placeLifetime
		if idle && p.Saved == 0 {
			t.unsaved--
		}
		return idle
	})
	all := map[string]Points{"": t.others}
	for name, p := range t.named {
		all[name] = p.Points
	}
	return all
}

// rateSeconds is the usual interval of an agent's flushes, so that one agent gives a steady rate.
const rateSeconds = 10

// rate holds the points of the present second, and of the whole ones before it.
type rate [rateSeconds + 1]struct {
	second         int64
	saved, refused uint64
}

func (r *rate) add(points Points, now time.Time) {
	slot := &r[uint64(now.Unix())%uint64(len(r))]
	if slot.second != now.Unix() {
		slot.second, slot.saved, slot.refused = now.Unix(), 0, 0
	}
	slot.saved += points.Saved
	slot.refused += points.Refused
}

// perSecond rounds up, so that zero means none.
func (r *rate) perSecond(now time.Time) (saved, refused uint64) {
	for _, slot := range r {
		if age := now.Unix() - slot.second; 0 < age && age <= rateSeconds {
			saved += slot.saved
			refused += slot.refused
		}
	}
	return (saved + rateSeconds - 1) / rateSeconds, (refused + rateSeconds - 1) / rateSeconds
}
