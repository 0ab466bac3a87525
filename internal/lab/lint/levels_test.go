package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// mayCompareLevels lists the only files and folders whose code may differ by level. Each such branch is one more case to
// think of and to test, so a new entry must be of one of these kinds.
var mayCompareLevels = []string{
	// The rules of the released levels.
	"internal/state/", "internal/level/",
	// A conversion.
	"internal/node/convert.go", "internal/node/take_back.go", "internal/node/storage.go", "internal/node/unarchived.go",
	"internal/cluster/voter/archive.go",
	// The source of a restore.
	"internal/recovery/", "internal/cli/restore.go", "internal/cli/restore_report.go", "internal/mirror/announce.go",
	// Where a command is made.
	"internal/server/admin/deletes.go", "internal/server/admin/old_data.go", "internal/maintenance/copies.go", "internal/maintenance/worker.go",
	"internal/maintenance/addition.go", "internal/server/admin/patterns.go", "internal/server/admin/policies.go",
	"internal/maintenance/takeover.go", "internal/maintenance/lease.go", "internal/maintenance/erasures.go", "internal/maintenance/originals.go",
	"internal/cluster/voter/time.go", "internal/server/admin/undo.go", "internal/server/admin/impact.go", "internal/server/admin/backup.go",
	"internal/server/admin/copy.go",
	// Where a file or an object is made.
	"engine/internal/executor/dense.go", "engine/internal/executor/rollup.go",
	"engine/internal/ingest/flush.go", "engine/internal/ingest/scope_lock.go", "engine/internal/parquetfile/flush.go", "engine/internal/parquetfile/nanoseconds.go",
	"internal/cluster/voter/founding.go", "internal/cluster/voter/rest.go", "internal/node/records.go", "internal/node/revoked_record.go", "internal/node/tail.go",
	// What is no part of the product.
	"internal/lab/",
}

// mayKnowNewLevels lists the files of package state that encode, refuse or reach the levels from 7 on. No rule reads
// those: an entry carries its own meaning.
var mayKnowNewLevels = []string{
	"internal/state/raise.go", "internal/state/raise7.go", "internal/state/raise8.go", "internal/state/schema.go", "internal/state/change.go",
	"internal/state/roster/roster.go", "internal/state/tables/level7.go",
}

var (
	numberedLevel = regexp.MustCompile(`^level\.(One|Two|Three|Four|Five|Six|Seven|Eight)$`)
	newLevel      = regexp.MustCompile(`\blevel\.(Seven|Eight)\b`)
	// The engine has a level as a plain number.
	plainLevel = regexp.MustCompile(`^level$|\.Level\(\)$`)
	plainLimit = regexp.MustCompile(`^(\w+\.)?[a-zA-Z]+[a-z]Level$|^[1-9]$`)
)

// levelsCompared returns the comparisons with a particular level in a file's source.
func levelsCompared(t *testing.T, source string) (found []string) {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, 0)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		switch n := node.(type) {
		case *ast.BinaryExpr:
			x, y := types.ExprString(n.X), types.ExprString(n.Y)
			particular := numberedLevel.MatchString(x) || numberedLevel.MatchString(y) || plainLevel.MatchString(x) && plainLimit.MatchString(y)
			if particular && n.Op.Precedence() == token.EQL.Precedence() {
				found = append(found, types.ExprString(n))
			}
		case *ast.CaseClause:
			for _, value := range n.List {
				if text := types.ExprString(value); numberedLevel.MatchString(text) {
					found = append(found, "case "+text)
				}
			}
		}
	}
	return found
}

func TestOnlyTheListedFilesCompareLevels(t *testing.T) {
	for _, name := range files(t, "*.go") {
		if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(path.Dir(name), "test") {
			continue
		}
		source := read(t, name)
		listed := slices.ContainsFunc(mayCompareLevels, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		if found := levelsCompared(t, source); len(found) > 0 && !listed {
			t.Errorf("%s has %q: see mayCompareLevels", name, found)
		}
		if strings.HasPrefix(name, "internal/state/") && newLevel.MatchString(source) && !slices.Contains(mayKnowNewLevels, name) {
			t.Errorf("%s names level 7 or 8: give the rule a field of its command instead", name)
		}
	}
}

func TestEachFormOfComparingLevelsIsSeen(t *testing.T) {
	for statement, want := range map[string]int{
		"if view.Level() >= level.Seven {}":         1,
		"if level.Five == at {}":                    1,
		"switch at { case level.Four: }":            1,
		"if node.Level() < 7 {}":                    1,
		"if level < parquetfile.DenseLevel {}":      1,
		"if at < level.Served || at == 0 {}":        0,
		"_ = level1Format + uint32(at - level.One)": 0,
	} {
		if found := levelsCompared(t, fmt.Sprintf("package p\nfunc f() { %s }", statement)); len(found) != want {
			t.Errorf("in %s it sees %q", statement, found)
		}
	}
}

// The rest of the manual describes the product as it is, for a reader who has never run an earlier release.
func TestOnlyThePagesOnUpgradesNameALevelOrARelease(t *testing.T) {
	mayName := []string{"docs/operating/upgrade.md", "docs/internals/levels.md", "docs/reference/formats.md"}
	named := regexp.MustCompile(`(?i)\blevels? \d|\b(first|second|third|fourth|fifth|sixth|two|four) releases?\b|\b(fdb6678|9824077|e50b777|79c5c2f|13e2537|b27aac5|ad291e1)`)
	for _, page := range files(t, "*.md") {
		if found := named.FindAllString(read(t, page), -1); len(found) > 0 && strings.HasPrefix(page, "docs/") && !slices.Contains(mayName, page) {
			t.Errorf("%s names %q, which belongs in docs/operating/upgrade.md", page, found)
		}
	}
}
