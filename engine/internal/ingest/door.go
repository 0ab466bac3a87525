package ingest

import (
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// doorOf judges each line of a table by itself. The catalog judges whole files, so there a point
// would pass or fail by the company that it was flushed in.
func doorOf(table string, policy model.Policy, o options) func(at int64) error {
	always := model.ValidateTable(table)
	if first := origin(policy.Origin); !first.agrees(o.origin) {
		always = closed("table %q takes points from %s, which those from %s would overwrite: name the same bucket, or another measurement", table, first, o.origin)
	}
	if o.origin == "" && origin(policy.Origin).isBucket() {
		always = closed("table %q takes points from %s, and the request names no bucket or database: name it", table, policy.Origin)
	}
	if always != nil && policy.DroppedAt != 0 {
		always = closed("%v, or make the table's drop final with `keelson job deletes --erase %d`", always, policy.DroppedAt)
	}
	if policy.Full && o.origin != "" {
		always = closed("there is no room for the new table %q: the cluster has too many, so drop some", table)
	}
	open := model.Span{Min: 1} // the minute of an earlier line, which saves asking for each
	return func(at int64) error {
		switch {
		case always != nil:
			return always
		case at < policy.Cutoff:
			return closed("the time %s is past the retention of table %q%s", points.FormatTime(at), table, o.precisionHint())
		case policy.Door == nil || open.Holds(at):
			return nil
		}
		minute := model.Span{Min: points.WindowStart(at, time.Minute), Max: points.WindowEnd(at, time.Minute)}
		if _, reason := policy.Door.Closed(minute); reason == nil {
			open = minute
		} else if _, reason := policy.Door.Closed(model.Span{Min: at, Max: at}); reason != nil {
			return closed("%v", reason)
		}
		return nil
	}
}

// precisionHint names the usual cause of a time that is far too early.
func (o options) precisionHint() string {
	if o.precision == points.Guessed {
		return ""
	}
	return fmt.Sprintf(" (the precision is %v)", o.precision)
}

type closedError string

func closed(format string, args ...any) error { return closedError(fmt.Sprintf(format, args...)) }

func (e closedError) Error() string { return string(e) }

func (closedError) Unwrap() error { return points.ErrClosed }
