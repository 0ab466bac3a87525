package ingest

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/model"
)

// firstMarkLost takes every mark but the first.
type firstMarkLost struct {
	host.Uploader
	marks atomic.Int64
}

func (u *firstMarkLost) Upload(ctx context.Context, key string, body []byte) error {
	if strings.HasSuffix(key, model.RefusedSuffix) && u.marks.Add(1) == 1 {
		return errLost
	}
	return u.Uploader.Upload(ctx, key, body)
}

// After a restore, take-back adds an object that has no mark. That goes for writes that are then tried apart, too.
func TestAWriteWhoseObjectHasNoMarkIsNotCalledRefused(t *testing.T) {
	const failedUpload = ""
	for _, reason := range []model.Reason{failedUpload, model.NoMajority, model.Overloaded, model.Invalid, model.Precondition} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNode()
			n.OnCommit = func(model.Change, func()) error { return model.Refuse(reason, "no") }
			if reason == failedUpload {
				n.OnUpload = func(store func()) error { store(); return errLost }
			}
			writes := []write{parsed(t, n, "m f=1 1"), parsed(t, n, "m f=1 2")}
			newFlusher(n, &firstMarkLost{Uploader: n}).flush(writes)
			for _, w := range writes {
				f := version2.failureOf(w.wait())
				if f.status != http.StatusServiceUnavailable || !strings.Contains(f.message, "may or may not") || strings.Contains(f.message, "nothing was written") {
					t.Errorf("after %q the answer is %+v", reason, f)
				}
			}
		})
	}
}

func TestFromLevel5ARefusedWriteLeavesNoMark(t *testing.T) {
	n := newFakeNode()
	n.AtLevel, n.OnUpload = archiveLevel, func(store func()) error { store(); return errLost }
	if answer := n.Post("m f=1 1"); !strings.Contains(answer.Body.String(), "nothing was written") {
		t.Errorf("the answer is %s", answer.Body)
	}
	for key := range n.Refused.Range {
		t.Errorf("%s is marked", key)
	}
}
