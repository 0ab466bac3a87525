package foreign

import (
	"slices"

	"github.com/parquet-go/parquet-go"
)

// Findings are what the values of a file have shown, besides that they can be read.
type Findings struct {
	// LooseTags is set if the footer's statistics leave out a value or a null of some tag.
	LooseTags bool
	// NotFinite names the fields that have a NaN or an infinity.
	NotFinite []string

	// groups counts those that were checked, and filled those among the first in which some field has a value in every row.
	groups, filled int
}

// Check decodes one of a group's Columns as a read would, so that what passes here fails no later read. It takes
// them in order.
func (f *File) Check(source Source, group, column int, found *Findings) error {
	g, c := &f.Groups[group], &f.Columns[column]
	switch {
	case column == 0:
		found.groups++
		_, err := f.Times(source, group)
		return err
	case column < f.keys:
		return checkTag(source, g, c, found)
	}
	var cells storedCells
	err := cells.read(source, g, c, false)
	if found.filled == group && !slices.Contains(cells.present, false) {
		found.filled++
	}
	if cells.notFinite && !slices.Contains(found.NotFinite, c.Name) {
		found.NotFinite = append(found.NotFinite, c.Name)
	}
	return err
}

func checkTag(source Source, g *Group, tag *Column, found *Findings) (invalid error) {
	if tag.leaf < 0 {
		return nil
	}
	defer recoverDamage(&invalid)
	stored := g.chunk(tag)
	least, most, bounded := stored.Bounds()
	var outside vector[bool]
	var text []byte
	err := outside.read(source, g, tag, func(v value) bool {
		text = tag.meaning.text(text[:0], v)
		if invalid == nil {
			invalid = checkTagValue(tag.Name, string(text))
		}
		typed := v.as(stored.Type().Kind())
		return bounded && !typed.IsNull() && (stored.Type().Compare(typed, least) < 0 || stored.Type().Compare(typed, most) > 0)
	})
	if err != nil {
		return err
	}
	uncounted := stored.NullCount() == 0 && slices.Contains(outside.present, false)
	found.LooseTags = found.LooseTags || uncounted || slices.Contains(outside.values, true)
	return invalid
}

// as gives the library's form of a tag's value. It is null for INT96, whose bounds are never used.
func (v value) as(kind parquet.Kind) parquet.Value {
	switch kind {
	case parquet.Boolean:
		return parquet.BooleanValue(v.number != 0)
	case parquet.Int32:
		return parquet.Int32Value(int32(v.number))
	case parquet.Int64:
		return parquet.Int64Value(int64(v.number))
	case parquet.ByteArray, parquet.FixedLenByteArray:
		return kind.Value(v.bytes)
	}
	return parquet.Value{}
}
