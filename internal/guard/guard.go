// Package guard is the edge between a database's executor and the node. It adapts the simple form of an executor to
// the streaming one, which is all that the node uses. And it keeps a panic from ending the process: one odd file would
// otherwise kill each leader in turn.
package guard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// ErrPanicked marks the error of a call that panicked.
var ErrPanicked = errors.New("panicked")

// Call returns a panic of do, which calls the executor, as its error.
func Call(do func() error) error { return CallOf("the executor", do) }

// CallOf is Call for any other function of the database's. The error begins with its name.
func CallOf(name string, do func() error) (err error) {
	defer func() {
		if problem := recover(); problem != nil {
			err = fmt.Errorf("%s %w: %v", name, ErrPanicked, problem)
		}
	}()
	return do()
}

// Executor returns one whose calls give an error or a zero value in place of a panic, or nil for nil. So a file
// on which Owns panics is one that cannot be read. Rollups, rewrites, comparisons and folds are left to their callers'
// use of Call, which fails the job. Ask for an optional interface with As.
func Executor(inner model.Executor, logger *slog.Logger) model.Streamer {
	if inner == nil {
		return nil
	}
	return &executor{Streamer: model.StreamerOf(inner), inner: inner, logger: logger}
}

// As returns an optional interface of an executor, guarded or not, if the database's own has it.
func As[T any](e any) (T, bool) {
	guarded, ok := e.(*executor)
	if !ok {
		optional, ok := e.(T)
		return optional, ok
	}
	optional, ok := guarded.inner.(T)
	if safe, covered := e.(T); ok && covered {
		return safe, true
	}
	return optional, ok
}

type executor struct {
	model.Streamer
	inner  model.Executor
	logger *slog.Logger
	panics atomic.Uint64
}

// recover must be deferred. It logs ever fewer panics, since the same file is asked about again and again.
func (e *executor) recover(method string, err *error) {
	problem := recover()
	if problem == nil {
		return
	}
	if count := e.panics.Add(1); bits.OnesCount64(count) == 1 {
		e.logger.Error("the executor panicked", "method", method, "panic", fmt.Sprint(problem), "times", count, "stack", string(debug.Stack()))
	}
	if err != nil { // A refusal, since it would panic again.
		*err = model.Refuse(model.Invalid, "the executor's %s panicked: %v", method, problem)
	}
}

func (e *executor) Owns(file model.File) bool {
	defer e.recover("Owns", nil)
	return e.inner.Owns(file)
}

func (e *executor) Key(table, shard string, id model.ID) string {
	defer e.recover("Key", nil)
	return e.inner.Key(table, shard, id)
}

func (e *executor) Pick(now time.Time, candidates []model.File) []model.File {
	defer e.recover("Pick", nil)
	return e.inner.Pick(now, candidates)
}

func (e *executor) Abilities() model.Abilities {
	defer e.recover("Abilities", nil)
	return e.Streamer.Abilities()
}

func (e *executor) PickMerge(offer model.Offer) model.Merge {
	defer e.recover("PickMerge", nil)
	return e.inner.(model.Merger).PickMerge(offer)
}

func (e *executor) Inspect(ctx context.Context, objects model.Objects, file model.File) (err error) {
	defer e.recover("Inspect", &err)
	return e.inner.(model.Inspector).Inspect(ctx, objects, file)
}

func (e *executor) Confirm(ctx context.Context, objects model.Objects, file model.File) (err error) {
	defer e.recover("Confirm", &err)
	return e.inner.(model.Confirmer).Confirm(ctx, objects, file)
}

func (e *executor) DescribeObject(ctx context.Context, objects model.Objects, key string, size int64) (_ model.Description, err error) {
	defer e.recover("DescribeObject", &err)
	return e.inner.(model.ObjectDescriber).DescribeObject(ctx, objects, key, size)
}

func (e *executor) Match(ctx context.Context, objects model.Objects, files []model.File, d model.Delete) (_ model.Match, err error) {
	defer e.recover("Match", &err)
	return e.inner.(model.Matcher).Match(ctx, objects, files, d)
}

func (e *executor) Count(ctx context.Context, objects model.Objects, files []model.File) (_ uint64, err error) {
	defer e.recover("Count", &err)
	return e.inner.(model.Counter).Count(ctx, objects, files)
}
