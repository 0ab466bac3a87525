package transpose

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Device is one that has rows.
type Device struct {
	Stripe model.Stripes
	Rows   int
	number int32
}

// Devices returns them all, by stripe and then by name, which keeps the bounds of row groups narrow.
func (r *Rows) Devices() (devices []Device) {
	values := r.names.lead.values
	for number := range r.devices {
		if rows := r.devices[number].rows; rows > 0 {
			devices = append(devices, Device{model.StripeOf(values[number]), rows, int32(number)})
		}
	}
	slices.SortFunc(devices, func(a, b Device) int {
		return cmp.Or(cmp.Compare(a.Stripe, b.Stripe), strings.Compare(values[a.number], values[b.number]))
	})
	return devices
}

// RowBytes returns the most that a row takes in a Batch, which may have to be sorted.
func (r *Rows) RowBytes() int {
	const sortBytes, copies = 24, 2
	return sortBytes + copies*(16+4*(1+len(r.names.others))+13*len(r.fields))
}

// Batch arranges the rows of some devices. It keeps its memory from one call to the next.
type Batch struct {
	rows *Rows
	v    points.Vectors
	// filled says, for each sparse field, which rows have a cell.
	filled [][]bool
	// byName holds all members in order of name, and ranks the position of each in that.
	byName, ranks []uint32
	// members are those of the current device, in order of name. next has the place of each one's next row, and
	// is zero for any other member. places has the place of each row of the current stretch.
	members, next, places []uint32
	// The rest is scratch.
	byTime     []stretch
	spareTimes []int64
	spareWords []uint64
	spareMarks []bool
}

// NewBatch must follow the last Add.
func (r *Rows) NewBatch() *Batch {
	count := r.names.count
	b := &Batch{rows: r, filled: make([][]bool, len(r.fields)), byName: make([]uint32, count), ranks: make([]uint32, count), next: make([]uint32, count)}
	for member := range count {
		b.byName[member] = member
	}
	slices.SortFunc(b.byName, r.names.compare)
	for rank, member := range b.byName {
		b.ranks[member] = uint32(rank)
	}
	return b
}

// Arrange returns the rows of some devices, with each point once. They are valid until the next call.
func (b *Batch) Arrange(devices []Device) *points.Sorted {
	var stripes model.Stripes
	rows := 0
	for _, d := range devices {
		stripes, rows = stripes|d.Stripe, rows+d.Rows
	}
	if b.fill(devices, rows, b.inOrderOfTime) {
		all := points.Part{Run: b.v.All()[0], Stripes: stripes}
		return &points.Sorted{Vectors: b.result(), Parts: []points.Part{all}, Merged: rows - len(b.v.Times)}
	}
	// A point may have been written twice. Within one version the last to arrive wins, so the pile gets them in that order.
	b.fill(devices, rows, func(arrived []stretch) []stretch { return arrived })
	v, pile := b.result(), points.Pile{Versioned: true, Expected: rows}
	pile.Add(&v, v.All(), 0)
	return pile.Sort(points.Order{Within: model.AllTime(), StripeTag: b.rows.names.lead.name})
}

// fill gives the vectors the rows that a function picks of each device, and reports whether no series has a time twice.
func (b *Batch) fill(devices []Device, most int, pick func([]stretch) []stretch) (distinct bool) {
	b.reset(most)
	end, distinct := uint32(0), true
	for _, d := range devices {
		from, stretches := end, pick(b.rows.devices[d.number].stretches)
		end = b.allot(stretches, from, d.number)
		for i := range stretches {
			b.place(&stretches[i])
		}
		for _, member := range b.members {
			distinct = distinct && (rises(b.v.Times[from:b.next[member]]) || b.sortSeries(from, b.next[member]))
			from, b.next[member] = b.next[member], 0
		}
	}
	b.v.Times, b.v.Versions = b.v.Times[:end], b.v.Versions[:end]
	return distinct
}

func rises(times []int64) bool {
	for i := 1; i < len(times); i++ {
		if times[i] <= times[i-1] {
			return false
		}
	}
	return true
}

// sortSeries is for a series whose stretches interleave, as when a late post has shared a flush with a later one. It reports
// whether its times then rise. Rows of one time keep their order.
func (b *Batch) sortSeries(from, to uint32) bool {
	times := b.v.Times[from:to]
	b.places = points.Resize(b.places, len(times))
	order := b.places
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortStableFunc(order, func(x, y uint32) int { return cmp.Compare(times[x], times[y]) })
	b.spareTimes = gather(times, order, b.spareTimes)
	b.spareWords = gather(b.v.Versions[from:to], order, b.spareWords)
	for number, f := range b.rows.fields {
		if b.spareWords = gather(b.v.Columns[number].Bits[from:to], order, b.spareWords); f.sparse {
			b.spareMarks = gather(b.filled[number][from:to], order, b.spareMarks)
		}
	}
	return rises(times)
}

// gather puts some words into an order, and returns the spare that it has used.
func gather[T any](words []T, order []uint32, spare []T) []T {
	spare = append(spare[:0], words...)
	for i, from := range order {
		words[i] = spare[from]
	}
	return spare
}

