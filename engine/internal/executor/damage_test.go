package executor

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// releasedFiles were written by the second release, and all but the packed one are what the first
// wrote too. Each has kw=0.5 to 59.5 at the times 1000 to 1059, and other fields in every fifth row.
var releasedFiles = []string{"fresh", "merged", "packed", "rollup"}

func nodeWith(body []byte) *fakeNode {
	n := newFakeNode()
	n.Land("m", model.Output{Body: body, Span: model.Span{Min: 1000, Max: 1059}, Meta: []byte("kpq")}, nil)
	return n
}

func TestReleasedFilesOpenWhole(t *testing.T) {
	for _, name := range releasedFiles {
		n := nodeWith(enginetest.Released(t, name))
		for range 2 {
			if kw, whole := n.Total(t, "m", "kw"), n.Total(t, "m", "n"); kw.Count != 60 || kw.Sum != 1800 || whole.Sum != 330 || n.Total(t, "m", "note").Count != 12 {
				t.Errorf("%s: %v and %v", name, kw, whole)
			}
			n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
		}
	}
}

// contents spells out what a reading sees of one field, or of all.
func contents(n *fakeNode, span model.Span, only string) (cells []string, err error) {
	request := reading.Request{Selection: reading.Selection{Span: span}, Files: []*model.File{&n.Files[0]}}
	request.Fields = strings.Fields(only)
	var visiting sync.Mutex // Row groups are visited concurrently.
	err = reading.NewReader(n.Budget, model.QueryWork, n, 0).Each(context.Background(), request, func(g *reading.Group) error {
		visiting.Lock()
		defer visiting.Unlock()
		for _, c := range g.Columns {
			for i := range c.Bits {
				var value any = c.Bits[i]
				if c.Kind == points.Text {
					value = c.Texts[i]
				}
				if row := c.Row(i); slices.ContainsFunc(g.Runs, func(r reading.Run) bool { return r.From <= row && row < r.To }) {
					version := g.Versions[min(int(row), len(g.Versions)):min(int(row)+1, len(g.Versions))]
					cells = append(cells, fmt.Sprint(c.Field, string(g.AppendSeries(nil, row)), g.Times[row], version, c.Kind, value))
				}
			}
		}
		return nil
	})
	slices.Sort(cells)
	return cells, err
}

// flipEach judges each read by itself, since one that skips the damaged part must be right too.
func flipEach(t *testing.T, n *fakeNode, bits ...int) {
	body := n.Objects[n.Files[0].Key]
	for span, field := range map[model.Span]string{model.AllTime(): "", {Min: 1000, Max: 1000}: "kw", {Min: 1019, Max: 1030}: "n", {Min: 1039, Max: 1040}: "kw"} {
		want, err := contents(n, span, field)
		if err != nil || len(want) == 0 {
			t.Fatal(err)
		}
		var wrong []string
		for i := range body {
			for _, bit := range bits {
				body[i] ^= 1 << bit
				if got, err := contents(n, span, field); err == nil && !slices.Equal(got, want) {
					wrong = append(wrong, fmt.Sprintf("%d.%d", i, bit))
				}
				body[i] ^= 1 << bit
			}
		}
		if len(wrong) > 0 {
			t.Errorf("%v: %d flips in %d bytes gave a wrong answer and no error: %v", span, len(wrong), len(body), wrong)
		}
	}
}

func TestAFlippedBitGivesTheRightAnswerOrAnError(t *testing.T) {
	need.Long(t)
	t.Parallel()
	n := nodeWith(enginetest.Released(t, "fresh"))
	flipEach(t, n, 0)
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	flipEach(t, n, 0, 1, 2, 3, 4, 5, 6, 7)
}

func TestEveryFlippedBitOfAReleasedFileIsHarmless(t *testing.T) {
	need.Long(t)
	for _, name := range releasedFiles {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flipEach(t, nodeWith(enginetest.Released(t, name)), 0, 1, 2, 3, 4, 5, 6, 7)
		})
	}
}

func TestDamageIsFoundBeyondTheTailOfALargeFile(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	n.WriteSeries(t, 1, 40_000)
	body := n.Objects[n.Files[0].Key]
	for _, at := range []int{0, 5, len(body) / 8} {
		body[at] ^= 1
		if _, err := n.Query(&api.QueryRequest{Table: "m", Field: "g"}); err == nil || !strings.Contains(err.Error(), "fails its checksum") {
			t.Errorf("byte %d of %d: %v", at, len(body), err)
		}
		body[at] ^= 1
	}
}

// The finish of the upgrade takes checksums of such a file as it then is.
func TestEarlierDamageToAReleasedFooterGoesUnnoticed(t *testing.T) {
	n := nodeWith(bytes.ReplaceAll(enginetest.Released(t, "fresh"), []byte("kw"), []byte("kx")))
	var harm error
	if cells, err := contents(n, model.AllTime(), "kw"); err == nil && len(cells) != 60 {
		harm = fmt.Errorf("%d of 60 points are read", len(cells))
	}
	known.Needs(t, known.TheStoreKeepsItsWord, harm)
}
