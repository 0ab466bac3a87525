package adoption

import (
	"context"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// doubter takes every file for an earlier release's, and finds the span of the second wrong.
type doubter struct{ *rig }

func (doubter) DoubtsSpan(*model.File) bool { return true }

func (d doubter) CheckSpan(_ context.Context, _ model.Objects, file *model.File) error {
	d.reads.Add(1)
	if file.Span.Min == 1 {
		return model.Refuse(model.Invalid, "outside the bounds")
	}
	return nil
}

func TestAFileWithAWrongFooterWasNotAdoptedBefore(t *testing.T) {
	r := newRig(t, 3)
	r.expect(false, 3, 0)
	a := r.adoption(false)
	a.Executor = doubter{r}
	r.expectOf(a, 0, 2, "outside the bounds")
	r.reads.Store(0)
	r.expectOf(a, 0, 2, "outside the bounds")
	if reads := r.reads.Load(); reads != 1 {
		t.Errorf("%d files were checked again", reads)
	}
}
