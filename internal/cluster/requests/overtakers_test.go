package requests

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAChangeYieldsOnlyToLaterOrdersThatMayTakeItsRows(t *testing.T) {
	type orders = []*logpb.Order
	erase := func(table string, at int64) *logpb.Order {
		return &logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: model.ID{1}.Bytes(), MinTime: at, MaxTime: at}}}
	}
	rollUp := &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "hours", Window: int64(time.Hour)}}}
	others := slices.Repeat(orders{erase("other", 1)}, maxOvertakers)
	// The change is made after those that are unapplied.
	for name, c := range map[string]struct {
		applied, unapplied, later, waiting orders
		yields                             bool
	}{
		"another table":       {later: others, waiting: others},
		"another time":        {later: orders{erase("wind", 2)}, waiting: orders{erase("wind", 0)}},
		"an earlier delete":   {applied: orders{rollUp, erase("wind", 1)}, later: others},
		"its rows":            {later: orders{erase("wind", 1), erase("other", 1)}, yields: true},
		"one that waits":      {waiting: orders{erase("wind", 1)}, yields: true},
		"a forgotten one":     {later: append(orders{erase("wind", 1)}, others...), yields: true},
		"a drop":              {later: orders{{Table: "wind", Action: &logpb.Order_Drop{Drop: model.ID{1}.Bytes()}}}, yields: true},
		"its rollup":          {applied: orders{rollUp}, later: orders{erase("hours", 2)}, yields: true},
		"a later rollup":      {later: orders{rollUp, erase("hours", 2)}, yields: true},
		"an unapplied rollup": {unapplied: orders{rollUp}, later: orders{erase("hours", 2)}, yields: true},
	} {
		log := statetest.NewAt(t, level.Three)
		last := log.State.Position().Index
		overtakers := OvertakersAfter(last)
		requestsOf := func(given orders) (requests []*Request) {
			for _, order := range given {
				command, err := state.EncodeJobs(log.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
				if err != nil {
					t.Fatal(err)
				}
				requests = append(requests, &Request{Op: &peerpb.Op{Command: command}, Overtaker: state.OvertakerIn(command)})
			}
			return requests
		}
		for i, r := range requestsOf(slices.Concat(c.applied, c.unapplied, c.later)) {
			if overtakers.Note(last+uint64(i+1), []*Request{r}); i < len(c.applied) {
				log.Apply(r.Op.Command)
			}
		}
		change := &Request{Op: &peerpb.Op{
			Command: log.Encode(model.Change{Add: []model.File{log.File("wind", "0", model.Span{Min: 1, Max: 1})}}),
			AsOf:    last + uint64(len(c.applied)+len(c.unapplied)),
		}}
		if got := overtakers.Overtake(change, OvertakersAmong(requestsOf(c.waiting)), log.State.View()); got != c.yields {
			t.Errorf("%s: it yields: %v", name, got)
		}
	}
}
