package executor

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestARowThatWasWrittenTwiceIsCountedOnce(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m,s=a f=1 1\nm,s=a f=1 2\nm,s=b f=1 1")
	n.MustWrite(t, "m,s=a f=2 1\nm,s=a,t=x f=1 1\nm f=1 1")
	files := n.FilesOf("m", model.AllTime())
	if rows, err := n.Executor.Count(t.Context(), n, files); rows != 5 || err != nil {
		t.Errorf("counted %d rows, with %v", rows, err)
	}
	files[0].PendingDeletes = []model.Delete{{Span: model.AllTime(), Tags: map[string]string{"s": "b"}}}
	if rows, err := n.Executor.Count(t.Context(), n, files); rows != 4 || err != nil {
		t.Errorf("after a delete, counted %d rows, with %v", rows, err)
	}
}

func TestManyRowsAreCountedFromASample(t *testing.T) {
	const rows = 5 * maxSample
	s := sample{hashes: map[uint64]struct{}{}}
	for range 2 {
		random := rand.New(rand.NewPCG(1, 2))
		for range rows {
			s.add(random.Uint64())
		}
	}
	if got := s.count(); got < rows*99/100 || got > rows*101/100 || len(s.hashes) > maxSample {
		t.Errorf("counted %d of %d, and kept %d", got, rows, len(s.hashes))
	}
}
