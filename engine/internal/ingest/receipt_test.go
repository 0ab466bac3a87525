package ingest

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestAReceiptCountsEachLineOnceByItsOutcome(t *testing.T) {
	type counts struct{ saved, refused, failed int }
	failUploads := func(n *fakeNode) { n.OnUpload = func(func()) error { return errors.New("denied") } }
	long := strings.Repeat("x", model.MaxTableBytes+1)
	for name, c := range map[string]struct {
		target, text string
		prepare      func(*fakeNode)
		want         map[string]counts
		refusal      string
	}{
		"saved":     {target: "/write", text: "a f=1 1\na f=1 2\na f=1 3\nb f=1 1\n", want: map[string]counts{"a": {saved: 3}, "b": {saved: 1}}},
		"in part":   {target: "/write", text: "a f=1 1\nbad\n" + long + " f=1 1\n", want: map[string]counts{"a": {saved: 1}, "": {refused: 2}}, refusal: "line 2"},
		"malformed": {target: "/write", text: "a f=1 1\na f=x 2\nb,t=u s=text 1\n", want: map[string]counts{"a": {saved: 1, refused: 1}, "b": {refused: 1}}, refusal: "line 2"},
		"all or none": {
			target: "/api/v3/write_lp?db=d&accept_partial=false", text: "a f=1 1\nbad\n", want: map[string]counts{"a": {refused: 1}, "": {refused: 1}}, refusal: "line 2",
		},
		"unread":   {target: "/write?precision=year", text: "a f=1 1\n", refusal: "precision"},
		"busy":     {target: "/write", text: "a f=1 1\n", prepare: func(n *fakeNode) { n.Shedding = true }},
		"failed":   {target: "/write", text: "a f=1 1\n", prepare: failUploads, want: map[string]counts{"a": {failed: 1}}},
		"in parts": {target: "/write", text: numbered(manyLines, "m f=1 %d") + "bad\n", want: map[string]counts{"m": {saved: manyLines}, "": {refused: 1}}, refusal: "line"},
	} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, func(t *testing.T) {
				n, receipt := smallWriter(), &model.Receipt{}
				if c.prepare != nil {
					c.prepare(n)
				}
				r := httptest.NewRequestWithContext(model.WithReceipt(t.Context(), receipt), http.MethodPost, c.target, strings.NewReader(c.text))
				n.Serve(r)
				got := map[string]counts{}
				for _, table := range receipt.Tables {
					sum := got[table.Table]
					got[table.Table] = counts{sum.saved + table.Saved, sum.refused + table.Refused, sum.failed + table.Failed}
				}
				if !maps.Equal(got, c.want) || !strings.Contains(receipt.Refusal, c.refusal) || c.refusal == "" && receipt.Refusal != "" {
					t.Errorf("got %.300v and %q", got, receipt.Refusal)
				}
			})
		})
	}
}
