package bench

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Report is the result of a run.
type Report struct {
	System  string   `json:"system"`
	Options Options  `json:"options"`
	Rows    []Row    `json:"rows"`
	Skipped []string `json:"skipped,omitempty"`

	// Checked counts the answers that the model judged, and Wrong those that it rejected.
	Checked  int      `json:"checked"`
	Wrong    int      `json:"wrong"`
	Examples []string `json:"wrong_examples,omitempty"`
	// Unchecked counts the listings that a change with no known outcome kept from being judged, and the
	// windows that were not whole in time.
	Unchecked int    `json:"unchecked"`
	Error     string `json:"error,omitempty"`
}

func (r *Report) addVerdicts(v *verdicts, unchecked int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	r.Checked += v.checked
	r.Wrong += v.wrong
	r.Examples = append(r.Examples, v.examples...)
	r.Unchecked += unchecked
}

// Row is the figures of one scenario, or of one step of it. A figure's name ends in its unit.
type Row struct {
	Scenario string
	Figures  []Figure
}

// Figure is one measured number.
type Figure struct {
	Name  string
	Value float64
}

// add appends a figure, to three digits unless it has more before the point.
func (r *Row) add(name string, value float64) {
	if math.Abs(value) < 100 {
		value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64)
	} else {
		value = math.Round(value)
	}
	r.Figures = append(r.Figures, Figure{name, value})
}

func (r *Row) count(name string, n int64)      { r.add(name, float64(n)) }
func (r *Row) ms(name string, d time.Duration) { r.add(name+"_ms", d.Seconds()*1000) }
func (r *Row) mib(name string, bytes float64)  { r.add(name+"_mib", bytes/(1<<20)) }

// spread appends the median and the worst of some trials, if there were any.
func (r *Row) spread(name string, s *samples) {
	if s.count() > 0 {
		r.ms(name+"_median", s.median())
		r.ms(name+"_worst", s.worst())
	}
}

// latency appends the median, the p99 and the worst of many requests, if there were any.
func (r *Row) latency(name string, s *samples) {
	if s.count() > 0 {
		r.ms(name+"_p50", s.median())
		r.ms(name+"_p99", s.p99())
		r.ms(name+"_max", s.worst())
	}
}

// trouble appends a count that is normally zero, unless it is.
func (r *Row) trouble(name string, n int64) {
	if n != 0 {
		r.count(name, n)
	}
}

func (f Figure) text() string { return strconv.FormatFloat(f.Value, 'f', -1, 64) }

func (r Row) String() string {
	words := []string{r.Scenario + ":"}
	for _, f := range r.Figures {
		words = append(words, f.Name+"="+f.text())
	}
	return strings.Join(words, " ")
}

// MarshalJSON writes one object, with the figures in order.
func (r Row) MarshalJSON() ([]byte, error) {
	text := fmt.Appendf(nil, `{"scenario":%q`, r.Scenario)
	for _, f := range r.Figures {
		text = fmt.Appendf(text, ",%q:%s", f.Name, f.text())
	}
	return append(text, '}'), nil
}
