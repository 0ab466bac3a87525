package executor

import (
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestOnlyAFileOfTheFirstReleasesLacksChecksums(t *testing.T) {
	n := nodeWith(enginetest.Released(t, "fresh"))
	for _, want := range []bool{true, false} {
		if lacks, err := n.Executor.LacksChecksums(t.Context(), n, &n.Files[0]); err != nil || lacks != want {
			t.Errorf("got %t and %v, want %t", lacks, err, want)
		}
		n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	}
}
