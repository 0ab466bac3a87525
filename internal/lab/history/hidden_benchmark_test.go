package history

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const (
	benchedFiles    = 48
	benchedTurbines = 1000
	benchedDeletes  = 10_000
)

// BenchmarkAQueryAmongHiddenDeletes asks the real server about two days of hourly files, between which the deletes were ordered.
// One delete in a hundred names a turbine that has points. They are of all time, of an hour each, or half and half.
func BenchmarkAQueryAmongHiddenDeletes(b *testing.B) {
	for _, shape := range []string{"none", "all time", "hours", "both"} {
		b.Run(shape, func(b *testing.B) {
			n, end := tableWithHiddenDeletes(b, shape)
			ask := func(name string, query func(i int) fields) {
				b.Run(name, func(b *testing.B) {
					for i := 0; b.Loop(); i++ {
						request := query(i)
						request["table"], request["field"] = "wind", "kw"
						if err := n.call("QueryService/Query", request, &struct{}{}); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
			turbine := func(i int) fields { return fields{"turbine": fmt.Sprint("t", i%benchedTurbines)} }
			ask("a refresh", func(int) fields { return fields{"every": "3600s"} })
			ask("one turbine", func(i int) fields { return fields{"every": "3600s", "tags": turbine(i)} })
			ask("the last hours of one", func(i int) fields { return fields{"minTime": end.Add(-2 * time.Hour), "tags": turbine(i)} })
			ask("a scan", func(int) fields { return fields{"every": fmt.Sprintf("3600.%09ds", rand.IntN(1e9))} })
		})
	}
}

func tableWithHiddenDeletes(b *testing.B, shape string) (n *node, end time.Time) {
	c := newCluster(level.Newest)
	c.unchecked = true
	c.setWindow(72 * time.Hour)
	n, end = newNode(c, slog.New(slog.DiscardHandler)), time.Now().Truncate(time.Hour)
	b.Cleanup(n.stop)
	random := rand.New(rand.NewPCG(1, 2))
	for file := range benchedFiles {
		var lines bytes.Buffer
		for minute := range 60 {
			at := end.Add(time.Duration(file-benchedFiles)*time.Hour + time.Duration(minute)*time.Minute)
			for turbine := range benchedTurbines {
				fmt.Fprintf(&lines, "wind,turbine=t%d kw=%d %d\n", turbine, random.IntN(3000), at.UnixNano())
			}
		}
		if status, reply, err := n.post(n.ctx, "/write", "text/plain", lines.Bytes()); status != http.StatusNoContent {
			b.Fatal(status, string(reply), err)
		}
		for i := 0; shape != "none" && i < benchedDeletes/benchedFiles; i++ {
			span := model.AllTime()
			if shape == "hours" || shape == "both" && i%2 == 0 {
				span = spans.Window(end.Add(-time.Duration(random.IntN(benchedFiles)+1)*time.Hour).UnixNano(), int64(time.Hour))
			}
			tags := []*logpb.RowDelete_Tag{{Name: "turbine", Value: fmt.Sprint("t", random.IntN(100*benchedTurbines))}}
			rows := &logpb.RowDelete{Id: model.NewID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Tags: tags}
			order := &logpb.Order{Table: "wind", Revocable: true, Record: &logpb.DeleteRecord{}, Action: &logpb.Order_Delete{Delete: rows}}
			must(c.Propose(n.ctx, must(state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}}))))
		}
	}
	return n, end
}
