package cli

import (
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
)

func TestARestoreNamesTheRawRowsBelowAStandingDelete(t *testing.T) {
	var out strings.Builder
	printOutcome(&out, past.Report{Deletes: []past.Delete{{Index: 7, Table: "hours", Below: []string{"wind"}, Stands: true}}}, nil)
	if !strings.Contains(out.String(), "index 7 deleted from hours are back in wind") {
		t.Error(out.String())
	}
}

func TestARestoreNamesTheRawRowsBelowFrozenWindows(t *testing.T) {
	var out strings.Builder
	printOutcome(&out, past.Report{Deletes: []past.Delete{{Index: 7, Table: "hours", Below: []string{"wind"}, Redacted: true}}}, nil)
	if !strings.Contains(out.String(), "index 7 deleted from hours are back in wind") {
		t.Error(out.String())
	}
}
