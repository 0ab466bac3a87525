package names

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/executor"
	"github.com/tidewell-grid/keelson/engine/internal/ingest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// Each file has one point. A few turbines report all the time, and the others once or twice in three years.
func TestADigestSparesReadsAndChangesNoAnswer(t *testing.T) {
	t.Parallel()
	const files, years = 1200, 3 * 365 * int64(24*time.Hour)
	for seed := range need.Seeds(2) {
		r, n := rand.New(rand.NewPCG(seed, 0)), enginetest.New(ingest.New, query.New, executor.New)
		turbines := map[model.ID]string{}
		write := func(turbine string) {
			n.MustLoad(t, fmt.Sprintf("m,turbine=%s v=1 %d", turbine, r.Int64N(years)))
			turbines[n.Files[len(n.Files)-1].ID] = turbine
		}
		for range files {
			if r.IntN(30) == 0 {
				write(fmt.Sprint("rare", r.IntN(30)))
			} else {
				write(fmt.Sprint("t", r.IntN(5)))
			}
		}
		columns := model.Columns(points.ColumnName("v", points.Float) + "\x00")
		n.AtLevel, n.Index, n.Rules.Schema = 5, 1, &model.Schema{Columns: columns}
		n.OnCommit = func(change model.Change, apply func()) error {
			if apply(); len(change.Add) == 0 {
				n.Rules.Schema = &model.Schema{Columns: columns, Digest: change.Schemas["m"].Digest}
			}
			return nil
		}
		survey := func() {
			for range 3 {
				if err := NewSurveyor(n, n.Queries).Survey(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
		}
		// check asks a node that has read nothing, and returns how many files it read.
		check := func(span model.Span) int {
			var got, want []string
			for _, file := range n.Files {
				if span.Holds(file.Span.Min) && !file.Hides(file.Span.Min, func(string) string { return turbines[file.ID] }) {
					want = append(want, turbines[file.ID])
				}
			}
			snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
			if err != nil {
				t.Fatal(err)
			}
			defer snapshot.Close()
			index := NewIndex(n.Budget)
			found, err := index.Series(t.Context(), snapshot, "m", span)
			for _, series := range found.Sure {
				got = append(got, series.Tag("turbine"))
			}
			slices.Sort(got)
			if want = slices.Compact(slices.Sorted(slices.Values(want))); err != nil || !slices.Equal(got, want) {
				t.Fatalf("seed %d: %v has %v, want %v: %v", seed, span, got, want, err)
			}
			return len(index.current.Load().byScope[""].tables["m"].files)
		}
		hide := func(turbine string, span model.Span) {
			for i := range n.Files {
				n.Files[i].PendingDeletes = append(slices.Clip(n.Files[i].PendingDeletes), model.Delete{Span: span, Tags: map[string]string{"turbine": turbine}})
			}
		}

		survey()
		hide("t0", model.AllTime())
		if read := check(model.AllTime()); read > files/4 {
			t.Errorf("seed %d: %d of %d files were read", seed, read, files)
		}
		// Each trial changes the same table in one way, and has the leader catch up with some.
		whole, surveyed := n.Files, n.Rules.Schema
		for trial := range 30 {
			n.Files, n.Rules.Schema = slices.Clone(whole), surveyed
			d := slices.DeleteFunc(digestOf(n.Rules.Schema), func(e digestEntry) bool { return len(e.samples) == 0 })
			sample := d[r.IntN(len(d))].samples[0]
			i := slices.IndexFunc(n.Files, func(f model.File) bool { return f.ID == sample })
			switch trial % 3 {
			case 0:
				hide(turbines[sample], n.Files[i].Span)
			case 1:
				n.Files = slices.Delete(n.Files, i, i+1)
			case 2:
				write("late")
				hide("t0", model.AllTime()) // Otherwise the new file is read for the sake of that turbine.
			}
			if check(model.AllTime()); trial%4 == 0 {
				survey()
			}
			check(model.AllTime())
			check(model.Span{Min: r.Int64N(years), Max: years})
		}
	}
}
