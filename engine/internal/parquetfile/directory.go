package parquetfile

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// directory lists the runs of rows that share their tags, in one row group. The first read of a few series makes it,
// and it stays with the footer. So later ones decode no tag, and skip the groups that lack their series.
type directory struct {
	// sieve spares most searches of byValue.
	sieve Sieve
	// starts has each run's first row, and then the number of rows.
	starts []uint32
	// tags are as in points.Vectors, but with an element of Of for each run.
	tags []points.Tag
	// byValue is sorted. Each element is the hash of a tag's name and value, above the number of a run that has them.
	// A collision only adds a run, which the reader's own test of the tags then drops.
	byValue []uint64
}

var valueSeed = maphash.MakeSeed()

func hashOf(name, value string) uint64 {
	return maphash.Comparable(valueSeed, [2]string{name, value}) >> 32 << 32
}

// directoryOf takes all of a group's rows, as they were decoded.
func directoryOf(v *points.Vectors, rows int) *directory {
	d := &directory{starts: []uint32{0}}
	for i, word := range v.Changes {
		for ; word != 0; word &= word - 1 {
			if row := i*64 + bits.TrailingZeros64(word); row > 0 {
				d.starts = append(d.starts, uint32(row))
			}
		}
	}
	d.byValue = make([]uint64, 0, len(d.starts)*len(v.Tags))
	for _, tag := range v.Tags {
		d.add(tag)
	}
	slices.Sort(d.byValue)
	d.sieve = sieveOf(d)
	d.starts = append(d.starts, uint32(rows))
	return d
}

// add takes a tag with an entry for each row.
func (d *directory) add(tag points.Tag) {
	byRun := points.Tag{Name: tag.Name, Values: slices.Clone(tag.Values), Of: make([]int32, len(d.starts))}
	for run, row := range d.starts {
		byRun.Of[run] = tag.Of[row]
		switch value := tag.Values[tag.Of[row]]; {
		case tag.Name == "":
			for name, value := range points.Series(value).Tags() {
				d.byValue = append(d.byValue, hashOf(name, value)|uint64(run))
			}
		case value != "":
			d.byValue = append(d.byValue, hashOf(tag.Name, value)|uint64(run))
		}
	}
	d.tags = append(d.tags, byRun)
}

func (d *directory) size() int64 {
	bytes := d.sieve.Size() + bytesOf(d.starts) + bytesOf(d.byValue) + bytesOf(d.tags)
	for _, tag := range d.tags {
		bytes += bytesOf(tag.Values) + bytesOf(tag.Of)
	}
	return bytes + int64((&points.Vectors{Tags: d.tags}).TextBytes())
}

func bytesOf[T any](values []T) int64 { return int64(cap(values)) * int64(unsafe.Sizeof(values[0])) }

// Sought is the values that a read asks for, in the form that directories are searched by. It has a list for each tag
// that a series must carry, and is empty if there is no such tag.
type Sought [][]uint64

// Seek takes, for some tags, the values of which a series must have one. The empty value stands for a series without the tag.
func Seek(tags map[string][]string) (sought Sought) {
	for name, values := range tags {
		if slices.Contains(values, "") {
			continue
		}
		hashes := make([]uint64, len(values))
		for i, value := range values {
			hashes[i] = hashOf(name, value)
		}
		sought = append(sought, hashes)
	}
	return sought
}

// isMetBy reports whether each of the tags has a value that is there.
func (s Sought) isMetBy(isThere func(hash uint64) bool) bool {
	return !slices.ContainsFunc(s, func(hashes []uint64) bool { return !slices.ContainsFunc(hashes, isThere) })
}

// having returns the elements of byValue that have a hash.
func (d *directory) having(hash uint64) []uint64 {
	from, _ := slices.BinarySearch(d.byValue, hash)
	to := from
	for to < len(d.byValue) && d.byValue[to]>>32 == hash>>32 {
		to++
	}
	return d.byValue[from:to]
}

// mayHave reports whether each of the tags has one of its values in some run.
func (d *directory) mayHave(sought Sought) bool {
	return d.sieve.MayHold(sought) && sought.isMetBy(func(hash uint64) bool { return len(d.having(hash)) > 0 })
}

// runsOf returns, in order, the runs that the strictest of the tags allows.
func (d *directory) runsOf(sought Sought) (fewest []uint32) {
	for i, hashes := range sought {
		var runs []uint32
		for _, hash := range hashes {
			for _, element := range d.having(hash) {
				runs = append(runs, uint32(element))
			}
		}
		if i == 0 || len(runs) < len(fewest) {
			fewest = runs
		}
	}
	slices.Sort(fewest)
	return slices.Compact(fewest)
}

func (d *directory) rowsOf(run uint32) points.Run {
	return points.Run{From: d.starts[run], To: d.starts[run+1]}
}

// countRows returns how many rows some runs have.
func (d *directory) countRows(runs []uint32) (rows int) {
	for _, run := range runs {
		rows += int(d.starts[run+1] - d.starts[run])
	}
	return rows
}

// giveTags gives empty vectors the tags and changes of some runs, one after another.
func (d *directory) giveTags(v *points.Vectors, runs []uint32) {
	rows := d.countRows(runs)
	v.Changes = v.Changes.Reset(rows)
	for i := range d.tags {
		tag := v.AddTag(d.tags[i].Name)
		tag.Of = points.Resize(tag.Of, rows)
	}
	from := 0
	for _, run := range runs {
		to := from + int(d.starts[run+1]-d.starts[run])
		for i := range d.tags {
			tag, value := &v.Tags[i], d.tags[i].Values[d.tags[i].Of[run]]
			if len(tag.Values) == 0 || tag.Values[len(tag.Values)-1] != value {
				tag.Values = append(tag.Values, value)
			}
			fill(tag.Of[from:to], int32(len(tag.Values)-1))
		}
		v.Changes.Set(from)
		from = to
	}
}
