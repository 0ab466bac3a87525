package chaos

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/model"
)

// Report is the result of a run.
type Report struct {
	Seed    uint64  `json:"seed"`
	Seconds float64 `json:"seconds"`
	// Faults and Operations are counts by kind.
	FaultCount int            `json:"faultCount"`
	Faults     map[string]int `json:"faults"`
	Operations map[string]int `json:"operations"`
	Terms      int            `json:"terms"`
	// The longest times without a new save, and without maintenance, while either was possible.
	// Maintenance is due at least every 2 s.
	WorstSaveGap        Gap `json:"worstSaveGap"`
	WorstMaintenanceGap Gap `json:"worstMaintenanceGap"`

	Verdicts []promise.Verdict `json:"verdicts"`
	// Failure says why the run ended early.
	Failure string `json:"failure,omitempty"`
	// Evidence is the file that holds the record of a run that failed.
	Evidence string `json:"evidence,omitempty"`
}

// Gap is a stretch without service.
type Gap struct {
	From time.Time `json:"from"`
	Ms   int64     `json:"ms"`
}

// Err describes each broken promise. It is nil if the run came to its end and kept them all.
func (r Report) Err() error {
	var errs []error
	if r.Failure != "" {
		errs = append(errs, errors.New(r.Failure))
	}
	for _, v := range r.Verdicts {
		if v.Violations > 0 {
			errs = append(errs, fmt.Errorf("broken %d times: %s\n  %s", v.Violations, v.Promise, strings.Join(v.Examples, "\n  ")))
		}
	}
	return errors.Join(errs...)
}

func summarize(h *promise.History) Report {
	r := Report{
		Seconds: h.Load.End.Sub(h.Load.Start).Round(time.Second).Seconds(), Verdicts: promise.Check(h),
		FaultCount: len(h.Faults), Faults: map[string]int{}, Operations: countOperations(h),
		WorstSaveGap: longest(h.SaveGaps()), WorstMaintenanceGap: longest(h.MaintenanceGaps()),
	}
	for _, f := range h.Faults {
		r.Faults[f.Kind]++
	}
	return r
}

func longest(gaps []promise.Interval) (worst Gap) {
	for _, gap := range gaps {
		if ms := gap.End.Sub(gap.Start).Milliseconds(); ms > worst.Ms {
			worst = Gap{gap.Start, ms}
		}
	}
	return worst
}

func countOperations(h *promise.History) map[string]int {
	counts := map[string]int{"deletes": len(h.Deletes), "bucket writes": len(h.Calls)}
	outcome := map[bool]string{true: "answered", false: "failed"}
	for _, c := range h.Changes {
		for _, a := range c.Attempts {
			counts["commits "+string(a.Outcome)]++
		}
	}
	for _, w := range h.Writes {
		counts["writes "+string(w.Outcome)]++
	}
	for _, l := range h.Listings {
		counts["listings "+outcome[l.Error == ""]]++
	}
	for _, q := range h.Queries {
		counts["queries "+outcome[q.Error == ""]]++
	}
	for _, w := range h.Watches {
		counts["watch events"] += len(w.Events)
	}
	for _, r := range h.Runs {
		counts[r.Kind+" runs"]++
	}
	for _, c := range h.Calls {
		if strings.HasPrefix(c.Node, string(model.Compactor)) && c.Size > 0 && !strings.HasPrefix(c.Key, "_keelson/") {
			counts["compactor uploads"]++
		}
		if c.Status == http.StatusPreconditionFailed && (c.Output || c.Key == promise.HeadKey) {
			counts["fenced writes"]++
		}
	}
	return counts
}

func saveHistory(h *promise.History, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(h), file.Close())
}
