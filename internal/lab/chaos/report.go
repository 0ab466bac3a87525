package chaos

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/promise/check"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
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

	Verdicts []Verdict `json:"verdicts"`
	// Failure says why the run ended early.
	Failure string `json:"failure,omitempty"`
	// Evidence is the file that holds the record of a run that failed.
	Evidence string `json:"evidence,omitempty"`
}

// Verdict sums up the checks under one heading.
type Verdict struct {
	Promise string `json:"promise"`
	// Checked counts the observations that were judged.
	Checked    int      `json:"checked"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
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

// End stops the load, waits for the cluster to catch up, reads everything back and closes the
// stage. It says why the run ended early, if it did. All faults must have ended.
func (s *Stage) End() error {
	s.AwaitReady(s.core...)
	s.stopLoad()
	s.clients.Wait()
	if s.Err() != nil {
		s.recorder.Note(record.Event, record.Abandoned)
	} else {
		s.say("the load has stopped; waiting for maintenance to catch up")
		if err := s.Load.Finish(local.URLs(s.core)...); err != nil {
			s.abort(err)
			s.autopsy()
		}
	}
	defer s.Close()
	return s.Err()
}

// Finish ends the run and checks the record.
func (s *Stage) Finish() Report {
	failure, r := s.End(), s.Record()
	report := summarize(r)
	report.Seed, report.Terms = s.config.Seed, len(s.known().terms)
	if failure != nil {
		report.Failure = failure.Error()
	}
	if path := filepath.Join(s.config.Dir, "record.jsonl.gz"); report.Err() != nil && r.Save(path) == nil {
		report.Evidence = path
	}
	return report
}

func summarize(r *record.Record) Report {
	checked := check.All(r)
	gap := func(s check.Span) Gap { return Gap{r.Origin.Add(s.From), s.Length().Milliseconds()} }
	report := Report{
		Seconds: checked.Load.Length().Round(time.Second).Seconds(), Verdicts: byHeading(checked.Promises),
		Faults: map[string]int{}, Operations: map[string]int{},
		WorstSaveGap: gap(checked.SaveGap), WorstMaintenanceGap: gap(checked.MaintenanceGap),
	}
	for _, op := range r.Ops {
		report.count(op)
	}
	for kind, count := range checked.Runs {
		report.Operations[kind+" runs"] = count
	}
	return report
}

func byHeading(checks []check.Verdict) (verdicts []Verdict) {
	for i, c := range checks {
		if i == 0 || c.Heading != checks[i-1].Heading {
			verdicts = append(verdicts, Verdict{Promise: c.Heading})
		}
		v := &verdicts[len(verdicts)-1]
		v.Checked, v.Violations = v.Checked+c.Observations, v.Violations+c.Broken
		for _, example := range c.Examples {
			v.Examples = append(v.Examples, c.Promise+": "+example)
		}
	}
	return verdicts
}

func (r *Report) count(op *record.Op) {
	change, read := "unknown", "failed"
	if op.OK() {
		change, read = "saved", "answered"
	} else if op.Refused() {
		change = "refused"
	}
	switch counts := r.Operations; op.Kind {
	case record.Fault:
		r.FaultCount++
		r.Faults[op.Text]++
	case record.Commit, record.Write:
		counts[string(op.Kind)+"s "+change]++
	case record.Delete, record.Undo:
		if !op.Again {
			counts[string(op.Kind)+"s"]++
		}
	case record.List, record.Files:
		counts["listings "+read]++
	case record.Query:
		counts["queries "+read]++
	case record.Watch:
		counts["watch events"] += len(op.Changes)
	case record.Call:
		counts["bucket writes"]++
		c := op.Call
		if strings.HasPrefix(op.Node, string(model.Compactor)) && c.Size > 0 && !strings.HasPrefix(c.Key, model.OwnPrefix) {
			counts["compactor uploads"]++
		}
		if c.Status == http.StatusPreconditionFailed && (c.Output || c.Key == record.HeadKey) {
			counts["fenced writes"]++
		}
	}
}
