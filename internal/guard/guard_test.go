package guard

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// plain and full panic in every method, since what they embed is nil.
type (
	plain struct{ model.Executor }
	full  struct {
		model.Streamer
		model.Merger
		model.Folder
		model.ObjectDescriber
		model.Inspector
		model.Confirmer
		model.Matcher
		model.Counter
	}
)

func TestNoCallOutsideAJobPanics(t *testing.T) {
	var log strings.Builder
	guarded := reflect.ValueOf(Executor(full{}, slog.New(slog.NewTextHandler(&log, nil))))
	for method := range reflect.TypeFor[full]().Methods() {
		if name := method.Name; strings.HasSuffix(name, "Rollup") || strings.HasSuffix(name, "Rewrite") || name == "BeginFold" {
			continue
		}
		call := guarded.MethodByName(method.Name)
		var arguments []reflect.Value
		for parameter := range call.Type().Ins() {
			arguments = append(arguments, reflect.Zero(parameter))
		}
		results := call.Call(arguments)
		if last := results[len(results)-1]; last.IsZero() == (last.Type() == reflect.TypeFor[error]()) {
			t.Errorf("%s ends its results with %v", method.Name, last)
		}
	}
	if !strings.Contains(log.String(), "level=ERROR") {
		t.Errorf("the log has %q", log.String())
	}
}

func TestTheGuardAddsAndHidesNoInterface(t *testing.T) {
	for inner, has := range map[model.Executor]bool{plain{}: false, full{}: true} {
		guarded := Executor(inner, slog.New(slog.DiscardHandler))
		merger, merges := As[model.Merger](guarded)
		if _, folds := As[model.Folder](guarded); merges != has || folds != has {
			t.Errorf("%T merges: %v; folds: %v", inner, merges, folds)
		}
		if merges && len(merger.PickMerge(model.Offer{}).Inputs) > 0 {
			t.Error("a call that panicked has picked files")
		}
	}
	if Executor(nil, nil) != nil {
		t.Error("no executor has become one")
	}
}

type nothingLeft struct{ model.Executor }

func (nothingLeft) Rollup(context.Context, model.Objects, model.RollupTask) (model.Output, error) {
	return model.Output{}, nil
}

func (nothingLeft) Rewrite(context.Context, model.Objects, []model.File) (model.Output, error) {
	return model.Output{}, nil
}

type withSpecs struct {
	nothingLeft
	model.SpecChecker
}

func TestOnlyAnExecutorThatKnowsOfSpecsIsGivenOne(t *testing.T) {
	deletes := []model.Delete{{Tags: map[string]string{"a": "b"}}, {Tags: map[string]string{model.SpecTag: "a > 1"}}}
	files := []model.File{{PendingDeletes: deletes[:1]}, {PendingDeletes: deletes}}
	for inner, want := range map[model.Executor]error{nothingLeft{}: errNoSpecs, withSpecs{}: nil} {
		e := Executor(inner, slog.Default())
		_, rewrite := e.StreamRewrite(t.Context(), nil, model.RewriteTask{Inputs: files}, nil)
		for name, err := range map[string]error{
			"a rewrite":               rewrite,
			"a rollup with a spec":    e.StreamRollup(t.Context(), nil, model.RollupTask{Spec: "sum(a)"}, nil),
			"a rollup under a delete": e.StreamRollup(t.Context(), nil, model.RollupTask{Inputs: files}, nil),
		} {
			if !errors.Is(err, want) {
				t.Errorf("%s by %T gave %v", name, inner, err)
			}
		}
		if err := e.StreamRollup(t.Context(), nil, model.RollupTask{Inputs: files[:1]}, nil); err != nil {
			t.Errorf("a rollup with no spec gave %v", err)
		}
	}
}
