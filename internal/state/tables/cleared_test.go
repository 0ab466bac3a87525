package tables_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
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
