package influx

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// ranking holds samples, and finds them by their place in the order of value and then of time.
// As long as they are bare numbers of one kind it holds only their keys, and finds a place without sorting them all.
type ranking struct {
	kind points.Kind
	keys []rankKey
	// samples takes the place of keys once there is any other.
	samples []sample
	sorted  bool
}

// rankKey is a number whose bits are changed so that they compare as it does.
type rankKey struct {
	value uint64
	time  int64
}

const signBit = 1 << 63

func (k rankKey) precedes(other rankKey) bool {
	return k.value < other.value || k.value == other.value && k.time < other.time
}

func (r *ranking) keyOf(p *points.Point) rankKey {
	switch {
	case r.kind == points.Float && p.Bits >= signBit:
		return rankKey{^p.Bits, p.Time}
	case r.kind == points.Float, r.kind == points.Integer:
		return rankKey{p.Bits ^ signBit, p.Time}
	}
	return rankKey{p.Bits, p.Time}
}

func (r *ranking) sampleOf(k rankKey) sample {
	p := points.Point{Time: k.time, Kind: r.kind, Bits: k.value}
	switch {
	case r.kind == points.Float && k.value < signBit:
		p.Bits = ^k.value
	case r.kind == points.Float, r.kind == points.Integer:
		p.Bits ^= signBit
	}
	return sample{Point: p}
}

func (r *ranking) Len() int { return len(r.keys) + len(r.samples) }

// add returns the memory of all.
func (r *ranking) add(s sample) (bytes int) {
	if r.kind == 0 {
		r.kind = s.Kind
	}
	secondZero := s.Kind == points.Float && s.Bits == math.Float64bits(math.Copysign(0, -1)) // It equals the other, and its key would not.
	if r.samples == nil && s.Kind == r.kind && s.Kind != points.Text && len(s.aux) == 0 && !secondZero {
		r.keys = append(points.Doubled(r.keys, 1), r.keyOf(&s.Point))
		return 16 * cap(r.keys)
	}
	for _, k := range r.keys {
		r.samples = append(r.samples, r.sampleOf(k))
	}
	r.keys, r.samples = nil, append(r.samples, s.kept())
	return len(r.samples) * (heldPointBytes + len(s.aux)*2*valueBytes)
}

func (r *ranking) sort() {
	slices.SortFunc(r.keys, func(a, b rankKey) int { return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(a.time, b.time)) })
	rising := orders["min"]
	slices.SortFunc(r.samples, func(a, b sample) int { return rising(&a.Point, &b.Point) })
	r.sorted = true
}

// at returns the sample that so many others come before.
func (r *ranking) at(place int) sample {
	if r.samples == nil {
		if !r.sorted {
			moveToPlace(r.keys, place)
		}
		return r.sampleOf(r.keys[place])
	}
	if !r.sorted {
		r.sort()
	}
	return r.samples[place]
}

// moveToPlace puts at one place the key that sorting would, by Hoare's selection. Its pivots are random, so no input makes it slow.
func moveToPlace(keys []rankKey, place int) {
	for low, high := 0, len(keys)-1; low < high; {
		pivot, i, j := keys[low+rand.IntN(high-low+1)], low, high
		for i <= j {
			for keys[i].precedes(pivot) {
				i++
			}
			for pivot.precedes(keys[j]) {
				j--
			}
			if i <= j {
				keys[i], keys[j] = keys[j], keys[i]
				i, j = i+1, j-1
			}
		}
		if j < place {
			low = i
		}
		if place < i {
			high = j
		}
	}
}
