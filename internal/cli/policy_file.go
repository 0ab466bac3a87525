package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// policyFile is what `policy export` prints and `policy apply` reads. Its tables are a list, since YAML would
// take a key that begins with * for an alias, and its reader needs quadratic time for a long map.
type policyFile struct {
	Tables []fileTable `json:"tables" yaml:"tables"`
}

type fileTable struct {
	Name string `json:"name" yaml:"name"`
	// Pattern is false for one table whose name ends like a pattern's. It is nil otherwise.
	Pattern   *bool        `json:"pattern,omitempty" yaml:"pattern,omitempty"`
	Retention *fileSpan    `json:"retention,omitempty" yaml:"retention,omitempty"`
	Stripe    string       `json:"stripe,omitempty" yaml:"stripe,omitempty"`
	Rollups   []fileRollup `json:"rollups,omitempty" yaml:"rollups,omitempty"`
}

type fileRollup struct {
	Into   string    `json:"into" yaml:"into"`
	Window fileSpan  `json:"window" yaml:"window"`
	Delay  fileSpan  `json:"delay,omitempty" yaml:"delay,omitempty"`
	From   *fileTime `json:"from,omitempty" yaml:"from,omitempty"`
	Spec   string    `json:"spec,omitempty" yaml:"spec,omitempty"`

	Integral    fileFields `json:"integral,omitempty" yaml:"integral,omitempty,flow"`
	States      fileFields `json:"states,omitempty" yaml:"states,omitempty,flow"`
	Percentiles fileFields `json:"percentiles,omitempty" yaml:"percentiles,omitempty,flow"`
}

// details returns nil for none.
func (r fileRollup) details() *api.Details {
	return without(&api.Details{Integral: r.Integral, States: r.States, Percentiles: r.Percentiles}, nil)
}

// fileSpan is a duration, as the flags take it.
type fileSpan time.Duration

func (d fileSpan) String() string { return formatDuration(time.Duration(d)) }

func (d fileSpan) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d *fileSpan) UnmarshalYAML(node *yaml.Node) error {
	parsed, err := parseDuration(strings.TrimSpace(node.Value))
	if err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	*d = fileSpan(parsed)
	return nil
}

// fileTime is a time as the flags take it. It is never relative to now, since each apply would then differ from the last.
type fileTime struct{ time.Time }

func (t *fileTime) UnmarshalYAML(node *yaml.Node) (err error) {
	text := strings.TrimSpace(node.Value)
	if t.Time, err = parseTime(text, time.Now()); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	if other, _ := parseTime(text, time.Time{}); !other.Equal(t.Time) {
		return fmt.Errorf("line %d: %q would be another time in each apply: give a date", node.Line, text)
	}
	return nil
}

// fileFields are names of fields. YAML would leave out one that it reads as no value, such as null.
type fileFields []string

func (f *fileFields) UnmarshalYAML(node *yaml.Node) error {
	if err := node.Decode((*[]string)(f)); err != nil || len(*f) == len(node.Content) {
		return err
	}
	return fmt.Errorf("line %d: the list has an empty entry, or a name such as null that needs quotes", node.Line)
}

// readPolicyFile refuses what it does not know, since a misspelt key would otherwise clear a policy.
func readPolicyFile(text io.Reader) (file policyFile, _ error) {
	decoder := yaml.NewDecoder(text)
	decoder.KnownFields(true)
	if err := decoder.Decode(&file); err != nil && !errors.Is(err, io.EOF) {
		return file, errors.New(yamlWords.Replace(err.Error()))
	}
	for {
		var more any
		switch err := decoder.Decode(&more); {
		case errors.Is(err, io.EOF):
			return file, file.validate()
		case err != nil || more != nil:
			return file, errors.New("it has a second document after ---: put all tables into one list")
		}
	}
}

// yamlWords turns the names of this program's types into what a user can act on.
var yamlWords = strings.NewReplacer(
	"yaml: unmarshal errors:\n  ", "", "yaml: ", "", "\n  ", "; ",
	"in type cli.policyFile", "here: the only key is tables",
	"in type cli.fileTable", "in a table, which has name, pattern, retention, stripe and rollups",
	"in type cli.fileRollup", "in a rollup, which has into, window, delay, from, spec, integral, states and percentiles",
	"into []string", "here: put the fields in brackets, as in [power]",
	"into cli.policyFile", "here: the file begins with tables:",
	"into []cli.fileTable", "here: each table begins with - name:", "into cli.fileTable", "here: each table begins with - name:",
	"into []cli.fileRollup", "here: each rollup begins with - into:", "into cli.fileRollup", "here: each rollup begins with - into:",
	"cannot start any token", "cannot start any token, such as a tab or a backtick: indent with spaces",
	"not allowed in this context", "not allowed in this context: check the indentation, and that a plain space follows each colon",
	"did not find expected alphabetic or numeric character", "a name that begins with * needs quotes", "unknown anchor", "a name that begins with * needs quotes: unknown anchor",
)

