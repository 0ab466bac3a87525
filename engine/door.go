package engine

import (
	"fmt"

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
	return func(at int64) error {
		switch {
		case always != nil:
			return always
		case at < policy.Cutoff:
			return closed("the time %s is past the retention of table %q%s", formatTime(at), table, o.precisionHint())
		case policy.Door == nil:
			return nil
		}
		if _, reason := policy.Door.Closed(model.Span{Min: at, Max: at}); reason != nil {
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
func (closedError) Unwrap() error   { return points.ErrClosed }
