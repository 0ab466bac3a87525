package cli

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// everyPatternFile returns the files in which each of three nested patterns has one of three retentions, and a rollup or none.
func everyPatternFile() []policyFile {
	files := []policyFile{{}}
	for _, name := range []string{"*", "s*", "so*"} {
		var longer []policyFile
		for _, file := range files {
			for _, keep := range []*fileSpan{nil, new(fileSpan(day)), new(fileSpan(9 * day))} {
				for _, rollups := range [][]fileRollup{nil, {{Into: name + "_1d", Window: fileSpan(day)}}} {
					longer = append(longer, policyFile{append(slices.Clip(file.Tables), fileTable{Name: name, Retention: keep, Rollups: rollups})})
				}
			}
		}
		files = longer
	}
	return files
}

// inheritedAtEachStep returns what the table solar would begin with before the first order of an apply, and after each.
func inheritedAtEachStep(before, after policyFile) (inherited []fileTable) {
	listed := listingOf(before)
	look := func() { inherited = append(inherited, newOutlook(listed, policyFile{}, nil).patternOf("solar")) }
	edits, _ := diffPolicies(listed, after)
	look()
	for _, edit := range edits {
		listed.Policies = slices.DeleteFunc(listed.Policies, func(p *api.Policy) bool { return p == edit.old })
		if edit.wanted != nil {
			edit.wanted.Pattern = true
			listed.Policies = append(listed.Policies, edit.wanted)
		}
		look()
	}
	return inherited
}

func keepsLess(a, b fileTable) bool {
	return a.Retention != nil && (b.Retention == nil || *a.Retention < *b.Retention)
}

func TestATableThatBeginsDuringAnApplyKeepsNoLessThanBeforeOrAfter(t *testing.T) {
	need.Long(t)
	files := everyPatternFile()
	for _, before := range files {
		for _, after := range files {
			steps := inheritedAtEachStep(before, after)
			for i, got := range steps {
				if keepsLess(got, steps[0]) && keepsLess(got, steps[len(steps)-1]) {
					edits, _ := diffPolicies(listingOf(before), after)
					t.Fatalf("from %v, after %d of %v, it would keep %s", listingOf(before), i, edits, got.Retention)
				}
			}
		}
	}
}

// patternKeeper takes orders on patterns, and remembers how many edits each had.
type patternKeeper struct {
	api.MaintenanceServiceClient
	orders []int
}

func (k *patternKeeper) EditPatterns(_ context.Context, req *connect.Request[api.EditPatternsRequest]) (*connect.Response[api.OrderResponse], error) {
	k.orders = append(k.orders, len(req.Msg.Edits))
	return connect.NewResponse(&api.OrderResponse{Index: 7}), nil
}

func (k *patternKeeper) ListOrders(context.Context, *connect.Request[api.ListOrdersRequest]) (*connect.Response[api.ListOrdersResponse], error) {
	return connect.NewResponse(&api.ListOrdersResponse{}), nil
}

func TestATableThatBeginsDuringAnApplyGetsAllOfItsPatternOrNothing(t *testing.T) {
	listed := listingOf(mustRead(t, `tables: [{name: "old*", retention: 1d}]`))
	file := mustRead(t, `tables: [{name: "old*"}, {name: "s*", retention: 1d, rollups: [{into: "s*_1h", window: 1h}]}, {name: "s*_1h", retention: 9d}]`)
	edits, _ := diffPolicies(listed, file)
	var steps []applied
	for _, edit := range newOutlook(listed, file, nil).withPatternsLast(edits) {
		steps = append(steps, applied{policyEdit: edit})
	}
	keeper := &patternKeeper{}
	s := &session{&client.Client{Maintenance: keeper}, &Console{Err: io.Discard}, &remote{Timeout: time.Minute}}
	if err := new(policyApply).carryOut(t.Context(), s, io.Discard, steps); err != nil || !slices.Equal(keeper.orders, []int{4}) {
		t.Errorf("the orders had %v edits, and it ended with %v", keeper.orders, err)
	}
}

func TestAFileIsRefusedIfAPatternWouldOverruleIt(t *testing.T) {
	const week, none = `{name: "*", retention: 7d}`, ""
	const oldStar = `{name: "*", pattern: false, retention: 7d}`
	for _, c := range []struct{ cluster, file, cause string }{
		{none, week + `, {name: audit}`, `"*" would let its points expire after 7d`},
		{week, `{name: audit, stripe: user}`, "would let its points expire"},
		{week, `{name: "legal*"}`, "would let its points expire"},
		{week, `{name: "*"}, {name: audit}`, ""},
		{week, `{name: has_rows}`, ""},
		{week, `{name: a, rollups: [{into: b, window: 1h}]}, {name: b}`, ""},
		{week + `, {name: "legal*", retention: 1d}`, `{name: "legal*"}`, ""},
		{oldStar, `{name: audit}`, ""},
		{oldStar, oldStar, ""},
		{oldStar, `{name: "*"}`, ""},
		{oldStar, week, "which no new table gets"},
		{none, oldStar, "has no such table"},
		{week, oldStar, "has no such table"},
		{none, `{name: "has_rows*", pattern: false, retention: 1d}`, ""},
	} {
		listed, file := listingOf(mustRead(t, "tables: ["+c.cluster+"]")), mustRead(t, "tables: ["+c.file+"]")
		err := newOutlook(listed, file, []string{"has_rows", "has_rows*"}).check(file)
		if (err == nil) != (c.cause == "") || err != nil && !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s on %s: got %v, want %q", c.file, c.cluster, err, c.cause)
		}
	}
}

func TestAnExportMakesNoPatternOfATable(t *testing.T) {
	var text strings.Builder
	if err := policyFileOf(listingOf(mustRead(t, `tables: [{name: "*", pattern: false, retention: 1h}, {name: "a*", retention: 1h}]`))).write(&text); err != nil {
		t.Fatal(err)
	}
	if file := mustRead(t, text.String()); file.Tables[0].isPattern() || !file.Tables[1].isPattern() {
		t.Errorf("got:\n%s", text.String())
	}
}

func TestAnExportLetsNoTableExpireOnANewClusterThatKeptEverything(t *testing.T) {
	listed := listingOf(mustRead(t, `tables: [{name: "w*", retention: 1d}, {name: wind, rollups: [{into: wind_1h, window: 1h}]}]`))
	withRows := []string{"sun", "warranty", "wind", "wind_1h"}
	file := policyFileOf(listed).withExceptions(withRows)
	if edits, _ := diffPolicies(listed, file); len(edits) > 0 || len(file.Tables) != 3 {
		t.Errorf("%v differs by %v", file, edits)
	}
	if err := newOutlook(listed, file, withRows).check(file); err != nil {
		t.Errorf("on the same cluster: %v", err)
	}
	if err := newOutlook(listingOf(policyFile{}), file, nil).check(file); err == nil || !strings.Contains(err.Error(), "warranty") {
		t.Errorf("on a new cluster: %v", err)
	}
}
