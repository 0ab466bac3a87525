package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/api"
)

func TestManyProblemsOfOneKindHideNoOther(t *testing.T) {
	var out strings.Builder
	printProblems(&out, append(slices.Repeat([]*api.Problem{{Kind: "writer_stalled"}}, 10), &api.Problem{Kind: "bucket_down"}))
	if got := out.String(); !strings.Contains(got, "(bucket_down)") || !strings.Contains(got, "and 6 more") {
		t.Error(got)
	}
}
