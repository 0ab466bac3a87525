package adoption

import (
	"context"
	"fmt"
	"iter"
	"path"
	"regexp"
	"strings"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Some programs keep a log that says which files of a folder count. The others hold rows that were replaced, deleted or
// never committed. A log speaks for its files wherever the adoption begins.

// tableFormats are those whose logs are not read. A match of a key has the table's folder.
var tableFormats = map[string]*regexp.Regexp{
	"Delta Lake": regexp.MustCompile(`^(|.*/)_delta_log/`),
	"Hudi":       regexp.MustCompile(`^(|.*?/)\.hoodie/`),
	"Iceberg":    regexp.MustCompile(`^(|.*/)metadata/([^/]*\.metadata\.json(\.gz)?|snap-[^/]*\.avro|[^/]*-m\d+\.avro)$`),
}

// logStarts begin, within the folder that it speaks for, the keys of each kind of log.
var logStarts = []string{"_delta_log/", ".hoodie/", "metadata/", streamLog, committedMark, startedMark}

// logs holds what those in and above a run's folder say, by the folder that each speaks for.
type logs struct {
	tables  map[string]string
	commits map[string]*commits
}

// readLogs refuses a prefix that is a table, or lies within one.
func readLogs(ctx context.Context, store bucket.Store, prefix string, within []*listed) (logs, error) {
	l := logs{map[string]string{}, map[string]*commits{}}
	for folder := range foldersAbove(strings.TrimSuffix(prefix, "/")) {
		if err := l.noteIn(ctx, store, folder); err != nil {
			return l, bucketFailure(err)
		}
	}
	for _, o := range within {
		l.note(o.Object)
	}
	for folder := range foldersAbove(prefix + "/") {
		if format := l.tables[folder]; format != "" {
			return l, model.Refuse(model.Precondition, "%s", inTable(folder, format))
		}
	}
	for _, c := range l.commits {
		if err := c.read(ctx, store); err != nil {
			return l, bucketFailure(err)
		}
	}
	return l, nil
}

func (l logs) noteIn(ctx context.Context, store bucket.Store, folder string) error {
	for _, start := range logStarts {
		for o, err := range bucket.Objects(ctx, store, folder+start) {
			if err != nil || l.tables[folder] != "" {
				return err
			}
			l.note(o)
		}
	}
	return nil
}

func (l logs) note(o bucket.Object) {
	if !mayBeLog(o.Key) {
		return
	}
	for format, pattern := range tableFormats {
		if match := pattern.FindStringSubmatch(o.Key); match != nil {
			l.tables[match[1]] = format
		}
	}
	if match := commitLog.FindStringSubmatch(o.Key); match != nil {
		if l.commits[match[1]] == nil {
			l.commits[match[1]] = newCommits(match[1])
		}
		l.commits[match[1]].note(o)
	}
}

// mayBeLog spares most keys the patterns.
func mayBeLog(key string) bool {
	for _, start := range logStarts {
		if strings.Contains(key, start) {
			return true
		}
	}
	return false
}

var lastPartitions = regexp.MustCompile(`([^/]+=[^/]*/)+$`)

// findSuperseded marks every partition of a folder from which a job has removed a file whose rows the table has. Later
// jobs may have moved its replacement into any of them.
func (l logs) findSuperseded(isInTable func(key string) bool) {
	byRoot := map[string]string{}
	rootOf := func(c *commits) string { return lastPartitions.ReplaceAllString(c.folder, "") }
	for _, c := range l.commits {
		for name := range c.removed {
			if isInTable(c.folder + name) {
				byRoot[rootOf(c)] = max(byRoot[rootOf(c)], c.folder+name)
			}
		}
	}
	for _, c := range l.commits {
		c.superseded = byRoot[rootOf(c)]
	}
}

// judge goes by the lists that name a file, and otherwise by the innermost that could.
func (l logs) judge(key string) verdict {
	name := path.Base(key)
	var deciding *commits
	for folder := range foldersAbove(key) {
		if format := l.tables[folder]; format != "" {
			return refusal(inTable(folder, format))
		}
		c := l.commits[folder]
		if c != nil && c.speaksFor(key) && (deciding == nil || !deciding.names(name)) {
			deciding = c
		}
	}
	if deciding == nil {
		return verdict{}
	}
	return deciding.judge(name)
}

func inTable(folder, format string) string {
	return fmt.Sprintf("%q is a table of %s, whose files may hold replaced rows: export it as plain Parquet first", folder, format)
}

// foldersAbove yields those of a key, from the cluster's prefix down.
func foldersAbove(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := range len(key) + 1 {
			if (end == 0 || key[end-1] == '/') && !yield(key[:end]) {
				return
			}
		}
	}
}
