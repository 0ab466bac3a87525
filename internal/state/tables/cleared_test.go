package tables_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (p *planner) knock(table string, span model.Span) error {
	_, reason := p.jobs().Policy(table, p.State.View(), jobs.Clock(p.State.Clock())).Door.Closed(span)
	return reason
}

func TestAClearedRollupRefusesAFileInAFrozenWindow(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.clearRollup("raw")
		p.expire("raw", day)
		p.must(p.retain("raw", 30*day))
		p.refused(p.knock("raw", minute(hour, 0)), model.Precondition, "could never count")
		p.equal("the log refuses", p.write("raw", minute(hour, 0)) != nil, p.State.Level() >= level.Six)
		p.must(p.drop("raw"))
		p.must(p.knock("raw", minute(hour, 0)))
		p.must(p.write("raw", minute(hour, 0)))
	})
}

// overtakeExpiry lets a late point pass an open expiry of the first part of its window, and returns an error if that then freezes the window.
func overtakeExpiry(t *testing.T, at level.Level) error {
	p := plannerAt(t, at)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "hours", time.Hour))
	first := p.add("raw", minute(hour, 0))
	p.land("hours")
	p.clearRollup("raw")
	p.must(p.retain("raw", p.Now.Sub(time.Unix(0, minute(hour, 30).Min))))
	expiry := p.open(p.job(jobs.Retention, "raw", first.Span))
	p.add("raw", minute(hour, 50))
	if p.end(expiry, dropping(first)) == nil && len(p.coverage("hours").Frozen) > 0 {
		return errors.New("the window has frozen over the late point")
	}
	return nil
}

func TestAnExpiryThatALatePointHasPassedDoesNotLand(t *testing.T) {
	if err := overtakeExpiry(t, level.Six); err != nil {
		t.Error(err)
	}
}

// Level 5 would let it land, so the leader must plan none that a late point could pass.
func TestAnExpiryThatALatePointHasPassedDoesNotLandAtLevel5(t *testing.T) {
	p := plannerAt(t, level.Five)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "hours", time.Hour))
	p.add("raw", minute(hour, 0))
	p.land("hours")
	p.clearRollup("raw")
	p.equal("the files that expire before their window ends", p.expire("raw", p.Now.Sub(time.Unix(0, minute(hour, 30).Min))), 0)
	p.add("raw", minute(hour, 50))
	p.equal("the frozen spans", len(p.coverage("hours").Frozen), 0)
	p.equal("the files that expire with it", p.expire("raw", p.Now.Sub(time.Unix(0, minute(hour, 61).Min))), 2)
}

func TestAMiddleTierKeepsAWindowThatWaitsForAPointFurtherDown(t *testing.T) {
	beforeOrAtSix(t, func(p *planner, hour model.Span) {
		p.clearRollup("minutes")
		p.clearRollup("raw")
		p.add("raw", minute(hour, 50))
		p.equal("the files that expire", p.expire("minutes", p.Now.Sub(time.Unix(0, minute(hour, 30).Min))), 0)
		p.equal("once all of the hour is due", p.expire("minutes", day), 1)
	})
}
