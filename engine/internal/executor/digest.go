package executor

import (
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
)

// digest stands for a multiset of cells, whatever their order and layout. It is a product modulo a prime, with one
// factor for each cell. A factor is a polynomial in the key's random numbers, and cells that differ in series, time,
// version, field, kind or value have different irreducible ones. So different multisets give different polynomials,
// which by the Schwartz-Zippel lemma agree at a random key with a chance of at most their degree over the prime.
// That is under one in a billion for the largest merge of usual points, however its cells were chosen.
type digest struct {
	key *digestKey
	// products has one for each band of time, in lanes so that no multiplication waits for the last.
	products [1 << bandBits][lanes]uint64
	bands    bands
	cells    uint64
	// Of the vectors that were last added, series holds a hash of each run's tags, and rows each row's share of
	// its cells' factors or skippedRow. entries is scratch.
	series, rows, entries []uint64
	rowBands              []uint8
}

const (
	prime      = 1<<61 - 1
	lanes      = 4
	skippedRow = math.MaxUint64
	// A word holds the sum of seven reduced numbers, so that of a series is reduced only after so many tags.
	unreducedTags = 6
	// A word does not fit below the prime. Its lowBits count as a number, and the rest pick a random one.
	lowBits = 60
	lowMask = 1<<lowBits - 1
)

// digestKey must be drawn after the outputs are stored, so that they cannot have been made to fit it.
type digestKey struct {
	seed                             maphash.Seed
	time, version                    uint64
	timeTops, versionTops, valueTops [1 << (64 - lowBits)]uint64
}

func newDigestKey() *digestKey {
	draw := func() uint64 { return rand.Uint64N(prime) } // The generator is ChaCha8, seeded by the system.
	k := &digestKey{seed: maphash.MakeSeed(), time: draw(), version: draw()}
	for i := range k.valueTops {
		k.timeTops[i], k.versionTops[i], k.valueTops[i] = draw(), draw(), draw()
	}
	return k
}

func (k *digestKey) newDigest(b bands) *digest {
	d := &digest{key: k, bands: b}
	for band := range d.products {
		d.products[band] = [lanes]uint64{1, 1, 1, 1}
	}
	return d
}

// reduce returns a number that is congruent to x, and at most prime+7.
func reduce(x uint64) uint64 { return x&prime + x>>61 }

// multiply takes and returns numbers like those of reduce.
func multiply(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return reduce(high<<3 + reduce(low))
}

func (k *digestKey) hashTag(name, value string) uint64 {
	return reduce(maphash.Comparable(k.seed, [2]uint64{maphash.String(k.seed, name), maphash.String(k.seed, value)}))
}

// hashSpelling gives a whole series the hash that its tags would have in columns of their own, which is the sum of theirs.
// A read takes any other spelling of the same tags for another series, so that gets another hash.
func (k *digestKey) hashSpelling(spelling string) (series uint64) {
	var previous string
	for name, value := range points.Series(spelling).Tags() {
		if name <= previous || !strings.HasSuffix(spelling, "\x00") {
			return k.hashTag("", spelling)
		}
		series, previous = reduce(series+k.hashTag(name, value)), name
	}
	return series
}

// differences returns, in order, the bands in which two digests differ.
func (d *digest) differences(other *digest) (differing []uint8) {
	for band := range d.products {
		if d.product(band) != other.product(band) {
			differing = append(differing, uint8(band))
		}
	}
	return differing
}

func (d *digest) product(band int) uint64 {
	product := uint64(1)
	for _, lane := range d.products[band] {
		product = multiply(product, lane)
	}
	return product % prime
}

// add takes in the cells of some runs, each of which is of one series.
func (d *digest) add(v *points.Vectors, runs []reading.Run) {
	d.hashSeries(v, runs)
	d.shareRows(v, runs)
	for i := range v.Columns {
		d.addColumn(&v.Columns[i])
	}
}

// shareRows sets rows and rowBands. The series of a flush share their time and version, which are then multiplied once.
func (d *digest) shareRows(v *points.Vectors, runs []reading.Run) {
	d.rows, d.rowBands = points.Resize(d.rows, len(v.Times)), points.Resize(d.rowBands, len(v.Times))
	times, versions, rows, rowBands := v.Times, v.Versions, d.rows, d.rowBands
	// A row with no version would outrank all that are there when its file lands.
	time, version := int64(0), uint64(math.MaxUint64)
	stamp, band, row := d.key.stamp(time, version), d.bands.of(time), uint32(0)
	for i, run := range runs {
		for ; row < run.From; row++ {
			rows[row] = skippedRow
		}
		for series := reduce(d.series[i]); row < run.To; row++ {
			own := version
			if len(versions) > 0 {
				own = versions[row]
			}
			if times[row] != time || own != version {
				time, version = times[row], own
				stamp, band = d.key.stamp(time, version), d.bands.of(time)
			}
			rows[row], rowBands[row] = reduce(series+stamp), band
		}
	}
	for ; int(row) < len(rows); row++ {
		rows[row] = skippedRow
	}
}

// stamp returns the share of a time and a version, which is the sum of four reduced numbers.
func (k *digestKey) stamp(time int64, version uint64) uint64 {
	return multiply(uint64(time)&lowMask, k.time) + k.timeTops[uint64(time)>>lowBits] + multiply(version&lowMask, k.version) + k.versionTops[version>>lowBits]
}

// hashSeries hashes each entry of a dictionary once. The tags must be in order of name.
func (d *digest) hashSeries(v *points.Vectors, runs []reading.Run) {
	d.series = points.Resize(d.series, len(runs))
	clear(d.series)
	for i, tag := range v.Tags {
		if i > 0 && i%unreducedTags == 0 {
			for run, sum := range d.series {
				d.series[run] = reduce(sum)
			}
		}
		d.entries = points.Resize(d.entries, len(tag.Values))
		series, entries := d.series[:len(runs)], d.entries
		for entry, value := range tag.Values {
			if v.Whole() || value == "" {
				entries[entry] = d.key.hashSpelling(value)
			} else {
				entries[entry] = d.key.hashTag(tag.Name, value)
			}
		}
		for j, run := range runs {
			series[j] += entries[tag.Of[run.From]]
		}
	}
}

func (d *digest) addColumn(c *points.Column) {
	k, rows, rowBands, cells := d.key, d.rows, d.rowBands, d.cells
	field := reduce(maphash.Comparable(k.seed, [2]uint64{maphash.String(k.seed, c.Field), uint64(c.Kind)}))
	values := c.Bits
	if c.Kind.HasText() {
		d.entries = points.Resize(d.entries, len(values))
		for cell := range values {
			d.entries[cell] = maphash.String(k.seed, c.Texts[cell])
		}
		values = d.entries
	}
	for cell, value := range values {
		if row := c.Row(cell); rows[row] != skippedRow {
			product := &d.products[rowBands[row]][cell%lanes]
			*product, cells = multiply(*product, reduce(rows[row]+field+value&lowMask+k.valueTops[value>>lowBits])), cells+1
		}
	}
	d.cells = cells
}
