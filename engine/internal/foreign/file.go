package foreign

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// File is the footer of an adopted file, seen through its mapping. It is safe for concurrent use.
type File struct {
	// Columns holds the time, then the tags in order of name, and then the fields.
	Columns []Column
	// Groups are in the order of their rows.
	Groups []Group
	// OtherFolders names the folders of the form "name=value" that are neither tags nor columns.
	OtherFolders []string
	// DisputedTags names those that are absent here, and to which a node of level 5 gives their folder's value "NULL".
	DisputedTags []string
	// Unmatched holds the ignored names that are neither columns nor folders.
	Unmatched []string

	footer *parquet.File
	span   model.Span
	// keys counts the time and the tags.
	keys int
	rank uint64
	// tagsBounded is set if the adoption has found the footer's statistics of the tags to be true.
	tagsBounded bool
	filled      bool
	// A Survey sets rivals, and replaces overwrites while it holds mu.
	rivals     atomic.Pointer[[][]int]
	mu         sync.Mutex
	overwrites overwrites
}

// Column is the time, a tag or a field.
type Column struct {
	Name string
	// Kind is zero unless it is a field.
	Kind points.Kind

	meaning meaning
	// place is its place in Columns, and leaf that among the stored columns. A tag with a negative leaf has the value of a folder.
	place, leaf int
	folder      string
}

// Open reads nothing but the footer of a file, whose key is an alias and whose meta holds a mapping.
func Open(footer io.ReaderAt, file *model.File) (_ *File, err error) {
	defer recoverDamage(&err)
	alias, _ := model.ParseAlias(file.Key)
	meta, err := parseMeta(file.Meta)
	if err != nil {
		return nil, err
	}
	f := &File{span: file.Span, rank: alias.Rank, tagsBounded: meta.tagsBounded, filled: meta.filled}
	if f.footer, err = parquet.OpenFile(footer, int64(file.Bytes), parquet.SkipMagicBytes(true), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), sparkCodecs); err != nil {
		return nil, err
	}
	folders := foldersOf(alias.Object, meta.nullSpellings(f.footer.Metadata().CreatedBy)...)
	if err := f.findKeys(meta.Mapping, folders); err != nil {
		return nil, err
	}
	if err := f.findFields(meta.Mapping); err != nil {
		return nil, err
	}
	f.findDisputedTags(alias.Object)
	f.Unmatched = slices.DeleteFunc(slices.Clone(meta.Ignored), func(name string) bool {
		_, isFolder := folders[name]
		return isFolder || f.footer.Root().Column(name) != nil
	})
	return f, f.Divide(groupBytes)
}

// HasMetadata reports whether the footer has a key.
func (f *File) HasMetadata(key string) bool {
	_, found := f.footer.Lookup(key)
	return found
}

// MayHaveEmptyRows reports whether a series and a time may have rows, and no point.
func (f *File) MayHaveEmptyRows() bool { return !f.filled }

// FolderValues returns each tag's value if a folder gives it, and otherwise "".
func (f *File) FolderValues() (values []string) {
	for _, tag := range f.Columns[1:f.keys] {
		values = append(values, tag.folder)
	}
	return values
}

func (f *File) findKeys(mapping model.Mapping, folders map[string]string) error {
	stored := f.footer.Root().Column(mapping.Time)
	if stored == nil {
		return fmt.Errorf("it has no column %q for the time; its columns are %s", mapping.Time, f.storedNames())
	}
	times := columnOf(stored, mapping)
	switch {
	case times.meaning.instant != nil:
	case times.meaning.kind == points.Integer || times.meaning.kind == points.Unsigned:
		return fmt.Errorf("its column %q holds plain integers: say what they count with --time-unit", mapping.Time)
	default:
		return fmt.Errorf("its column %q has the type %s, and a time must be a timestamp, a date or an integer", mapping.Time, typeName(stored))
	}
	times.Name = "time"
	f.add(times)
	for _, name := range mapping.Tags {
		tag, err := f.findTag(name, mapping, folders)
		if err != nil {
			return err
		}
		f.add(tag)
	}
	f.keys = len(f.Columns)
	f.OtherFolders = slices.DeleteFunc(slices.Sorted(maps.Keys(folders)), func(name string) bool {
		return slices.Contains(mapping.Tags, name) || f.footer.Root().Column(name) != nil
	})
	return nil
}

