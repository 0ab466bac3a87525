package transpose

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
)

// names numbers the values of each tag, and the members. A member is what tells the series of a device apart: the values of
// all tags but the stripe tag. Devices mostly have the same ones, so there are few.
type names struct {
	lead   dictionary
	others []dictionary
	// members has, for each in turn, the number of its value of each of the other tags.
	members []int32
	count   uint32
	// table is open-addressed, and at most half full. An entry is a member plus one.
	table []uint32
	key   []int32
	bytes int
}

// dictionary has the empty value at zero.
type dictionary struct {
	name    string
	values  []string
	numbers map[string]int32
	// In the current row group, of has each row's entry, and entries the number of each. It is nil if the group lacks the tag.
	of, entries []int32
}

func newDictionary(name string) dictionary {
	return dictionary{name: name, values: []string{""}, numbers: map[string]int32{"": 0}}
}

func newNames(tags []string, stripeTag string) *names {
	n := &names{lead: newDictionary(stripeTag), table: make([]uint32, 64)}
	for _, name := range tags {
		if name != stripeTag {
			n.others = append(n.others, newDictionary(name))
		}
	}
	n.key = make([]int32, len(n.others))
	return n
}

// begin turns to a row group.
func (n *names) begin(tags []points.Tag) {
	n.bytes += n.lead.begin(tags)
	for i := range n.others {
		n.bytes += n.others[i].begin(tags)
	}
}

// begin returns the bytes that the dictionary has grown by.
func (d *dictionary) begin(tags []points.Tag) (bytes int) {
	i := slices.IndexFunc(tags, func(t points.Tag) bool { return t.Name == d.name })
	if i < 0 {
		d.of = nil
		return 0
	}
	d.of, d.entries = tags[i].Of, d.entries[:0]
	for _, value := range tags[i].Values {
		number, known := d.numbers[value]
		if !known {
			const entryBytes = 64
			number, value = int32(len(d.values)), strings.Clone(value) // or it would keep its whole page
			d.numbers[value], d.values = number, append(d.values, value)
			bytes += entryBytes + len(value)
		}
		d.entries = append(d.entries, number)
	}
	return bytes
}

func (d *dictionary) at(row uint32) int32 {
	if d.of == nil {
		return 0
	}
	return d.entries[d.of[row]]
}

func (n *names) device(row uint32) int32 { return n.lead.at(row) }

// sameDevice returns how many of the first runs adjoin, and are of one device.
func (n *names) sameDevice(runs []reading.Run) int {
	of, first := n.lead.of, runs[0].From
	for i := 1; i < len(runs); i++ {
		if from := runs[i].From; from != runs[i-1].To || of != nil && of[from] != of[first] {
			return i
		}
	}
	return len(runs)
}

// A guess misses if it finds under fewFollowers. After mostMisses in one stretch, each of its series is looked up.
const fewFollowers, mostMisses = 8, 4

// appendSeries appends the member and the length of each run.
func (n *names) appendSeries(series []seriesRun, runs []reading.Run) []seriesRun {
	for misses := 0; len(runs) > 0; {
		first, count := n.find(runs[0].From), 1
		if misses < mostMisses {
			count += n.follow(first+1, runs[1:])
		}
		if count < fewFollowers {
			misses++
		}
		for i, run := range runs[:count] {
			series = append(series, seriesRun{first + uint32(i), run.To - run.From})
		}
		runs = runs[count:]
	}
	return series
}

// follow returns how many of the first runs are of the members from one on. Its steps grow, so that a miss costs little.
func (n *names) follow(member uint32, runs []reading.Run) (count int) {
	runs = runs[:min(len(runs), int(n.count-member))]
	for step := 2; count < len(runs); step *= 8 {
		some := runs[count:min(count+step, len(runs))]
		same := some
		for i := range n.others {
			same = same[:n.others[i].agree(n.members[(int(member)+count)*len(n.others):], i, len(n.others), same)]
		}
		if count += len(same); len(same) < len(some) {
			break
		}
	}
	return count
}

// agree returns how many of the first runs have the numbers that lie a stride apart, from the first on.
func (d *dictionary) agree(numbers []int32, first, stride int, runs []reading.Run) int {
	for i, run := range runs {
		if d.at(run.From) != numbers[first+i*stride] {
			return i
		}
	}
	return len(runs)
}

// factors are random, so that no sender can make members collide. No order depends on them.
var factors = func() (factors [MaxTags]uint64) {
	for i := range factors {
		factors[i] = rand.Uint64() | 1
	}
	return factors
}()

// find returns a row's member, which it adds if that is new.
func (n *names) find(row uint32) uint32 {
	for i := range n.others {
		n.key[i] = n.others[i].at(row)
	}
	entry := n.entryOf(n.key)
	if *entry != 0 {
		return *entry - 1
	}
	n.members = append(n.members, n.key...)
	n.count++
	*entry = n.count
	n.bytes += 8*len(n.key) + 32 // with its room in the table and in a batch's counts
	if 2*int(n.count) > len(n.table) {
		n.table = make([]uint32, 2*len(n.table))
		for member := range n.count {
			*n.entryOf(n.valuesOf(member)) = member + 1
		}
	}
	return n.count - 1
}

// entryOf returns a key's place in the table, or the empty one that it would take.
func (n *names) entryOf(key []int32) *uint32 {
	var sum uint64
	for i, number := range key {
		sum += uint64(number) * factors[i]
	}
	high, low := bits.Mul64(sum, factors[0])
	for i := high ^ low; ; i++ {
		if entry := &n.table[i&uint64(len(n.table)-1)]; *entry == 0 || slices.Equal(n.valuesOf(*entry-1), key) {
			return entry
		}
	}
}

func (n *names) valuesOf(member uint32) []int32 {
	return n.members[int(member)*len(n.others):][:len(n.others)]
}

// compare orders members by their tags' values, as a sort of the rows would.
func (n *names) compare(a, b uint32) int {
	others := n.valuesOf(b)
	for i, number := range n.valuesOf(a) {
		if number != others[i] {
			return strings.Compare(n.others[i].values[number], n.others[i].values[others[i]])
		}
	}
	return 0
}
