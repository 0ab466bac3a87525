package model

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// MaxSchemaBytes bounds the Columns of one table, and those that one change adds to all of its tables.
const MaxSchemaBytes = 256 << 10

// MaxDigestBytes bounds the Digest of one table.
const MaxDigestBytes = 64 << 10

// Columns lists names whose meaning is up to the database. A zero byte ends each.
type Columns string

const columnEnd = "\x00"

// All yields the names in the order in which they were added.
func (c Columns) All() iter.Seq[string] {
	return strings.FieldsFuncSeq(string(c), func(r rune) bool { return r == 0 })
}

// Schema is what the cluster knows of the columns that a raw table and its rollups hold. It may name some whose rows
// are all gone. A Schema never changes, and a nil one knows nothing.
type Schema struct {
	Columns Columns
	// Leaving holds those that a complete list has left out. Rows that were added meanwhile may have them, until a second list
	// shows otherwise. Thinned is set once rows have been deleted. Both are unset below level 6.
	Leaving Columns
	Thinned bool
	// Undescribed, unless nil, covers every row that was added without a SchemaChange. Those may have other columns.
	Undescribed *Span
	// UndescribedAt is the log index at which such rows were last noted, or zero if there never were any.
	UndescribedAt uint64
	// Digest is what the database last found out about the files. It may be out of date or missing, so no answer may depend on it.
	Digest string
}

// SchemaChange names the columns of the files that a change adds to one table. To keep the log small, it refers to
// those that the table's schema already had by their length and their hash. If the schema no longer begins with those,
// as after a drop, the files count as undescribed.
type SchemaChange struct {
	KnownBytes int
	KnownHash  uint64
	Added      Columns
	// CompleteAsOf, unless zero, is a log index at which the table and its rollups had no other columns. The change then has
	// no files, and needs the admin right. The schema ignores it if it has noted undescribed rows since that index.
	// It first notes a table's old rows when it begins, so a table that has no schema takes two such changes.
	// From level 6, one with no KnownBytes is a complete list, and the columns that it lacks begin to leave the schema.
	CompleteAsOf uint64
	// Digest, unless empty, replaces the schema's if there is room. It needs CompleteAsOf.
	Digest string
}

// Unknown returns a span outside which every row has only the schema's Columns, or false if that is so at all times.
func (s *Schema) Unknown() (Span, bool) {
	switch {
	case s == nil:
		return AllTime(), true
	case s.Undescribed == nil:
		return Span{}, false
	}
	return *s.Undescribed, true
}

// Known returns the Columns.
func (s *Schema) Known() Columns {
	if s == nil {
		return ""
	}
	return s.Columns
}

// Describe returns the SchemaChange for files that have a set of columns, which it consumes. It reports false if the
// schema cannot hold them.
func (s *Schema) Describe(columns map[string]bool) (SchemaChange, bool) {
	if unknown, _ := s.Unknown(); s != nil && unknown == AllTime() {
		return SchemaChange{}, false
	}
	known := s.Known()
	for name := range known.All() {
		delete(columns, name)
	}
	var added strings.Builder
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		added.WriteString(name + columnEnd)
		if name == "" || strings.Contains(name, columnEnd) || len(known)+added.Len() > MaxSchemaBytes {
			return SchemaChange{}, false
		}
	}
	return SchemaChange{KnownBytes: len(known), KnownHash: xxhash.Sum64String(string(known)), Added: Columns(added.String())}, true
}

// Missing returns the columns of a change that the schema lacks. It reports false if the change refers to another
// schema, or if this one cannot hold them.
func (s *Schema) Missing(change SchemaChange) (Columns, bool) {
	known := s.Known()
	if change.KnownBytes > len(known) || xxhash.Sum64String(string(known[:change.KnownBytes])) != change.KnownHash {
		return "", false
	}
	if change.Added == "" {
		return "", true
	}
	columns := map[string]bool{}
	for name := range change.Added.All() {
		columns[name] = true
	}
	change, ok := s.Describe(columns) // Another writer may have added some of them since.
	return change.Added, ok
}

func validateSchemas(changes map[string]SchemaChange, hasFiles bool) error {
	bytes := 0
	for table, change := range changes {
		if hasFiles == (change.CompleteAsOf != 0) {
			return Refuse(Invalid, "a change must either add or remove files, or only complete schemas")
		}
		if len(change.Digest) > MaxDigestBytes || hasFiles && change.Digest != "" {
			return Refuse(Invalid, "a digest has up to %d bytes, and comes with no files", MaxDigestBytes)
		}
		bytes += len(change.Added) + len(change.Digest)
		if ValidateTable(table) != nil || change.KnownBytes < 0 || max(bytes, change.KnownBytes) > MaxSchemaBytes {
			return Refuse(Invalid, "each schema needs a table, and a change adds up to %d bytes of columns", MaxSchemaBytes)
		}
	}
	return nil
}
