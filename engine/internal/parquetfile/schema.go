// Package parquetfile stores points as Parquet that other tools read as an ordinary table: a
// "time" column, a column for each tag and a column for each field.
//
// A file holds each point once, and a row group keeps the rows of a series together. The footer's "keelson" key
// gives the format version and says which columns are tags. A checksum table before the footer holds checksums
// of every byte.
package parquetfile

import (
	"cmp"
	"maps"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// A file has the lowest version whose readers understand all of its columns.
const (
	plainVersion  = 1
	packedVersion = 2
	exactVersion  = 3 // has a part of a summary that only an exact one has
	level5Version = 4 // is written only from level 5
	level6Version = 5 // has nanosecondsColumn
	level7Version = 6 // has a part of a summary that came with level 7
)

// Meta marks these files in the catalog. It leaves out the version on purpose: a file of an unknown
// version must fail a rollup, not be left out of it as another database's.
const Meta = "kpq"

const footerKey = "keelson"

// layout is the value of footerKey.
type layout struct {
	Version int      `json:"version"`
	Columns []column `json:"columns"`
	// Table and Checksummed are absent from the files of the first two releases, which ignore them.
	Table       string `json:"table,omitempty"`
	Checksummed bool   `json:"sealed,omitempty"`
	// Dense marks a dense file, Quick one of a flush, and Decimals has the fields whose floats that stores as decimals.
	Dense    bool               `json:"dense,omitempty"`
	Quick    bool               `json:"quick,omitempty"`
	Decimals map[string]*Digits `json:"decimals,omitempty"`
	// ByField says that the chunks of its row groups lie field by field.
	ByField bool `json:"byField,omitempty"`
	// Microseconds says that every time is a whole number of those. Its absence says nothing.
	Microseconds bool `json:"microseconds,omitempty"`
	// unread counts the leaves after the Columns of a parsed layout.
	unread int
}

// column is a leaf of the Parquet schema: a tag, one kind of a field's values, or a part of a Row.
type column struct {
	Name string `json:"name"`
	Role string `json:"role"`
}

const (
	timeRole = "time"
	// versionRole is found in rewritten files, and from level 4 in a flush's. The rows of others have the file's log index.
	versionRole = "version"
	tagRole     = "tag"
	floatRole   = "float"
)

// fieldRole is how one kind of cell is stored.
type fieldRole struct {
	name   string
	suffix string
	node   parquet.Node
}

var fieldRoles = [...]fieldRole{
	points.Float:    {floatRole, "", parquet.Leaf(parquet.DoubleType)},
	points.Integer:  {"integer", "", parquet.Int(64)},
	points.Unsigned: {"unsigned", "", parquet.Uint(64)},
	points.Boolean:  {"boolean", "", parquet.Leaf(parquet.BooleanType)},
	points.Text:     {"string", "", parquet.String()},
	points.Count:    {"count", "_count", parquet.Int(64)},
	points.Sum:      {"sum", "_sum", parquet.Leaf(parquet.DoubleType)},
	points.Min:      {"min", "_min", parquet.Leaf(parquet.DoubleType)},
	points.Max:      {"max", "_max", parquet.Leaf(parquet.DoubleType)},

	points.TextCount:    {"strings", "_strings", parquet.Int(64)},
	points.IntegerCount: {"integers", "_integers", parquet.Int(64)},
	points.SumRest:      {"sum_rest", "_sum_rest", parquet.Leaf(parquet.DoubleType)},
	points.MinInteger:   {"min_integer", "_min_integer", parquet.Int(64)},
	points.MinUnsigned:  {"min_unsigned", "_min_unsigned", parquet.Uint(64)},
	points.MaxInteger:   {"max_integer", "_max_integer", parquet.Int(64)},
	points.MaxUnsigned:  {"max_unsigned", "_max_unsigned", parquet.Uint(64)},

	points.FirstOffset:   {"first_offset", "_first_offset", parquet.Int(64)},
	points.FirstFloat:    {"first", "_first", parquet.Leaf(parquet.DoubleType)},
	points.FirstInteger:  {"first_integer", "_first_integer", parquet.Int(64)},
	points.FirstUnsigned: {"first_unsigned", "_first_unsigned", parquet.Uint(64)},
	points.FirstBoolean:  {"first_boolean", "_first_boolean", parquet.Int(64)},

	points.LastOffset:   {"last_offset", "_last_offset", parquet.Int(64)},
	points.LastFloat:    {"last", "_last", parquet.Leaf(parquet.DoubleType)},
	points.LastInteger:  {"last_integer", "_last_integer", parquet.Int(64)},
	points.LastUnsigned: {"last_unsigned", "_last_unsigned", parquet.Uint(64)},
	points.LastBoolean:  {"last_boolean", "_last_boolean", parquet.Int(64)},

	points.Squares: {"squared_deviations", "_squared_deviations", parquet.Leaf(parquet.DoubleType)},
	points.Area:    {"area", "_area", parquet.Leaf(parquet.ByteArrayType)},
	points.States:  {"states", "_states", parquet.Leaf(parquet.ByteArrayType)},
	points.Sketch:  {"sketch", "_sketch", parquet.Leaf(parquet.ByteArrayType)},
}

// kind returns the kind of a field's column, and zero for any other column.
func (c column) kind() points.Kind { return kindsByRole[c.Role] }

var kindsByRole = func() map[string]points.Kind {
	kinds := map[string]points.Kind{}
	for kind, role := range fieldRoles {
		kinds[role.name] = points.Kind(kind)
	}
	return kinds
}()

// holdsCells tells the columns of fields from those that place a row.
func (c column) holdsCells() bool { return c.kind() != 0 || c == cellsColumn }

func (c column) optional() bool { return c.Role == tagRole || c.kind() != 0 }

func (c column) known() bool {
	return c.holdsCells() || slices.Contains([]string{timeRole, versionRole, tagRole, seriesRole}, c.Role)
}

// rank puts the time first, then the tags, the fields and the version.
func (c column) rank() int {
	switch c.Role {
	case timeRole:
		return 0
	case tagRole, seriesRole:
		return 1
	case versionRole:
		return 3
	}
	return 2
}

func (c column) node() parquet.Node {
	switch c.Role {
	case timeRole:
		return parquet.Timestamp(parquet.Nanosecond)
	case versionRole:
		return parquet.Int(64)
	case seriesRole, cellsRole:
		return parquet.Leaf(parquet.ByteArrayType)
	case tagRole:
		return parquet.Optional(parquet.String())
	}
	return parquet.Optional(fieldRoles[c.kind()].node)
}

// Schema is the set of columns of a file to be written.
type Schema map[column]bool

// NewSchema returns the columns that every file has.
func NewSchema() Schema { return Schema{{"time", timeRole}: true} }

// Add adds the columns of some rows.
func (s Schema) Add(v *points.Vectors) {
	for _, tag := range v.Tags {
		if !v.Whole() {
			s.AddTag(tag.Name)
			continue
		}
		for _, series := range tag.Values {
			for name := range points.Series(series).Tags() {
				s.AddTag(name)
			}
		}
	}
	for _, c := range v.Columns {
		s.AddField(c.Field, c.Kind)
	}
}

// AddTag adds the column of a tag.
func (s Schema) AddTag(name string) { s[column{name, tagRole}] = true }

// AddField adds the column of one kind of a field.
func (s Schema) AddField(name string, kind points.Kind) {
	s[column{name, fieldRoles[kind].name}] = true
}

// AddRests adds, for each sum, the column of what is lost as two of them are added.
func (s Schema) AddRests() {
	for c := range s {
		if c.kind() == points.Sum {
			s.AddField(c.Name, points.SumRest)
		}
	}
}

// RewriteSchema returns the columns that every rewritten file has, which keep its rows' versions.
func RewriteSchema() Schema {
	return Schema{{"time", timeRole}: true, {"_version", versionRole}: true}
}

// Include adds the columns of a file.
func (s Schema) Include(file *Reader) {
	for _, c := range file.columns {
		s[c] = true
	}
}

// IncludeRollup adds every column that a rollup of the file may need, given the parts that a summary of each column may have.
func (s Schema) IncludeRollup(file *Reader, partsOf func(field string, kind points.Kind) []points.Kind) {
	for _, c := range file.columns {
		if kind := c.kind(); kind != 0 {
			for _, part := range partsOf(c.Name, kind) {
				s[column{c.Name, fieldRoles[part].name}] = true
			}
		} else if c.Role != versionRole {
			s[c] = true
		}
	}
}

func (s Schema) version() int {
	version := plainVersion
	for c := range s {
		switch kind := c.kind(); {
		case kind >= points.Squares:
			return level7Version
		case kind >= points.FirstOffset:
			version = level5Version
		case kind > points.Max:
			version = max(version, exactVersion)
		case c == cellsColumn:
			version = max(version, packedVersion)
		}
	}
	return version
}

func (s Schema) sorted() []column {
	return slices.SortedFunc(maps.Keys(s), func(a, b column) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.Name, b.Name), cmp.Compare(a.kind(), b.kind()))
	})
}

// parquetNames names each column after its tag or field. If that name is taken, as when a field
// holds two kinds, the role is appended: "power::integer".
func parquetNames(columns []column) []string {
	names, taken := make([]string, len(columns)), make(map[string]bool, len(columns))
	for i, c := range columns {
		names[i] = c.Name + fieldRoles[c.kind()].suffix
		for taken[names[i]] {
			names[i] += "::" + c.Role
		}
		taken[names[i]] = true
	}
	return names
}
