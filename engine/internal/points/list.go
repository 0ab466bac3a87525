package points

import "slices"

// List holds points of one field of one series as vectors. Numbers take no pointer, so the garbage collector passes over them.
// The zero value is empty.
type List struct {
	Times []int64
	Bits  []uint64
	// Kind is that of every point, unless Kinds has one for each.
	Kind  Kind
	Kinds []Kind
	// Texts is empty unless some point has one.
	Texts []string
}

// Lists holds the points of one series by field.
type Lists map[string]*List

// Len is zero for a nil list.
func (l *List) Len() int {
	if l == nil {
		return 0
	}
	return len(l.Times)
}

// At returns one of the points.
func (l *List) At(i int) Point {
	p := Point{Time: l.Times[i], Kind: l.Kind, Bits: l.Bits[i]}
	if len(l.Kinds) > 0 {
		p.Kind = l.Kinds[i]
	}
	if len(l.Texts) > 0 {
		p.Text = l.Texts[i]
	}
	return p
}

// Add appends a point.
func (l *List) Add(p Point) {
	if len(l.Times) == 0 {
		l.Kind = p.Kind
	}
	if p.Kind != l.Kind || len(l.Kinds) > 0 {
		l.Kinds = append(padded(l.Kinds, len(l.Times), l.Kind), p.Kind)
	}
	if p.Text != "" || len(l.Texts) > 0 {
		l.Texts = append(padded(l.Texts, len(l.Times), ""), p.Text)
	}
	l.Times, l.Bits = append(l.Times, p.Time), append(l.Bits, p.Bits)
}

func padded[T any](values []T, length int, filler T) []T {
	for len(values) < length {
		values = append(values, filler)
	}
	return values
}

// Append adds all points of another list.
func (l *List) Append(other *List) {
	if len(l.Times) == 0 {
		l.Kind = other.Kind
	}
	l.Times, l.Bits = Doubled(l.Times, other.Len()), Doubled(l.Bits, other.Len())
	if l.Kind == other.Kind && l.isPlain() && other.isPlain() {
		l.Times, l.Bits = append(l.Times, other.Times...), append(l.Bits, other.Bits...)
		return
	}
	for i := range other.Times {
		l.Add(other.At(i))
	}
}

// Doubled makes room for so many more values. By itself, append would grow a long slice by quarters, and so copy it four times over.
func Doubled[T any](values []T, more int) []T {
	if cap(values)-len(values) >= more {
		return values
	}
	return slices.Grow(values, max(more, len(values)))
}

func (l *List) isPlain() bool { return len(l.Kinds) == 0 && len(l.Texts) == 0 }

// Reset empties the list, and keeps its memory.
func (l *List) Reset() {
	*l = List{Times: l.Times[:0], Bits: l.Bits[:0], Kinds: l.Kinds[:0], Texts: l.Texts[:0]}
}

// Reverse turns the order of the points.
func (l *List) Reverse() {
	slices.Reverse(l.Times)
	slices.Reverse(l.Bits)
	slices.Reverse(l.Kinds)
	slices.Reverse(l.Texts)
}

// Keep drops the points of the rows that do not pass. The rows are given by their times, which rise and include all of the list's.
func (l *List) Keep(rows []int64, pass []bool) {
	if len(rows) != len(l.Times) {
		own, row := make([]bool, len(l.Times)), 0
		for i, at := range l.Times {
			for rows[row] != at {
				row++
			}
			own[i] = pass[row]
		}
		pass = own
	}
	l.Times, l.Bits, l.Kinds, l.Texts = kept(l.Times, pass), kept(l.Bits, pass), kept(l.Kinds, pass), kept(l.Texts, pass)
}

func kept[T any](values []T, pass []bool) []T {
	length := 0
	for i, value := range values { // It has no branch that depends on the values.
		values[length] = value
		if pass[i] {
			length++
		}
	}
	return values[:length]
}

// Bytes returns its memory, apart from the contents of its strings.
func (l *List) Bytes() int {
	const listBytes, stringBytes = 224, 16 // A list mostly has an entry in a map.
	return listBytes + 8*(cap(l.Times)+cap(l.Bits)) + cap(l.Kinds) + stringBytes*cap(l.Texts)
}

// TextBytes returns the contents of its strings.
func (l *List) TextBytes() (bytes int) {
	for _, text := range l.Texts {
		bytes += len(text)
	}
	return bytes
}

// Rows returns the times at which any of the lists has a point, given lists whose times rise. The result may be one list's own vector.
func (lists Lists) Rows() (times []int64) {
	for _, l := range lists {
		switch {
		case len(times) == 0:
			times = l.Times
		case len(l.Times) > 0 && !slices.Equal(times, l.Times):
			times = unionOf(times, l.Times)
		}
	}
	return times
}

func unionOf(a, b []int64) []int64 {
	all := make([]int64, 0, max(len(a), len(b)))
	for len(a) > 0 && len(b) > 0 {
		at := min(a[0], b[0])
		all = append(all, at)
		if a[0] == at {
			a = a[1:]
		}
		if b[0] == at {
			b = b[1:]
		}
	}
	return append(append(all, a...), b...)
}