// reset makes room for some rows. The stripe tag comes last, and each column has a cell for every row, until result.
func (b *Batch) reset(rows int) {
	v, names := &b.v, b.rows.names
	v.Reset()
	v.Times, v.Versions = points.Resize(v.Times, rows), points.Resize(v.Versions, rows)
	for _, d := range append(slices.Clip(names.others), names.lead) {
		tag := v.AddTag(d.name)
		tag.Values, tag.Of = d.values, points.Resize(tag.Of, rows)
	}
	for i, f := range b.rows.fields {
		c := v.AddColumn(f.name, f.kind)
		if c.Bits = points.Resize(c.Bits, rows); f.sparse {
			b.filled[i] = points.Resize(b.filled[i], rows)
			clear(b.filled[i])
		}
	}
}

// inOrderOfTime leaves out each stretch that the next overwrites in full, as when a post was sent again.
func (b *Batch) inOrderOfTime(arrived []stretch) []stretch {
	b.byTime = append(b.byTime[:0], arrived...)
	slices.SortStableFunc(b.byTime, func(a, b stretch) int {
		return cmp.Or(cmp.Compare(a.times[0], b.times[0]), cmp.Compare(a.versions[0], b.versions[0]))
	})
	kept := b.byTime[:0]
	for i := range b.byTime {
		if i+1 == len(b.byTime) || !b.overwrites(&b.byTime[i+1], &b.byTime[i]) {
			kept = append(kept, b.byTime[i])
		}
	}
	return kept
}

func (b *Batch) overwrites(later, earlier *stretch) bool {
	samePoints := slices.Equal(later.times, earlier.times) && slices.Equal(later.series, earlier.series)
	isNewer := len(later.versions) == 1 && len(earlier.versions) == 1 && later.versions[0] > earlier.versions[0]
	return samePoints && isNewer && !slices.ContainsFunc(b.rows.fields, func(f field) bool { return f.sparse })
}

// allot gives each of a device's series its rows from some row on, writes their tags, and returns the row after the last.
func (b *Batch) allot(stretches []stretch, from uint32, device int32) (end uint32) {
	next := b.next
	b.members = b.members[:0]
	for i := range stretches {
		for _, run := range stretches[i].series {
			if next[run.member] == 0 {
				b.members = append(b.members, b.ranks[run.member])
			}
			next[run.member] += run.rows
		}
	}
	slices.Sort(b.members)
	for i, rank := range b.members {
		b.members[i] = b.byName[rank]
	}
	end = from
	for _, member := range b.members {
		rows := next[member]
		for i, number := range b.rows.names.valuesOf(member) {
			spread(b.v.Tags[i].Of[end:end+rows], number)
		}
		next[member], end = end, end+rows
	}
	spread(b.v.Tags[len(b.v.Tags)-1].Of[from:end], device)
	return end
}

func spread(of []int32, number int32) {
	for i := range of {
		of[i] = number
	}
}

// place copies a stretch's rows to the next places of their series.
func (b *Batch) place(s *stretch) {
	b.places = points.Resize(b.places, int(s.To-s.From))
	places, next, i := b.places, b.next, 0
	for _, run := range s.series {
		first := next[run.member]
		next[run.member] += run.rows
		for row := range run.rows {
			places[i] = first + row
			i++
		}
	}
	scatter(b.v.Times, places, s.times)
	scatter(b.v.Versions, places, s.versions)
	for number := range s.of.columns {
		from, to := &s.of.columns[number], b.v.Columns[number].Bits
		if !b.rows.fields[number].sparse {
			scatter(to, places, from.Bits[s.From:s.To])
			continue
		}
		filled := b.filled[number]
		for cell, end := from.CellAt(s.From), from.CellAt(s.To); cell < end; cell++ {
			place := places[from.Row(cell)-s.From]
			to[place], filled[place] = from.Bits[cell], true
		}
	}
}

// scatter repeats the words until each place has one.
func scatter[T any](to []T, places []uint32, words []T) {
	if len(words) == 1 {
		word := words[0]
		for _, place := range places {
			to[place] = word
		}
		return
	}
	for ; len(places) > 0; places = places[min(len(words), len(places)):] {
		for i, place := range places[:min(len(words), len(places))] {
			to[place] = words[i]
		}
	}
}

// result returns the filled rows as well-formed vectors. They share the batch's memory.
func (b *Batch) result() points.Vectors {
	v, rows := points.Vectors{Times: b.v.Times, Versions: b.v.Versions}, len(b.v.Times)
	for _, tag := range b.v.Tags {
		tag.Of = tag.Of[:rows]
		v.Tags = append(v.Tags, tag)
	}
	slices.SortFunc(v.Tags, func(a, b points.Tag) int { return strings.Compare(a.Name, b.Name) })
	for number := range b.v.Columns {
		c := &b.v.Columns[number]
		if c.Bits = c.Bits[:rows]; b.rows.fields[number].sparse {
			closeGaps(c, b.filled[number][:rows])
		}
		if len(c.Bits) > 0 {
			v.Columns = append(v.Columns, *c)
		}
	}
	return v
}

// closeGaps keeps the cells that are filled, and lists their rows. Its loop has no branch to guess wrong.
func closeGaps(c *points.Column, filled []bool) {
	rows, bits, kept := points.Resize(c.Rows, len(filled)), c.Bits, 0
	for row, has := range filled {
		rows[kept], bits[kept] = uint32(row), bits[row]
		if has {
			kept++
		}
	}
	c.Rows, c.Bits = rows[:kept], bits[:kept]
}
