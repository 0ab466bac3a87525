package points

import (
	"slices"
	"strings"
)

// Vectors holds rows as vectors, as a row group of a file does. The zero value is empty.
type Vectors struct {
	Times []int64
	// Versions is empty if the rows do not carry their own.
	Versions []uint64
	// Tags are in order of name. Instead there may be a single one with no name, whose values are
	// whole Series: that is cheaper to make, and the only way to hold thousands of sparse tags.
	Tags    []Tag
	Columns []Column
	// Changes marks each row whose tags may differ from those before it. Only decoding sets it.
	Changes Bitmap
}

// Tag gives each row a value out of a dictionary. The empty value says that a row lacks the tag.
type Tag struct {
	Name   string
	Values []string
	// Of holds each row's position in Values.
	Of []int32
}

// Column holds the cells of one kind of one field. It has at least one.
type Column struct {
	Field string
	Kind  Kind
	// Rows holds each cell's row, in order. It may be empty if every row has a cell.
	Rows []uint32
	// Bits has an element for each cell, which is zero for one that has a text.
	Bits  []uint64
	Texts []string
}

// Row returns the row of a cell.
func (c *Column) Row(cell int) uint32 {
	if len(c.Rows) == 0 {
		return uint32(cell)
	}
	return c.Rows[cell]
}

// CellAt returns the first cell that is not before a row, or the number of cells if there is none.
func (c *Column) CellAt(row uint32) int {
	if len(c.Rows) == 0 {
		return min(int(row), len(c.Bits))
	}
	cell, _ := slices.BinarySearch(c.Rows, row)
	return cell
}

// CellIn returns a row's cell, if it has one.
func (c *Column) CellIn(row uint32) (cell int, found bool) {
	cell = c.CellAt(row)
	return cell, cell < len(c.Bits) && c.Row(cell) == row
}

// Add appends a cell that is not a Text.
func (c *Column) Add(row uint32, bits uint64) {
	c.Rows, c.Bits = append(c.Rows, row), append(c.Bits, bits)
}

// AddText appends a Text.
func (c *Column) AddText(row uint32, text string) {
	c.Add(row, 0)
	c.Texts = append(c.Texts, text)
}

// Reset empties the vectors, and keeps their memory.
func (v *Vectors) Reset() {
	*v = Vectors{v.Times[:0], v.Versions[:0], v.Tags[:0], v.Columns[:0], v.Changes[:0]}
}

// AddTag appends a tag with no rows. The pointer is valid until the next call.
func (v *Vectors) AddTag(name string) *Tag {
	v.Tags = Resize(v.Tags, len(v.Tags)+1)
	tag := &v.Tags[len(v.Tags)-1]
	*tag = Tag{name, tag.Values[:0], tag.Of[:0]}
	return tag
}

// AddColumn appends a column with no cells. The pointer is valid until the next call.
func (v *Vectors) AddColumn(field string, kind Kind) *Column {
	v.Columns = Resize(v.Columns, len(v.Columns)+1)
	c := &v.Columns[len(v.Columns)-1]
	*c = Column{field, kind, c.Rows[:0], c.Bits[:0], c.Texts[:0]}
	return c
}

// AddRow appends a row to vectors of whole Series.
func (v *Vectors) AddRow(series Series, time int64) {
	if len(v.Tags) == 0 {
		v.AddTag("")
	}
	v.Tags[0].Add(string(series))
	v.Times = append(v.Times, time)
}

// Add appends a row's value. Only a run of equal values shares an entry of the dictionary.
func (t *Tag) Add(value string) {
	if len(t.Values) == 0 || t.Values[len(t.Values)-1] != value {
		t.Values = append(t.Values, value)
	}
	t.Of = append(t.Of, int32(len(t.Values)-1))
}

// Whole reports whether the vectors hold whole Series.
func (v *Vectors) Whole() bool { return len(v.Tags) == 1 && v.Tags[0].Name == "" }

// Tag returns a tag, unless no row can have it.
func (v *Vectors) Tag(name string) (Tag, bool) {
	if v.Whole() {
		tag := Tag{name, make([]string, len(v.Tags[0].Values)), v.Tags[0].Of}
		for i, series := range v.Tags[0].Values {
			tag.Values[i] = Series(series).Tag(name)
		}
		return tag, true
	}
	if i, found := v.findTag(name); found {
		return v.Tags[i], true
	}
	return Tag{}, false
}

// TagOf returns the value of one row's tag, which is empty if it lacks it.
func (v *Vectors) TagOf(row uint32, name string) string {
	if v.Whole() {
		return Series(v.Tags[0].value(row)).Tag(name)
	}
	if i, found := v.findTag(name); found {
		return v.Tags[i].value(row)
	}
	return ""
}

func (v *Vectors) findTag(name string) (int, bool) {
	return slices.BinarySearchFunc(v.Tags, name, func(t Tag, name string) int { return strings.Compare(t.Name, name) })
}

func (t *Tag) value(row uint32) string { return t.Values[t.Of[row]] }

