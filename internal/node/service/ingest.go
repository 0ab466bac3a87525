package service

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxInspections bounds the objects that are being looked at, for all callers together.
	maxInspections = 64
	// sampledFiles bounds the search of a table for a file of another format.
	sampledFiles = 10_000
)

// SetExecutor tells the service the database's file format. Call it before any Ingest. With a nil
// executor the node reads no file, so there is none that it could fail to read.
func (s *Service) SetExecutor(executor model.Streamer) { s.executor = executor }

// KeepsTags reports whether the node's executor vouches that a rollup's rows carry the tags of what they count.
func (s *Service) KeepsTags() bool {
	return s.executor != nil && s.executor.Abilities().KeepsTags
}

// CanRead reports whether the node's executor owns a file of a selection, or may own those to come.
func (s *Service) CanRead(ctx context.Context, view *state.View, selection model.Selection) (bool, error) {
	if s.executor == nil {
		return false, nil
	}
	view, failure := s.Fetching(ctx, view, sampledFiles)
	sampled := 0
	for file := range view.Files(selection) {
		if sampled++; s.executor.Owns(file) || sampled > sampledFiles {
			return true, nil
		}
	}
	return sampled == 0, failure()
}

// Format returns how the database's files are read. The executor may be nil.
func (s *Service) Format() (model.Executor, model.Objects) { return s.executor, s.objects }

func (s *Service) ingest(ctx context.Context, changes []model.Change) []requests.Change {
	outcomes, proposed := encodeChanges(changes), make([]bool, len(changes))
	var vetting sync.WaitGroup
	for i, change := range changes {
		if outcomes[i].Err != nil {
			continue
		}
		vetting.Go(func() {
			var begun []string
			begun, outcomes[i].Err = s.vet(ctx, change)
			if outcomes[i].Err == nil && len(begun) > 0 {
				outcomes[i], proposed[i] = s.beginTables(ctx, change, outcomes[i], begun)
			}
		})
	}
	vetting.Wait()

	rest := make([]requests.Change, 0, len(changes))
	for i, outcome := range outcomes {
		if !proposed[i] {
			rest = append(rest, outcome)
		}
	}
	s.proposeChanges(ctx, rest)
	for i := range outcomes {
		if !proposed[i] {
			outcomes[i], rest = rest[0], rest[1:]
		}
	}
	return outcomes
}

// vet refuses a change that the ingest right may not make. It returns the tables that the change must be announced for.
func (s *Service) vet(ctx context.Context, change model.Change) (begun []string, _ error) {
	view := s.replica.View()
	switch {
	case len(change.Remove) > 0:
		return nil, model.Refuse(model.Denied, "removing files needs the admin right")
	case len(change.Add) == 0 && len(change.Schemas) > 0:
		return nil, model.Refuse(model.Denied, "completing a schema needs the admin right")
	case view == nil:
		return nil, model.Refuse(model.NoMajority, "this node has no catalog yet: %s", s.Waiting())
	case view.Answered(change.ID): // A retry gets its first answer, although its objects may have been merged away since.
		return nil, nil
	}
	if err := checkOrigins(change); err != nil {
		return nil, err
	}
	owned, begun, err := s.screenNow(ctx, change)
	if err != nil {
		return nil, err
	}
	return begun, s.inspectAll(ctx, owned)
}

// checkOrigins lets a change say only where its own files come from. An origin decides who else may write to a table,
// and that of a copy also how the table is maintained.
func checkOrigins(change model.Change) error {
	unfilled := maps.Clone(change.Origins)
	for _, file := range change.Add {
		delete(unfilled, file.Table)
	}
	for _, table := range slices.Sorted(maps.Keys(change.Origins)) {
		if _, lacksFile := unfilled[table]; lacksFile {
			return model.Refuse(model.Denied, "the change adds no file to table %q, so naming its origin needs the admin right", table)
		}
		if tables.IsOriginOfCopy(change.Origins[table]) {
			return model.Refuse(model.Denied, "marking table %q as the copy of a rollup needs the admin right", table)
		}
	}
	return nil
}

// screenNow is screen for the node's present state.
func (s *Service) screenNow(ctx context.Context, change model.Change) (owned []model.File, begun []string, _ error) {
	view, failure := s.Fetching(ctx, s.replica.View(), sampledFiles)
	owned, begun, err := screen(view, s.executor, change)
	return owned, begun, cmp.Or(failure(), err)
}

// screen refuses the files that have no place in their tables. It returns those that the executor
// would read, which only their objects can vouch for, and the empty tables that get one which it would not.
func screen(view *state.View, executor model.Executor, change model.Change) (owned []model.File, begun []string, err error) {
	takesForeign := map[string]bool{}
	for _, file := range change.Add {
		switch {
		case file.Shard == model.RollupShard:
			return nil, nil, model.Refuse(model.Denied, "file %s is in the shard %q, to which only a rollup or an administrator may add", file.ID, file.Shard)
		case executor == nil:
		case executor.Owns(file):
			owned = append(owned, file)
		case !takesForeign[file.Table]:
			if err := checkTakesForeign(view, executor, file, change.Origins[file.Table]); err != nil {
				return nil, nil, err
			}
			if _, found := firstFile(view, file.Table); !found || view.Jobs().Table(file.Table).Overtook(&change) {
				begun = append(begun, file.Table)
			}
			takesForeign[file.Table] = true
		}
	}
	return owned, begun, nil
}

// checkTakesForeign keeps a file that the executor cannot read out of a table that the executor does
// read. A table that holds another format already stays open to it, or one stray point would lock
// out the program whose table it is.
func checkTakesForeign(view *state.View, executor model.Executor, file model.File, origin string) error {
	refuse := func(because string) error {
		return model.Refuse(model.Denied, "this database cannot read file %s, and table %q %s: add it to another table, or use the admin right", file.ID, file.Table, because)
	}
	if view.Jobs().InRollup(file.Table) {
		return refuse("is part of a rollup")
	}
	sampled := 0
	for other := range view.Files(model.Selection{Table: file.Table, Span: model.AllTime()}) {
		if !executor.Owns(other) {
			return nil
		}
		if sampled++; sampled == sampledFiles {
			break
		}
	}
	if sampled > 0 {
		return refuse("holds the database's own files")
	}
	if view.Jobs().Table(file.Table).Origin != "" && origin == "" { // The log refuses any other origin.
		return refuse("has taken rows from an origin that the change does not name")
	}
	return nil
}

func (s *Service) inspectAll(ctx context.Context, files []model.File) error {
	group, inspecting := errgroup.WithContext(ctx)
	var interrupted error
	for _, file := range files {
		if interrupted = s.inspections.Acquire(inspecting, 1); interrupted != nil {
			break
		}
		group.Go(func() error {
			defer s.inspections.Release(1)
			return s.inspect(inspecting, file)
		})
	}
	err := group.Wait()
	if err == nil {
		err = interrupted
	}
	if _, refused := errors.AsType[*model.Refusal](err); refused || err == nil {
		return err
	}
	return model.Refuse(model.Unreachable, "this node cannot check the change's objects: %v", err)
}

func (s *Service) inspect(ctx context.Context, file model.File) error {
	err := maintenance.Inspect(ctx, s.executor, s.objects, file)
	if errors.Is(err, model.ErrNoObject) {
		return model.Refuse(model.Precondition, "file %s has no object at %q: upload it first", file.ID, file.Key)
	}
	return err
}
