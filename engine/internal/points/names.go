package points

// ColumnName spells a tag, or one kind of a field, as a table's model.Schema holds it: a digit for the kind, which is zero
// for a tag, and then the name.
func ColumnName(name string, kind Kind) string { return string('0'+rune(kind)) + name }

// ParseColumnName is the inverse of ColumnName. It reports false for a column that another database has named.
func ParseColumnName(column string) (name string, kind Kind, ok bool) {
	if len(column) < 2 || Kind(column[0]-'0') >= Kinds {
		return "", 0, false
	}
	return column[1:], Kind(column[0] - '0'), true
}

// Names yields the name of each tag with a zero kind, and of each field with its kind. It may repeat a tag.
func (v *Vectors) Names(yield func(string, Kind) bool) {
	for _, tag := range v.Tags {
		if !v.Whole() {
			if !yield(tag.Name, 0) {
				return
			}
			continue
		}
		for _, series := range tag.Values {
			for name := range Series(series).Tags() {
				if !yield(name, 0) {
					return
				}
			}
		}
	}
	for _, c := range v.Columns {
		if !yield(c.Field, c.Kind) {
			return
		}
	}
}
