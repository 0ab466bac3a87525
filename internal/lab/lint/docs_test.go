package lint

import (
	"cmp"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range files(t, "*.md") {
		for _, link := range regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`).FindAllStringSubmatch(read(t, page), -1) {
			target, anchor := path.Join(path.Dir(page), cmp.Or(link[1], path.Base(page))), link[2]
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.Contains(anchors(read(t, target)), anchor) {
				t.Errorf("%s: %s has no heading for #%s", page, target, anchor)
			}
		}
	}
}

// anchors returns the names that GitHub gives to a page's headings.
func anchors(page string) (names []string) {
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.+)$`).FindAllStringSubmatch(page, -1) {
		words := regexp.MustCompile(`[^\w -]`).ReplaceAllString(strings.ToLower(heading[1]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

func TestTheTableOfFormatsIsCurrent(t *testing.T) {
	page := read(t, "docs/reference/formats.md")
	for what, file := range map[string]string{
		"Snapshots, checkpoints and backups": "internal/storage/snapshot/manifest.go",
		"Commands":                           "internal/state/schema.go",
		"`_keelson/writers/`":                "internal/cluster/discovery/claim.go",
		"`_keelson/log/`":                    "internal/storage/archive/format.go",
		"`_keelson/head`":                    "internal/storage/layout/head.go",
		"The engine's Parquet files":         "engine/internal/parquetfile/schema.go",
		"Between nodes, `keelson-peer`":      "internal/cluster/peer/handshake.go",
		"The data of `keelson bucket`":       "internal/lab/s3server/disk/disk.go",
	} {
		declared := regexp.MustCompile(`(?i)(?:version|format|protocol) += \D*(\d+)`).FindStringSubmatch(read(t, file))
		if declared == nil || !strings.Contains(page, "| "+what+" | "+declared[1]+" ") {
			t.Errorf("the row of %s does not agree with %q in %s", what, declared, file)
		}
	}
}

// listsOfIssues holds the pages of the open bugs and limits, of those that only old data meets, and of missed aims.
var listsOfIssues = []string{"README.md", "docs/known-issues.md", "docs/operating/upgrade.md", "docs/performance.md"}

func TestTheKnownIssuesNameEachTestThatIsExpectedToFail(t *testing.T) {
	var issues string
	for _, page := range listsOfIssues {
		issues += read(t, page)
	}
	marked := regexp.MustCompile(`\sknown\.Bug\(`)
	for _, file := range files(t, "*_test.go") {
		for _, function := range strings.Split(read(t, file), "\nfunc ")[1:] {
			name, _, _ := strings.Cut(function, "(")
			if marked.MatchString(function) && !strings.Contains(issues, "`"+name+"`") {
				t.Errorf("%s: the known issues lack %s", file, name)
			}
		}
	}
}

func TestOnlyPagesForDevelopersNameTestsAndThoseExist(t *testing.T) {
	var tests strings.Builder
	for _, file := range files(t, "*_test.go") {
		tests.WriteString(read(t, file))
	}
	for _, guide := range files(t, "*.md") {
		forDevelopers := slices.Contains(listsOfIssues, guide) || strings.HasPrefix(guide, "docs/internals/")
		if guide != "README.md" && !strings.HasPrefix(guide, "docs/") {
			continue
		}
		for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(read(t, guide), -1) {
			if !forDevelopers || !strings.Contains(tests.String(), "func "+name+"(") {
				t.Errorf("%s names %s", guide, name)
			}
		}
	}
}

func TestEachAlertNamesARunbook(t *testing.T) {
	for _, alert := range strings.Split(read(t, "deploy/prometheus/alerts.yml"), "- alert: ")[1:] {
		_, rest, _ := strings.Cut(alert, "runbook: ")
		page, _, _ := strings.Cut(rest, "\n")
		if text, err := fs.ReadFile(repository, page); !strings.Contains(string(text), "```console") {
			t.Errorf("%s names %q, which has no transcript (%v)", strings.Fields(alert)[0], page, err)
		}
	}
}
