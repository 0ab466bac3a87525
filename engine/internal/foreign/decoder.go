package foreign

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Decoder turns one group into vectors.
//
// The engine relies on a file to hold each point once, and another program's may repeat a series and a time, even in
// another row group. So of such rows, each field keeps only the cell of the last that has one. The rows themselves all
// stay, so that they add up to what the footer and the catalog say.
type Decoder struct {
	file      *File
	number    int
	numbering *numbering

	// The rows are sorted by series, by time and by their place in the file. order has the stored row at each position,
	// and times its time. Series i is at the positions from starts[i] up to starts[i+1].
	order, starts []uint32
	times         []int64
	// twins holds, in order, the positions whose row has the series and time of the one before.
	twins []uint32
}

// Decoder does no I/O.
func (f *File) Decoder(group int) *Decoder { return &Decoder{file: f, number: group} }

// RivalChunks returns those of other groups that Cells reads. It reads more of them only if a row is in fact repeated.
func (d *Decoder) RivalChunks(columns []int) []Chunk { return d.file.chunksOf(d.rivals(columns), nil) }

// rivals returns those that have to be read for some Columns.
func (d *Decoder) rivals(columns []int) []int {
	if len(d.file.unresolved(columns)) == 0 {
		return nil
	}
	return d.file.rivalsOf(d.number)
}

func (d *Decoder) readKeys(source Source) error {
	d.numbering = newNumbering(d.file)
	times, err := d.file.Times(source, d.number)
	if err != nil {
		return err
	}
	series, err := d.numbering.seriesOf(source, &d.file.Groups[d.number])
	if err != nil {
		return err
	}
	d.sort(series, times)
	return nil
}

// Rows gives empty vectors the group's times, versions, tags and changes.
func (d *Decoder) Rows(source Source, v *points.Vectors) error {
	if err := d.readKeys(source); err != nil {
		return err
	}
	rows := len(d.times)
	v.Times, v.Versions, v.Changes = append(v.Times, d.times...), points.Resize(v.Versions, rows), v.Changes.Reset(rows)
	fill(v.Versions, d.file.rank)
	for i, l := range d.numbering.levels {
		tag := v.AddTag(d.file.Columns[1+i].Name)
		tag.Values, tag.Of = append(tag.Values, l.values...), points.Resize(tag.Of, rows)
	}
	for i, from := range d.starts[:len(d.starts)-1] {
		v.Changes.Set(int(from))
		number := int32(i)
		for t, l := range slices.Backward(d.numbering.levels) {
			fill(v.Tags[t].Of[from:d.starts[i+1]], l.links[number].entry)
			number = l.links[number].before
		}
	}
	return nil
}

func fill[T any](s []T, value T) {
	for i := range s {
		s[i] = value
	}
}

func (d *Decoder) sort(series []int32, times []int64) {
	d.starts = make([]uint32, d.numbering.count()+1)
	for _, number := range series {
		d.starts[number+1]++
	}
	for i := range d.starts[1:] {
		d.starts[i+1] += d.starts[i]
	}
	next := slices.Clone(d.starts)
	d.order, d.times, d.twins = make([]uint32, len(series)), make([]int64, len(series)), nil
	for row, number := range series {
		d.order[next[number]] = uint32(row)
		next[number]++
	}
	for i, from := range d.starts[:len(d.starts)-1] {
		slices.SortFunc(d.order[from:d.starts[i+1]], func(a, b uint32) int { return cmp.Or(cmp.Compare(times[a], times[b]), cmp.Compare(a, b)) })
		for at := from; at < d.starts[i+1]; at++ {
			if d.times[at] = times[d.order[at]]; at > from && d.times[at] == d.times[at-1] {
				d.twins = append(d.twins, at)
			}
		}
	}
}

// repeats holds the rows of a later group that have the series and time of one here. Each leads to the last such position.
type repeats struct {
	group     *Group
	positions map[int]uint32
}

func (d *Decoder) findRepeats(source Source, rivals []int) (found []repeats, _ error) {
	span := model.Span{Min: slices.Min(d.times), Max: slices.Max(d.times)}
	for _, rival := range rivals {
		times, err := d.file.Times(source, rival)
		if err != nil {
			return nil, err
		}
		// In a file that is sorted by time, only the first few rows are in question.
		from := slices.IndexFunc(times, span.Holds)
		if from < 0 {
			continue
		}
		for !span.Holds(times[len(times)-1]) {
			times = times[:len(times)-1]
		}
		part := d.file.Groups[rival]
		times, part.first, part.Rows = times[from:], part.first+int64(from), len(times)-from
		series, err := d.numbering.seriesOf(source, &part)
		if err != nil {
			return nil, err
		}
		if positions := d.positionsOf(series, times); len(positions) > 0 {
			found = append(found, repeats{&part, positions})
		}
	}
	return found, nil
}