func (f policyFile) validate() error {
	if f.Tables == nil {
		return errors.New("it lists no table: `keelson policy export` shows the form")
	}
	listed, sources := map[string]bool{}, map[string]string{}
	for i, t := range f.Tables {
		if err := t.validate(); err != nil {
			return fmt.Errorf("table %d, %q: %w", i+1, t.Name, err)
		}
		if listed[t.Name] {
			return fmt.Errorf("table %q is listed twice", t.Name)
		}
		listed[t.Name] = true
		for _, r := range t.Rollups {
			if other, taken := sources[r.Into]; taken {
				return fmt.Errorf("%q is the target of two rollups, of %q and of %q", r.Into, other, t.Name)
			}
			sources[r.Into] = t.Name
		}
	}
	for _, t := range f.Tables {
		if sources[t.Name] != "" && slices.ContainsFunc(t.Rollups, func(r fileRollup) bool { return r.details() != nil }) {
			return fmt.Errorf("%q is a rollup, so those above it inherit its integral, states and percentiles: name them only on the rollup of the raw table", t.Name)
		}
	}
	return nil
}

func (t fileTable) validate() error {
	if t.Retention != nil && *t.Retention == 0 {
		return errors.New("its retention is zero: to keep everything, leave that out")
	}
	for _, r := range t.Rollups {
		if r.Into == "" || r.Window == 0 {
			return errors.New("each rollup needs into and window")
		}
		if err := model.ValidateTable(r.Into); err != nil {
			return fmt.Errorf("into: %w", err)
		}
	}
	return cmp.Or(model.ValidateTable(t.Name), model.ValidateStripeTag(t.Stripe))
}

func policyFileOf(listed *api.ListPoliciesResponse) policyFile {
	tables := map[string]fileTable{}
	for _, p := range listed.Policies {
		t := tables[p.Table]
		if p.Into == "" {
			t.Retention = new(fileSpan(p.Keep.AsDuration()))
		} else {
			t.Rollups = append(t.Rollups, fileRollupOf(p))
		}
		if !p.Pattern && strings.HasSuffix(p.Table, wildcard) {
			t.Pattern = new(false)
		}
		tables[p.Table] = t
	}
	for _, stripe := range listed.Stripes {
		t := tables[stripe.Table]
		t.Stripe = stripe.Tag
		tables[stripe.Table] = t
	}
	file := policyFile{Tables: []fileTable{}}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		t := tables[name]
		t.Name = name
		file.Tables = append(file.Tables, t)
	}
	return file
}

func fileRollupOf(p *api.Policy) fileRollup {
	r := fileRollup{Into: p.Into, Window: fileSpan(p.Window.AsDuration()), Delay: fileSpan(p.Delay.AsDuration()), Spec: p.Spec}
	r.Integral, r.States, r.Percentiles = p.Details.GetIntegral(), p.Details.GetStates(), p.Details.GetPercentiles()
	if p.From != nil {
		r.From = &fileTime{p.From.AsTime()}
	}
	return r
}

type policyExport struct{}

func (policyExport) Run(ctx context.Context, s *session) error {
	// The tables come first, or one that began between the two calls would seem to have no policy.
	withRows, _, err := s.ListTables(ctx, model.Freshness{})
	if err != nil {
		return explain(err)
	}
	listed, err := call(ctx, s, s.Maintenance.ListPolicies, &api.ListPoliciesRequest{})
	if err != nil {
		return err
	}
	file := policyFileOf(listed).withExceptions(withRows)
	if s.JSON { // which is YAML too
		return json.NewEncoder(s.Out).Encode(file)
	}
	return file.write(s.Out)
}

func (f policyFile) write(out io.Writer) error {
	encoder := yaml.NewEncoder(out)
	encoder.SetIndent(2)
	return errors.Join(encoder.Encode(f), encoder.Close())
}
