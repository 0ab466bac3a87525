package recovery

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A database may commit a file at any time up to the id horizon. So the id of one that no state lists shows neither that
// it was given up, nor that it was saved before some delete. To add such rows could bring back erased ones from an upload
// that was tried again. They are left as rows that may have been saved, and so stand in the way of the sweep.

// prompt is the built-in engine, whose writes are committed within commitWithin of their ids or not at all.
type prompt interface{ CommitsPromptly() bool }

func (t *taker) commitsPromptly() bool {
	executor, can := guard.As[prompt](t.executor)
	return can && executor.CommitsPromptly()
}

var neverSaved = outcome{left: "its write was never saved", safe: true}

// isBackdated reports whether an Overdue object, as it describes itself, only looks old since the clocks were set back. Its
// rows carry an index that was reserved after the state which does not know it, and that gives their rank and their deletes.
func (o Object) isBackdated(file model.File) bool {
	return o.UnknownAt != 0 && file.Index != 0 && file.AsOf > o.UnknownAt
}

// leaveOverdue goes by what Describe has returned.
func (t *taker) leaveOverdue(now present, o Object, file model.File, err error) (outcome, error) {
	switch {
	case err != nil && !isLasting(err):
		return outcome{}, err
	case errors.Is(err, model.ErrNoObject), isRefusal(err) && !t.isMissed(now, o, file),
		err == nil && (t.commitsPromptly() || t.descriptionOf(now, o, file).merge):
		return neverSaved, nil
	}
	return outcome{left: "it was uploaded over a minute before the newest checkpoint, and nothing shows whether it was committed after that", lacking: t.mayHold(o, file)}, nil
}

// noteContested names the rows of a prepared file that a delete of the lost history hides only by the time in its id.
func (t *taker) noteContested(o Object, described description, file model.File, result *outcome) {
	if o.Fate != Late && o.Fate != Unsure || described.AsOf != 0 || described.merge || t.commitsPromptly() {
		return
	}
	for _, d := range file.PendingDeletes {
		if d.Index < t.report.Start.Index && d.Span.Overlaps(file.Span) {
			result.left = strings.TrimPrefix(fmt.Sprintf("%s; the delete at index %d came after its upload and takes its rows, but it may have been committed after that", result.left, d.Index), "; ")
			result.lacking = append(result.lacking, rangeOf(file.Table, spans.Clip(d.Span, file.Span)))
		}
	}
}
