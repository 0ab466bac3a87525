package cli

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// listingOf is what a cluster lists once it has the policies of a file.
func listingOf(file policyFile) *api.ListPoliciesResponse {
	listed := &api.ListPoliciesResponse{}
	for _, t := range file.Tables {
		for _, p := range t.policies() {
			p.Pattern = t.isPattern()
			listed.Policies = append(listed.Policies, p)
		}
		if t.Stripe != "" {
			listed.Stripes = append(listed.Stripes, &api.Stripe{Table: t.Name, Tag: t.Stripe})
		}
	}
	return listed
}

func mustRead(t testing.TB, text string) policyFile {
	t.Helper()
	file, err := readPolicyFile(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestAnExportDiffersFromNothing(t *testing.T) {
	var file policyFile
	for i, name := range []string{"*", "null", "007", "yes", "a: b", "#c", " padded ", `"quoted"`, "Ünï", "1e3", "2026-01-01", "- x"} {
		from := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
		file.Tables = append(file.Tables, fileTable{Name: name, Retention: new(fileSpan(day*time.Duration(i) + 1500*time.Millisecond)), Stripe: name, Rollups: []fileRollup{
			{Into: name + " ", Window: fileSpan(90 * time.Minute), Delay: fileSpan(i), From: &fileTime{from}, Integral: []string{name, "kw"}, States: []string{name}, Percentiles: []string{"a, b"}, Spec: "SELECT 1\n  FROM x \n"},
		}})
	}
	var text bytes.Buffer
	if err := policyFileOf(listingOf(file)).write(&text); err != nil {
		t.Fatal(err)
	}
	for _, saved := range []string{text.String(), "\uFEFF" + strings.ReplaceAll(text.String(), "\n", "\r\n")} {
		if edits, unlisted := diffPolicies(listingOf(file), mustRead(t, saved)); len(edits)+unlisted > 0 {
			t.Errorf("%v, and %d unlisted, from:\n%s", edits, unlisted, saved)
		}
	}
}

func TestNothingExpiresSoonerUntilEveryRollupIsSet(t *testing.T) {
	before := mustRead(t, `
tables:
  - {name: a, retention: 30d, rollups: [{into: a_old, window: 1m}, {into: a_same, window: 1m, spec: kept}]}
  - {name: b, retention: 1d}
  - {name: c, retention: 1d}
  - {name: other, retention: 1d}`)
	edits, unlisted := diffPolicies(listingOf(before), mustRead(t, `
tables:
  - {name: a_1m, retention: 1 week, rollups: [{into: a_1h, window: 1h}]}
  - {name: a, retention: 2d, rollups: [{into: a_1m, window: 1m, delay: 5s}, {into: a_same, window: 60s}]}
  - {name: b, retention: 48h}
  - name: c`))
	want := `[~ b: keep 2d, in place of keep 1d - c: keep 1d + a: every 1m into a_1m, 5s after + a_1m: every 1h into a_1h, 0s after ` +
		`- a: every 1m into a_old, 0s after + a_1m: keep 7d ~ a: keep 2d, in place of keep 30d]`
	if got := fmt.Sprint(edits); got != want || unlisted != 1 {
		t.Errorf("got %s, and %d unlisted", got, unlisted)
	}
}

func TestAFaultyPolicyFileIsRefusedWithItsCause(t *testing.T) {
	for text, cause := range map[string]string{
		"":                                     "lists no table",
		"- name: a":                            "begins with tables:",
		"tables:\n  a: {retention: 1d}":        "each table begins with - name:",
		"tables:\n- name: a\n  retension: 1d":  "line 3: field retension not found in a table",
		"tables:\n- name: a\n  retention: 30":  `line 3: "30" is not a duration`,
		"tables:\n- name: a\n  retention: 6M":  "minutes or months",
		"tables:\n- name: a\n  retention: 0":   "leave that out",
		"tables:\n- name: *\n":                 "needs quotes",
		"tables:\n- name: a\n- name: a":        "listed twice",
		"tables:\n- retention: 1d":             "table is empty",
		"tables: []\n---\ntables: [{name: a}]": "second document",
		"tables: [{name: a, rollups: [{into: b, window: 1m, integral: kw}]}]":                                             "in brackets",
		"tables: [{name: a, rollups: [{into: b, window: 1m}]}, {name: b, rollups: [{into: c, window: 1h, states: [s]}]}]": "inherit",
		"tables: []\n---\n---\n---\ntables: [{name: a}]":                                                                  "second document",
		"tables: [{name: a, rollups: [{into: b, window: 1m, states: [on, null]}]}]":                                       "needs quotes",
		"tables: [{name: a, rollups: [{into: b, window: 1m, from: now-1h}]}]":                                             "line 1: \"now-1h\" would be another time",
		"tables: [{name: a, rollups: [{into: b, window: 1m, from: 4.3.2026}]}]":                                           "line 1: \"4.3.2026\" is not a time",
		"tables: []\n---\n- name: a":                        "second document",
		"tables: [{name: a, retention: 1d, retention: 2d}]": "already defined",
		"tables: [{name: a, rollups: [{into: b}]}]":         "needs into and window",
		"tables: [{name: a, rollups: [{into: c, window: 1m}]}, {name: b, rollups: [{into: c, window: 1m}]}]": "two rollups",
	} {
		if _, err := readPolicyFile(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %q", text, err, cause)
		}
	}
}

func BenchmarkExportReadAndDiff(b *testing.B) {
	for _, size := range []int{10, 100_000} {
		b.Run(fmt.Sprint(size, "-tables"), func(b *testing.B) {
			listed := &api.ListPoliciesResponse{}
			for i := range size {
				name, hour := fmt.Sprint("wind", i), durationpb.New(time.Hour)
				listed.Policies = append(listed.Policies, &api.Policy{Table: name, Keep: hour}, &api.Policy{Table: name, Into: name + "_1h", Window: hour})
			}
			for b.Loop() {
				var text strings.Builder
				if err := policyFileOf(listed).write(&text); err != nil {
					b.Fatal(err)
				}
				if edits, _ := diffPolicies(listed, mustRead(b, text.String())); len(edits) > 0 {
					b.Fatal(edits)
				}
			}
		})
	}
}

func TestAnApplyNamesTheChangesThatItsUndoLeaves(t *testing.T) {
	edits, _ := diffPolicies(listingOf(policyFile{}), mustRead(t, `tables: [{name: a, retention: 1d, rollups: [{into: b, window: 1h}]}]`))
	var out strings.Builder
	printUndo(&out, []applied{{policyEdit: edits[0], index: 7}, {policyEdit: edits[1], index: 8, undoable: true}})
	if got := out.String(); !strings.Contains(got, "`keelson undo 8`") || !strings.Contains(got, "does not take back: + a: every 1h into b") {
		t.Errorf("got:\n%s", got)
	}
}

func TestAPolicyFileTakesTheTimesOfTheFlag(t *testing.T) {
	for _, form := range []string{"2026-03-04 14:30", "2026-03-04", "2026-03-04T14:30:00", "2026-03-04 14:30:00Z", "2026-03-04 14:30:00+01:00"} {
		want, _ := parseTime(form, time.Now())
		for _, quote := range []string{"", `"`} {
			file := mustRead(t, "tables:\n- name: a\n  rollups:\n  - into: b\n    window: 1h\n    from: "+quote+form+quote)
			if got := file.Tables[0].Rollups[0].From; !got.Equal(want) {
				t.Errorf("%s is read as %v", form, got)
			}
		}
	}
}

func TestAnApplyOfAnySizeOffersToUndoItAllNewestFirst(t *testing.T) {
	saved := make([]applied, tables.MaxUndone+2)
	for i := range saved {
		saved[i] = applied{index: uint64(i + 1), undoable: true}
	}
	var out strings.Builder
	printUndo(&out, saved)
	commands := regexp.MustCompile(`keelson undo ([\d,]+)`).FindAllStringSubmatch(out.String(), -1)
	if len(commands) != 2 || strings.Count(commands[0][1], ",") != tables.MaxUndone-1 || commands[1][1] != "1,2" {
		t.Errorf("got:\n%s", &out)
	}
}
