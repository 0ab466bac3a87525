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
	key            *digestKey
	product, cells uint64
	// rows holds each row's share of its cells' factors, or skippedRow. tags holds a hash of each dictionary entry.
	rows []uint64
	tags [][]uint64
}

const (
	prime      = 1<<61 - 1
	skippedRow = math.MaxUint64
	// A word does not fit below the prime. Its lowBits count as a number, and the rest pick a random one.
	lowBits = 60
	lowMask = 1<<lowBits - 1
)

// digestKey must be drawn after the outputs are stored, so that they cannot have been made to fit it.
type digestKey struct {
	seed                             maphash.Seed
	tag, time, version               uint64
	timeTops, versionTops, valueTops [1 << (64 - lowBits)]uint64
}

func newDigestKey() *digestKey {
	draw := func() uint64 { return rand.Uint64N(prime) } // The generator is ChaCha8, seeded by the system.
	k := &digestKey{seed: maphash.MakeSeed(), tag: draw(), time: draw(), version: draw()}
	for i := range k.valueTops {
		k.timeTops[i], k.versionTops[i], k.valueTops[i] = draw(), draw(), draw()
	}
	return k
}

func (k *digestKey) newDigest() *digest { return &digest{key: k, product: 1} }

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

// hashSpelling gives a whole series the hash that its tags would have in columns of their own.
func (k *digestKey) hashSpelling(spelling string) (series uint64) {
	if spelling != "" && !strings.HasSuffix(spelling, "\x00") { // It has the tags of a series that it does not equal.
		return k.hashTag("", spelling)
	}
	for name, value := range points.Series(spelling).Tags() {
		series = reduce(multiply(series, k.tag) + k.hashTag(name, value))
	}
	return series
}

func (d *digest) equals(other *digest) bool {
	return d.cells == other.cells && d.product%prime == other.product%prime
}

// add takes in the cells of some runs.
func (d *digest) add(v *points.Vectors, runs []reading.Run) {
	d.hashDictionaries(v)
	d.rows = points.Resize(d.rows, len(v.Times))
	k, rows := d.key, d.rows
	for row := range rows {
		rows[row] = skippedRow
	}
	// A row with no version would outrank all that are there when its file lands.
	version := uint64(math.MaxUint64)
	ofVersion := multiply(version&lowMask, k.version) + k.versionTops[version>>lowBits]
	for _, run := range runs {
		series := d.series(v, run.From)
		for row := run.From; row < run.To; row++ {
			if len(v.Versions) > 0 && v.Versions[row] != version {
				version = v.Versions[row]
				ofVersion = multiply(version&lowMask, k.version) + k.versionTops[version>>lowBits]
			}
			time := uint64(v.Times[row])
			rows[row] = reduce(series + ofVersion + multiply(time&lowMask, k.time) + k.timeTops[time>>lowBits])
		}
	}
	for i := range v.Columns {
		d.addColumn(&v.Columns[i])
	}
}

func (d *digest) hashDictionaries(v *points.Vectors) {
	d.tags = points.Resize(d.tags, len(v.Tags))
	for i, tag := range v.Tags {
		d.tags[i] = points.Resize(d.tags[i], len(tag.Values))
		for entry, value := range tag.Values {
			if v.Whole() || value == "" {
				d.tags[i][entry] = d.key.hashSpelling(value)
			} else {
				d.tags[i][entry] = d.key.hashTag(tag.Name, value)
			}
		}
	}
}

// series returns a hash of a row's tags, in their order. The vectors are those that were last added.
func (d *digest) series(v *points.Vectors, row uint32) (series uint64) {
	for i, hashes := range d.tags {
		if hash := hashes[v.Tags[i].Of[row]]; hash != 0 {
			series = reduce(multiply(series, d.key.tag) + hash)
		}
	}
	return series
}

func (d *digest) addColumn(c *points.Column) {
	k, product, cells := d.key, d.product, d.cells
	field := reduce(maphash.Comparable(k.seed, [2]uint64{maphash.String(k.seed, c.Field), uint64(c.Kind)}))
	for cell, value := range c.Bits {
		if c.Kind == points.Text {
			value = maphash.String(k.seed, c.Texts[cell])
		}
		if row := d.rows[c.Row(cell)]; row != skippedRow {
			product, cells = multiply(product, reduce(row+field+value&lowMask+k.valueTops[value>>lowBits])), cells+1
		}
	}
	d.product, d.cells = product, cells
}
