// Package foreign reads Parquet that another program wrote, as points. The library decodes the pages. This package
// decides what the columns mean, and gives the rows the order and the uniqueness that the engine's own files have.
package foreign

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// metaPrefix starts the meta of an adopted file. Its mapping follows, as the query of a URL.
const metaPrefix = "kpq?"

// IsMeta reports whether a file's meta is one that Meta made.
func IsMeta(meta []byte) bool { return bytes.HasPrefix(meta, []byte(metaPrefix)) }

// These keys of a meta are no part of the mapping. Earlier releases wrote none of them, and pass over all.
const (
	// checkedKey says that the adoption has read every value.
	checkedKey = "read"
	// boundsKey says that it has found the footer's statistics of the tags to be true.
	boundsKey = "bounds"
	// filledKey says that every row has a value.
	filledKey = "full"
	// checksumsKey leads to the checksums of its bytes.
	checksumsKey = "seal"
)

// Meta returns what the catalog keeps of a mapping.
func Meta(m model.Mapping) []byte {
	values := url.Values{"time": {m.Time}, "tag": m.Tags, "ignore": m.Ignored, checkedKey: {""}}
	if m.TimeUnit != 0 {
		values.Set("unit", m.TimeUnit.String())
	}
	return []byte(metaPrefix + values.Encode())
}

// MappingOf is the inverse of Meta.
func MappingOf(meta []byte) (model.Mapping, bool) {
	m, err := parseMeta(meta)
	return m.Mapping, IsMeta(meta) && err == nil
}

// AddTo completes a meta, once every column of every group has been checked.
func (f *Findings) AddTo(meta []byte) []byte {
	meta = slices.Clone(meta)
	if !f.LooseTags {
		meta = append(meta, "&"+boundsKey...)
	}
	if f.filled == f.groups {
		meta = append(meta, "&"+filledKey...)
	}
	return meta
}

// WithChecksums adds to a meta a label that needs no escapes.
func WithChecksums(meta []byte, label string) []byte {
	return fmt.Appendf(meta, "&%s=%s", checksumsKey, label)
}

// ChecksumsIn returns the label of WithChecksums, or "".
func ChecksumsIn(meta []byte) string {
	m, _ := parseMeta(meta) // Open reports that.
	return m.checksums
}

// IsUnchecked reports whether a meta is that of a file which was adopted by its footer alone.
func IsUnchecked(meta []byte) bool {
	if !IsMeta(meta) {
		return false
	}
	m, _ := parseMeta(meta) // Open reports that.
	return !m.checked
}

// meta is the parsed form of one.
type meta struct {
	model.Mapping
	checksums                    string
	checked, tagsBounded, filled bool
}

func parseMeta(text []byte) (meta, error) {
	values, err := url.ParseQuery(string(bytes.TrimPrefix(text, []byte(metaPrefix))))
	m := meta{checksums: values.Get(checksumsKey), checked: values.Has(checkedKey), tagsBounded: values.Has(boundsKey), filled: values.Has(filledKey)}
	m.Mapping = model.Mapping{Time: values.Get("time"), Tags: slices.Compact(slices.Sorted(slices.Values(values["tag"]))), Ignored: values["ignore"]}
	if err == nil && values.Has("unit") {
		m.TimeUnit, err = time.ParseDuration(values.Get("unit"))
	}
	switch {
	case err != nil:
		return m, fmt.Errorf("its mapping cannot be read: %w", err)
	case slices.ContainsFunc(m.Tags, func(tag string) bool { return tag == "time" || !points.MayNameTag(tag) }):
		return m, errors.New(`a tag needs a name, and that may not be "time"`)
	}
	return m, nil
}

// nullFolder is how Hive, Spark, pyarrow and DuckDB from 1.5 spell a null in a folder's name.
const nullFolder = "__HIVE_DEFAULT_PARTITION__"

// olderDuckDB matches the footers of DuckDB before 1.5, which spells it "NULL".
var olderDuckDB = regexp.MustCompile(`^DuckDB($| version v(0|1\.[0-4])\.)`)

// nullSpellings leaves a file that an earlier release adopted with the series that its rollups and deletes know.
func (m meta) nullSpellings(writer string) []string {
	if m.checked && olderDuckDB.MatchString(writer) {
		return []string{nullFolder, "NULL"}
	}
	return []string{nullFolder}
}

// foldersOf returns the values of the folders of a key that are named "name=value". The innermost of a name counts.
func foldersOf(key string, nulls ...string) map[string]string {
	folders := map[string]string{}
	directory, _ := path.Split(key)
	for folder := range strings.SplitSeq(directory, "/") {
		if name, value, ok := strings.Cut(folder, "="); ok && slices.Contains(nulls, value) {
			folders[unescape(name)] = ""
		} else if ok {
			folders[unescape(name)] = unescape(value)
		}
	}
	return folders
}

var escapedByte = regexp.MustCompile(`%[0-9A-Fa-f]{2}`)

// unescape leaves a percent sign that begins no escape as it is, as Hive does.
func unescape(text string) string {
	return escapedByte.ReplaceAllStringFunc(text, func(escape string) string {
		plain, _ := url.PathUnescape(escape) // The pattern admits only what it can read.
		return plain
	})
}
