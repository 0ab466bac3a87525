package adoption

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A stream of Spark's lists the files of each batch in streamLog. A job on Databricks leaves a mark in each folder as it
// starts, and lists the files that it has added and removed there as it commits. Both give every file a name of its own.
const (
	streamLog     = "_spark_metadata/"
	startedMark   = "_started_"
	committedMark = "_committed_"

	longestList = 256 << 20
	listsAtOnce = 4
)

var (
	// A match of commitLog has the folder that the key speaks for.
	commitLog  = regexp.MustCompile(`^(|.*/)(` + streamLog + `\d+(\.compact)?|` + startedMark + `\d+|` + committedMark + `\w+)$`)
	partitions = regexp.MustCompile(`^([^/]+=[^/]*/)+$`)
	jobInName  = regexp.MustCompile(`-tid-(\d+)-`)
)

// commits is what Spark's lists say of the files in one folder.
type commits struct {
	folder string
	// marks holds the objects of the log, by their keys within the folder.
	marks    map[string]bucket.Object
	isStream bool

	mu             sync.Mutex
	added, removed map[string]bool
	// unreadable, if set, says why the lists cannot be relied on.
	unreadable error
	// superseded, if set, is the key of a removed file whose rows the table has.
	superseded string
}

func newCommits(folder string) *commits {
	return &commits{folder: folder, marks: map[string]bucket.Object{}, added: map[string]bool{}, removed: map[string]bool{}}
}

func (c *commits) note(o bucket.Object) {
	name := o.Key[len(c.folder):]
	c.marks[name] = o
	c.isStream = c.isStream || strings.HasPrefix(name, streamLog)
}

// read returns an error only if that is not the fault of a list.
func (c *commits) read(ctx context.Context, store bucket.Store) error {
	return each(ctx, slices.Collect(maps.Values(c.marks)), listsAtOnce, func(ctx context.Context, o bucket.Object) error {
		if strings.HasPrefix(o.Key, c.folder+startedMark) {
			return nil
		}
		if o.Size > longestList {
			c.take(o.Key, fileList{}, errors.New("it is too long"))
			return nil
		}
		body, _, err := store.Get(ctx, o.Key)
		if err != nil {
			return err
		}
		list, err := parseList(body)
		c.take(o.Key, list, err)
		return nil
	})
}

type fileList struct{ Added, Removed []string }

func parseList(body []byte) (list fileList, _ error) {
	lines, ofStream := bytes.CutPrefix(body, []byte("v1"))
	if !ofStream {
		err := json.Unmarshal(body, &list)
		return list, err
	}
	for entries := json.NewDecoder(bytes.NewReader(lines)); entries.More(); {
		var entry struct{ Path, Action string }
		if err := entries.Decode(&entry); err != nil {
			return list, err
		}
		if entry.Action == "add" {
			list.Added = append(list.Added, path.Base(entry.Path))
		} else {
			list.Removed = append(list.Removed, path.Base(entry.Path))
		}
	}
	return list, nil
}

func (c *commits) take(key string, list fileList, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.unreadable = fmt.Errorf("the list of committed files %q cannot be read: %w", key, err)
	}
	for _, name := range list.Added {
		c.added[name] = true
	}
	for _, name := range list.Removed {
		c.removed[name] = true
	}
}

// speaksFor is given a key beneath the folder. A stream writes into no subfolder but those of its partitions.
func (c *commits) speaksFor(key string) bool {
	subfolders, _ := path.Split(key[len(c.folder):])
	return subfolders == "" || c.isStream && partitions.MatchString(subfolders)
}

func (c *commits) names(name string) bool { return c.added[name] || c.removed[name] }

// judge refuses a file of which the lists say nothing. Old lists are cleared away, so it may well have been committed.
func (c *commits) judge(name string) verdict {
	switch {
	case c.unreadable != nil:
		return refusal(c.unreadable.Error())
	case c.superseded != "" && c.names(name):
		return refusal(fmt.Sprintf("a job of Spark's has removed %q, whose rows the table still has, so they would count twice: "+
			"take each such file out with `keelson drop-file --damaged`, or, if no other rows share its times, `keelson delete --erase` all of those", c.superseded))
	case c.added[name] && !c.removed[name]:
		return verdict{}
	case c.removed[name], c.knowsJobOf(name):
		return verdict{skipped, fmt.Sprintf("files that Spark has not committed, or has since removed, by its lists in %q, are passed over", c.folder)}
	}
	return refusal(fmt.Sprintf("no list of Spark's (%s or %s) in %q names it as committed: if its rows count, move it to another folder", committedMark+"ID", streamLog, c.folder))
}

// knowsJobOf reports whether the lists would name a file if it had been committed.
func (c *commits) knowsJobOf(name string) bool {
	if c.isStream {
		return c.has(streamLog+"0") && strings.HasPrefix(name, "part-")
	}
	job := jobInName.FindStringSubmatch(name)
	return job != nil && (c.has(startedMark+job[1]) || c.has(committedMark+job[1]))
}

func (c *commits) has(mark string) bool { return c.marks[mark].Key != "" }
