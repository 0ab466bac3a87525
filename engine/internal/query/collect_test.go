package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

func TestPointsAreChargedBeforeAWholeRowGroupIsCopied(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	var lines strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&lines, "m f=%q %d\n", strings.Repeat("x", 1000), i)
	}
	n.MustWrite(t, lines.String())
	l := listed{files: []*model.File{&n.Files[0]}, reader: reading.NewReader(n.Budget, model.QueryWork, n, queryAheadBytes)}
	l.selection.Span = model.AllTime()
	var copied int64
	_, err := collectPoints(t.Context(), l, func(bytes int64) error {
		copied += bytes
		return errNoRoom
	}, nil)
	if !errors.Is(err, errNoRoom) || copied > 2*answerStep {
		t.Errorf("with no room, it copied %d bytes: %v", copied, err)
	}
}
