package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const wildcard = tables.Wildcard

func (t fileTable) isPattern() bool {
	return strings.HasSuffix(t.Name, wildcard) && (t.Pattern == nil || *t.Pattern)
}

// orderPatterns moves the edits of one pattern, for a cluster that takes them one by one. A table may begin between any two orders, and keeps what it gets.
// So that this is never less than both the old patterns and the new would keep, a longer pattern is set before a shorter one, and cleared after it.
func orderPatterns(edits []policyEdit) {
	for i := range edits {
		switch e := &edits[i]; {
		case e.phase == keepingLess:
			e.phase, e.height = retainingPatterns, -len(e.table)
		case e.wanted == nil && e.old.Into == "":
			e.phase, e.height = clearingPatterns, 2*len(e.table)
		case e.wanted == nil: // A retention must not stand without its rollup.
			e.phase, e.height = clearingPatterns, 2*len(e.table)+1
		}
	}
}

// checkAgainstCluster refuses a file that would not do on this cluster what it seems to say.
func checkAgainstCluster(ctx context.Context, s *session, listed *api.ListPoliciesResponse, file policyFile) (outlook, error) {
	withRows, _, err := s.ListTables(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return outlook{}, explain(err)
	}
	o := newOutlook(listed, file, withRows)
	return o, o.check(file)
}

// outlook is what decides which tables the patterns will reach once a file is applied.
type outlook struct {
	// marked holds each name that has a policy now, and whether it is a pattern.
	marked map[string]bool
	// begun holds the tables that have rows, or are the targets of rollups.
	begun map[string]bool
	// patterns holds those that will stand, by the text before the wildcard.
	patterns map[string]fileTable
	// sources holds that of each rollup, by its target.
	sources map[string]string
}

func newOutlook(listed *api.ListPoliciesResponse, file policyFile, withRows []string) outlook {
	o := outlook{map[string]bool{}, map[string]bool{}, map[string]fileTable{}, map[string]string{}}
	for _, p := range listed.Policies {
		o.marked[p.Table] = p.Pattern
	}
	for _, table := range withRows {
		o.begun[table] = true
	}
	all := slices.Concat(policyFileOf(listed).Tables, file.Tables)
	for _, t := range all {
		for _, r := range t.Rollups {
			o.begun[r.Into], o.sources[r.Into] = true, t.Name
		}
	}
	for _, t := range all { // The file's come last, and replace the cluster's.
		if t.isPattern() && !o.begun[t.Name] {
			o.patterns[strings.TrimSuffix(t.Name, wildcard)] = t
		}
	}
	return o
}

func (o outlook) check(file policyFile) error {
	for _, t := range file.Tables {
		if o.begun[t.Name] {
			continue
		}
		marked, stands := o.marked[t.Name]
		switch pattern := o.patternOf(t.Name); {
		case t.hasPolicy() && t.isPattern() && stands && !marked:
			return fmt.Errorf("%q has policies as the name of one table, which no new table gets: clear those to make it a pattern, or give it `pattern: false`", t.Name)
		case t.hasPolicy() && !t.isPattern() && strings.HasSuffix(t.Name, wildcard) && (marked || !stands):
			return fmt.Errorf("%q has `pattern: false`, but this cluster has no such table: leave it out, or remove that line to give its policies to new tables", t.Name)
		case !t.hasPolicy() && !marked && pattern.Retention != nil:
			return fmt.Errorf("%q has no policy in the file and no rows yet, so the pattern %q would let its points expire after %s: to keep them give it a retention such as 36500d, or else leave it out",
				t.Name, pattern.Name, pattern.Retention)
		}
	}
	return nil
}

// withPatternsLast marks the edits of the patterns and of their targets, and moves them behind the others in the order that they have.
func (o outlook) withPatternsLast(edits []policyEdit) []policyEdit {
	var others, ofPatterns []policyEdit
	for _, edit := range edits {
		root := edit.table
		for range heightOf(edit.table, o.sources) {
			root = o.sources[root]
		}
		if edit.ofPattern = edit.stripe == "" && o.patterns[strings.TrimSuffix(root, wildcard)].Name == root; edit.ofPattern {
			ofPatterns = append(ofPatterns, edit)
		} else {
			others = append(others, edit)
		}
	}
	return append(others, ofPatterns...)
}

// withExceptions adds the tables that keep all their points though they match a pattern. On another cluster they would be
// new, so a file that left them out would let them expire there.
func (f policyFile) withExceptions(withRows []string) policyFile {
	o, named := newOutlook(&api.ListPoliciesResponse{}, f, withRows), map[string]bool{}
	for _, t := range f.Tables {
		named[t.Name] = true
		for _, r := range t.Rollups {
			named[r.Into] = true
		}
	}
	for _, table := range withRows {
		if !named[table] && o.patternOf(table).Retention != nil {
			f.Tables = append(f.Tables, fileTable{Name: table})
		}
	}
	return f
}

func (t fileTable) hasPolicy() bool { return t.Retention != nil || len(t.Rollups) > 0 }

// patternOf returns the longest pattern with a policy that a name matches, or the zero value.
func (o outlook) patternOf(name string) fileTable {
	for length := len(name); length >= 0; length-- {
		if pattern := o.patterns[name[:length]]; pattern.hasPolicy() {
			return pattern
		}
	}
	return fileTable{}
}

// checkNoneBegan names the tables that got their policies while the patterns were only partly changed.
func checkNoneBegan(ctx context.Context, s *session, steps []applied) error {
	var ofPatterns []uint64
	own := map[uint64]bool{}
	for _, step := range steps {
		if own[step.index] = true; strings.Contains(step.table, wildcard) {
			ofPatterns = append(ofPatterns, step.index)
		}
	}
	if len(ofPatterns) < 2 {
		return nil
	}
	first, last := slices.Min(ofPatterns), slices.Max(ofPatterns)
	listed, err := call(ctx, s, s.Maintenance.ListPolicies, &api.ListPoliciesRequest{})
	if err != nil {
		return fmt.Errorf("the file is applied, but it is not known whether a table began meanwhile: %w", err)
	}
	var began []string
	for _, p := range listed.Policies {
		if p.Index > first && p.Index < last && !own[p.Index] {
			began = append(began, printable(p.Table))
		}
	}
	if began = slices.Compact(began); len(began) == 0 {
		return nil
	}
	return exitError{fmt.Errorf("%s got policies while the patterns were changing, and may have only some of them; list these in the file, and apply it again: %s",
		count(len(began), "table"), strings.Join(began, ", ")), exitAttention}
}
