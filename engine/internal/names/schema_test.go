package names

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/executor"
	"github.com/tidewell-grid/keelson/engine/internal/ingest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

func TestARollupFromBelowLevelFiveTellsWhichFieldsHadFloats(t *testing.T) {
	t.Parallel()
	n := enginetest.New(ingest.New, query.New, executor.New)
	n.MustLoad(t, "m within=1i,across=1i,integers=1i,floats=1.5 1\nm within=2.75,integers=\"text\" 2\nm across=2.75 11")
	for _, window := range []model.Span{{Max: 9}, {Min: 10, Max: 19}} {
		output, err := n.Executor.Rollup(t.Context(), n, model.RollupTask{Into: "r", Window: 10, Span: window, Inputs: n.FilesOf("m", window)})
		if err != nil {
			t.Fatal(err)
		}
		n.Land("r", output, nil)
	}
	n.Grains["r"] = 10 * time.Nanosecond
	snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	schema, err := NewIndex(n.Budget).Schema(t.Context(), snapshot, "r", model.AllTime())
	for _, field := range []string{"within", "across", "integers", "floats"} {
		if kinds := schema[field]; err != nil || kinds.Has(points.Float) != (field != "integers") || kinds.Has(points.Integer) != (field != "floats") {
			t.Errorf("%s has the kinds %b: %v", field, kinds, err)
		}
	}
}

func TestAKindIsGuessedOnlyWhileNoneIsKnown(t *testing.T) {
	t.Parallel()
	n := enginetest.New(ingest.New, query.New, executor.New)
	n.MustLoad(t, "m booleans=true,old=1 1")
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: 10, Span: model.Span{Max: 9}})
	n.Rules.RoundedUntil = 100 // So the summary of old may be of integers or booleans too.
	snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	told, err := NewIndex(n.Budget).told(t.Context(), snapshot, "r", model.AllTime())
	if err != nil || told["booleans"]&fieldKinds != Kinds(0).With(points.Boolean) {
		t.Errorf("with raw rows it was told %v: %v", told, err)
	}
	n.Land("m", model.Output{}, n.FilesOf("m", model.AllTime()))
	expired, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer expired.Close()
	told, err = NewIndex(n.Budget).told(t.Context(), expired, "r", model.AllTime())
	for field, guess := range map[string]points.Kind{"booleans": points.Integer, "old": points.Float} {
		saved := schemaOf(joinColumns(told.columns()))[field]
		if err != nil || saved.guessed() != Kinds(0).With(guess) || saved.With(points.Boolean).guessed() != Kinds(0).With(points.Boolean) {
			t.Errorf("%s is saved as %b: %v", field, saved, err)
		}
	}
}
