package points

// table is the part of a request that is for one table.
type table struct {
	Pile
	name string
	door func(at int64) error
	// required is that of the Parser.
	required map[string]string
	tags     map[string]bool
	fields   map[string]*field
	// recent holds the fields by their place in the last lines, which the next one mostly repeats.
	recent   []*field
	series   []byte
	template template
	closed   turnedAway
}

type field struct {
	name string
	// Its last cell is of this kind and in this column of the pile, in the last of so many rows.
	kind   Kind
	column int
	rows   uint32
}

func (t *table) add(l *line) {
	usual, freshTags := t.hasJust(l.tags), 0
	for i := 0; i < len(l.tags) && !usual; i++ {
		if !t.tags[string(l.tags[i].name)] {
			freshTags++
		}
	}
	t.findFields(l.values)
	if usual {
		for i := range l.tags {
			t.pushTag(i, l.tags[i].value)
		}
		t.tagCells += len(l.tags)
	} else {
		t.addOtherTags(l.tags, freshTags)
	}
	for i := range l.values {
		t.addValue(&l.values[i], uint32(len(t.Times)))
	}
	t.Times = append(grow(t.Times, max(1, t.room(0))), l.time)
}

func (t *table) width() int { return len(t.tags) + len(t.Columns) }

func (t *table) hasJust(tags []tag) bool {
	if len(tags) != len(t.Tags) {
		return false
	}
	for i := range tags {
		if string(tags[i].name) != t.Tags[i].Name {
			return false
		}
	}
	return true
}

func (t *table) findFields(values []value) {
	for len(t.recent) < len(values) {
		t.recent = append(t.recent, nil)
	}
	for i := range values {
		v := &values[i]
		if v.field = t.recent[i]; v.field == nil || v.field.name != string(v.name) {
			v.field = t.fields[string(v.name)]
			t.recent[i] = v.field
		}
	}
}

func (t *table) addOtherTags(tags []tag, fresh int) {
	if t.tooSparseWith(fresh, 1, len(tags)) {
		t.Spell()
	}
	t.tagCells += len(tags)
	for i := 0; i < len(tags) && fresh > 0; i++ {
		name := string(tags[i].name)
		if t.tags[name] = true; !t.Whole() {
			t.tagNumber(name)
		}
	}
	if t.Whole() {
		t.series = t.series[:0]
		for _, tag := range tags {
			t.series = AppendTag(t.series, tag.name, tag.value)
		}
		t.pushTag(0, t.series)
		return
	}
	for i := range t.Tags {
		var value []byte
		if len(tags) > 0 && string(tags[0].name) == t.Tags[i].Name {
			value, tags = tags[0].value, tags[1:]
		}
		t.pushTag(i, value)
	}
}

func (t *table) addValue(v *value, row uint32) {
	f := v.field
	if f == nil {
		f = t.field(string(v.name))
	}
	if f.rows == row+1 { // It was named twice on this line.
		t.Columns[f.column].pop()
	}
	if f.rows = row + 1; f.kind != v.kind {
		f.kind, f.column = v.kind, t.columnNumber(f.name, v.kind)
	}
	c := &t.Columns[f.column]
	if c.push(row, v.bits); v.kind == Text {
		t.pushText(c, string(v.text))
	}
}

func (t *table) field(name string) *field {
	if t.fields[name] == nil {
		t.fields[name] = &field{name: name}
	}
	return t.fields[name]
}

func (c *Column) pop() {
	cells := len(c.Bits) - 1
	c.Bits, c.Rows, c.Texts = c.Bits[:cells], c.Rows[:min(cells, len(c.Rows))], c.Texts[:min(cells, len(c.Texts))]
}