// AppendSeries appends the spelling of a row's Series.
func (v *Vectors) AppendSeries(series []byte, row uint32) []byte {
	for i := range v.Tags {
		series = v.Tags[i].AppendSpelling(series, v.Tags[i].value(row))
	}
	return series
}

// AppendSpelling appends what one of the tag's values adds to the spelling of a Series.
func (t *Tag) AppendSpelling(series []byte, value string) []byte {
	if t.Name == "" || value == "" {
		return append(series, value...)
	}
	return append(append(append(append(series, t.Name...), separator...), value...), separator...)
}

// SplitTags returns, by name, the means to get each tag by itself. A tag is valid until the next is got: thousands
// of sparse ones would not fit at once.
func (v *Vectors) SplitTags() map[string]func() *Tag {
	tags := map[string]func() *Tag{}
	if !v.Whole() {
		for i := range v.Tags {
			tags[v.Tags[i].Name] = func() *Tag { return &v.Tags[i] }
		}
		return tags
	}
	whole := &v.Tags[0]
	var bySeries, byRow []int32
	for name, s := range splitsOf(whole.Values) {
		tags[name] = func() *Tag {
			of := s.Of
			if len(of) < len(whole.Values) {
				bySeries = s.spread(Resize(bySeries, len(whole.Values)))
				of = bySeries
			}
			byRow = Resize(byRow, len(whole.Of))
			for row, series := range whole.Of {
				byRow[row] = of[series]
			}
			return &Tag{name, s.Values, byRow}
		}
	}
	return tags
}

func splitsOf(all []string) map[string]*split {
	splits := map[string]*split{}
	var recent []*split // by position in the last series
	for i, rest := range all {
		for position := 0; rest != ""; position++ {
			if position == len(recent) || !recent[position].predicts(rest) {
				name, after, _ := strings.Cut(rest, separator)
				value, after, _ := strings.Cut(after, separator)
				if position == len(recent) || recent[position].Name != name {
					if splits[name] == nil {
						splits[name] = &split{Tag: Tag{Name: name, Values: []string{""}}, spellings: []string{separator}, numbers: map[string]int32{}}
					}
					recent = append(recent[:position], splits[name])
				}
				recent[position].find(value, rest[:len(rest)-len(after)])
			}
			s := recent[position]
			if len(s.Of) < i {
				s.series = append(s.series, int32(i))
			}
			if len(s.Of) == cap(s.Of) {
				s.Of = grow(s.Of, 1)
			}
			s.Of, rest = append(s.Of, s.last), rest[len(s.spellings[s.last]):]
		}
	}
	return splits
}

// split is a tag with a row for each of the Series that have it.
type split struct {
	Tag
	// series has the Series of the last rows, from the first that is not at its own position.
	series  []int32
	numbers map[string]int32
	// spellings has what each value adds to a Series. None begins with that of the empty value, since a name is never empty.
	spellings []string
	last      int32
}

// spread gives every Series a value, which is empty for those without the tag.
func (s *split) spread(bySeries []int32) []int32 {
	leading := copy(bySeries, s.Of[:len(s.Of)-len(s.series)])
	clear(bySeries[leading:])
	for i, series := range s.series {
		bySeries[series] = s.Of[leading+i]
	}
	return bySeries
}

// predicts makes last the value that the rest of a Series begins with, if that is the same one again or the next.
// Series mostly come in order, so few have to be parsed and hashed.
func (s *split) predicts(rest string) bool {
	if strings.HasPrefix(rest, s.spellings[s.last]) {
		return true
	}
	if next := s.last + 1; int(next) < len(s.spellings) && strings.HasPrefix(rest, s.spellings[next]) {
		s.last = next
		return true
	}
	return false
}

// find makes last the position of a value.
func (s *split) find(value, spelling string) {
	if s.last = s.numbers[spelling]; s.last == 0 {
		s.last, s.Values, s.spellings = int32(len(s.Values)), append(s.Values, value), append(s.spellings, spelling)
		s.numbers[spelling] = s.last
	}
}

// Resize sets a slice's length, and keeps what its memory held.
func Resize[T any](s []T, length int) []T {
	return slices.Grow(s[:cap(s)], max(0, length-cap(s)))[:length]
}

// TextBytes returns the bytes of all strings, and of the dictionaries of the tags.
func (v *Vectors) TextBytes() (bytes int) {
	add := func(texts []string) {
		for _, text := range texts {
			bytes += len(text)
		}
	}
	for i := range v.Tags {
		add(v.Tags[i].Values)
	}
	for i := range v.Columns {
		add(v.Columns[i].Texts)
	}
	return bytes
}

// FieldTextBytes returns the bytes of some rows' strings.
func (v *Vectors) FieldTextBytes(rows Run) (bytes int) {
	for i := range v.Columns {
		if c := &v.Columns[i]; len(c.Texts) > 0 {
			for _, text := range c.Texts[c.CellAt(rows.From):c.CellAt(rows.To)] {
				bytes += len(text)
			}
		}
	}
	return bytes
}
