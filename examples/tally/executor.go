package main

import (
	"context"
	"path"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/model"
)

// executor does the part of maintenance that needs the file format. It has no way to write:
// Keelson uploads what it returns, through the fence.
type executor struct{ node *keelson.Node }

func (executor) Owns(file model.File) bool { return string(file.Meta) == format }

// Key stays in the cluster's folder, where the sweep knows an orphan to be the cluster's own.
func (e executor) Key(_, _ string, id model.ID) string {
	return e.node.Folder() + "events/" + id.String() + ".json"
}

// DescribeObject lets Keelson check a file that a compactor, or a caller with the ingest right, has made.
func (executor) DescribeObject(ctx context.Context, objects model.Objects, key string, size int64) (model.Description, error) {
	if size > maxFileBytes {
		return model.Description{}, model.Refuse(model.Invalid, "%s has over %d bytes", key, maxFileBytes)
	}
	events, err := read(ctx, objects, []model.File{{Key: key, Bytes: uint64(size)}})
	if err != nil {
		return model.Description{}, err
	}
	output, err := encode(events)
	return model.Description{Span: output.Span, Rows: output.Rows, Meta: output.Meta}, err
}

// CheckRollupSpec lets a rollup count only the names that match a pattern.
func (executor) CheckRollupSpec(_, spec string) error {
	_, err := path.Match(spec, "")
	return err
}

// CheckDeleteSpec lets a delete take only those.
func (e executor) CheckDeleteSpec(table, spec string) error { return e.CheckRollupSpec(table, spec) }

func (executor) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	events, err := read(ctx, objects, task.Inputs)
	if err != nil {
		return model.Output{}, err
	}
	counts := map[event]int64{}
	for _, e := range events {
		if task.Span.Holds(e.Time) && (task.Spec == "" || e.matches(task.Spec)) {
			start := e.Time - (e.Time-task.Span.Min)%int64(task.Window)
			counts[event{Time: start, Name: e.Name}] += e.Count
		}
	}
	var totals []event
	for total, count := range counts {
		total.Count = count
		totals = append(totals, total)
	}
	return encode(totals)
}

func (executor) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	events, err := read(ctx, objects, inputs)
	if err != nil {
		return model.Output{}, err
	}
	return encode(events)
}

const (
	smallFileBytes = 64 << 10
	filesPerMerge  = 8
	maxFileBytes   = 2 * filesPerMerge * smallFileBytes
)

func (executor) Pick(_ time.Time, candidates []model.File) []model.File {
	var small []model.File
	for _, file := range candidates {
		if file.Bytes < smallFileBytes {
			small = append(small, file)
		}
		if len(small) == filesPerMerge {
			return small
		}
	}
	return nil
}