// findTag prefers a column to a folder of the same name.
func (f *File) findTag(name string, mapping model.Mapping, folders map[string]string) (Column, error) {
	stored := f.footer.Root().Column(name)
	switch value, inFolder := folders[name]; {
	case stored == nil && !inFolder:
		return Column{}, fmt.Errorf("the tag %q is neither a column nor a folder; its columns are %s", name, f.storedNames())
	case stored == nil || isAllNull(stored):
		return Column{Name: name, leaf: -1, folder: value}, checkTagValue(name, value)
	}
	tag := columnOf(stored, mapping)
	if tag.meaning.text == nil {
		return tag, fmt.Errorf("its column %q has the type %s, which cannot be a tag", name, typeName(stored))
	}
	return tag, nil
}

func (f *File) findDisputedTags(key string) {
	atLevelFive := foldersOf(key, nullFolder)
	for _, tag := range f.Columns[1:f.keys] {
		if tag.leaf < 0 && tag.folder != atLevelFive[tag.Name] {
			f.DisputedTags = append(f.DisputedTags, tag.Name)
		}
	}
}

func (f *File) findFields(mapping model.Mapping) error {
	seen := map[string]bool{}
	for _, stored := range f.footer.Root().Columns() {
		name := stored.Name()
		if seen[name] {
			return fmt.Errorf("it has two columns named %q", name)
		}
		if seen[name] = true; name == mapping.Time || slices.Contains(mapping.Tags, name) || slices.Contains(mapping.Ignored, name) || isAllNull(stored) {
			continue
		}
		field := columnOf(stored, mapping)
		switch field.Kind = field.meaning.kind; {
		case field.Kind == 0:
			return fmt.Errorf("its column %q has the type %s, which cannot be a field: leave it out with --ignore", name, typeName(stored))
		case name == "time" || !points.MayNameTag(name) || !utf8.ValidString(name):
			return fmt.Errorf("a field may not be named %q: leave it out with --ignore", name)
		}
		f.add(field)
	}
	switch {
	case len(f.Columns) == f.keys:
		return errors.New("it has no column that could be a field")
	case len(f.Columns)-1 > points.MaxColumns:
		return fmt.Errorf("it has %d tags and fields, and the limit is %d", len(f.Columns)-1, points.MaxColumns)
	}
	return nil
}

func (f *File) add(c Column) {
	c.place = len(f.Columns)
	f.Columns = append(f.Columns, c)
}

func columnOf(stored *parquet.Column, mapping model.Mapping) Column {
	c := Column{Name: strings.Clone(stored.Name()), leaf: stored.Index()}
	if isFlat(stored) {
		c.meaning = meaningOf(stored.Type(), mapping.TimeUnit)
	}
	return c
}

func isFlat(stored *parquet.Column) bool { return stored.Leaf() && !stored.Repeated() }

// isAllNull recognises the type that pyarrow gives to a column with no value.
func isAllNull(stored *parquet.Column) bool {
	_, null := annotationOf(stored.Type()).(*format.NullType)
	return null && isFlat(stored)
}

func typeName(stored *parquet.Column) string {
	if !isFlat(stored) {
		return "of a list, a map or a struct"
	}
	return stored.Type().String()
}

func (f *File) storedNames() string {
	const most = 30
	var names []string
	for _, stored := range f.footer.Root().Columns() {
		names = append(names, fmt.Sprintf("%.64q", stored.Name()))
	}
	if len(names) > most {
		names = append(names[:most], fmt.Sprintf("and %d more", len(names)-most))
	}
	return strings.Join(names, ", ")
}

func checkTagValue(name, value string) error {
	if value != "" && (!points.MayNameTag(value) || !utf8.ValidString(value)) {
		return fmt.Errorf("the tag %q has the value %.64q, which is not UTF-8 or holds a zero byte", name, value)
	}
	return nil
}

// recoverDamage keeps a panic of the library's from ending the process.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the file is damaged: %v", cause)
	}
}