func (d *Decoder) positionsOf(series []int32, times []int64) map[int]uint32 {
	positions := map[int]uint32{}
	for row, at := range times {
		if int(series[row]) >= len(d.starts)-1 {
			continue
		}
		from := d.starts[series[row]]
		sorted := d.times[from:d.starts[series[row]+1]]
		if n, _ := slices.BinarySearch(sorted, at+1); n > 0 && sorted[n-1] == at {
			positions[row] = from + uint32(n-1)
		}
	}
	return positions
}

// Cells adds to the vectors that Rows has filled those of some Columns that are fields and have a cell.
func (d *Decoder) Cells(source Source, v *points.Vectors, columns []int, withTexts bool) error {
	columns = slices.DeleteFunc(slices.Clone(columns), func(i int) bool { return i < d.file.keys })
	if len(columns) == 0 {
		return nil
	}
	later, err := d.findRepeats(source, d.rivals(columns))
	if err != nil {
		return err
	}
	var stored storedCells
	for _, i := range columns {
		field := &d.file.Columns[i]
		if err := stored.read(source, &d.file.Groups[d.number], field, withTexts); err != nil {
			return err
		}
		if err := d.dropOverwritten(source, field, &stored, later); err != nil {
			return err
		}
		if slices.Contains(stored.present, true) {
			stored.gather(v.AddColumn(field.Name, field.Kind), d.order)
		}
	}
	return nil
}

// dropOverwritten moves the last cell of some twins to the last of their rows, and drops it if a later group has one.
func (d *Decoder) dropOverwritten(source Source, field *Column, cells *storedCells, later []repeats) error {
	for _, at := range d.twins {
		cells.yield(d.order[at-1], d.order[at])
	}
	if known := d.file.knownOverwrites()[field.place]; known != nil {
		for row := range marked(known[d.number]) {
			cells.present[row] = false
		}
		return nil
	}
	var rival storedCells
	for _, r := range later {
		if err := rival.read(source, r.group, field, false); err != nil {
			return err
		}
		for row, at := range r.positions {
			if rival.present[row] {
				cells.present[d.order[at]] = false
			}
		}
	}
	return nil
}

// storedCells holds the bits of a field by stored row. If it has texts, the values are places among those.
type storedCells struct {
	vector[uint64]
	texts []string
	// notFinite is set once a value has been taken for null.
	notFinite bool
}

// read takes NaN and the infinities for null, since no point can have them.
func (c *storedCells) read(source Source, g *Group, field *Column, withTexts bool) error {
	const exponent = 0x7FF << 52
	convert := field.meaning.bits
	if c.texts = nil; field.Kind == points.Text {
		var text []byte
		convert = func(v value) uint64 {
			if !withTexts {
				return 0
			}
			text = field.meaning.text(text[:0], v)
			c.texts = append(c.texts, string(text))
			return uint64(len(c.texts) - 1)
		}
	}
	if err := c.vector.read(source, g, field, convert); err != nil || field.Kind != points.Float {
		return err
	}
	for row, bits := range c.values {
		if bits&exponent == exponent {
			c.present[row], c.notFinite = false, true
		}
	}
	return nil
}

// yield takes a row's cell away, and gives it to a later row that has none.
func (c *storedCells) yield(from, to uint32) {
	if c.present[from] && !c.present[to] {
		c.present[to], c.values[to] = true, c.values[from]
	}
	c.present[from] = false
}

func (c *storedCells) gather(to *points.Column, order []uint32) {
	to.Rows, to.Bits = slices.Grow(to.Rows, len(order)), slices.Grow(to.Bits, len(order))
	for at, row := range order {
		switch {
		case !c.present[row]:
		case c.texts != nil:
			to.AddText(uint32(at), c.texts[c.values[row]])
		default:
			to.Add(uint32(at), c.values[row])
		}
	}
	if len(to.Rows) == len(order) {
		to.Rows = to.Rows[:0]
	}
}
