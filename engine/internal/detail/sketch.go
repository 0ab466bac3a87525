package detail

import (
	"sync"

	"github.com/DataDog/sketches-go/ddsketch"
	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/DataDog/sketches-go/ddsketch/store"
)

// accuracy is a part of the format. It is under half of the 1% that is promised, since rounding an estimate to an integer can double its error.
const accuracy = 0.0049

var sketches = sync.Pool{New: func() any {
	bins, _ := mapping.NewLogarithmicMapping(accuracy) // It refuses only an accuracy outside of 0 to 1.
	return ddsketch.NewDDSketchFromStoreProvider(bins, store.BufferedPaginatedStoreConstructor)
}}

// sketchParts is a DDSketch that is kept encoded, which takes a fraction of the memory. Encodings are merged by joining them.
type sketchParts struct {
	numbers []float64
	encoded []byte
	// The first compacted bytes of the encoding have each bin once, and count so many numbers. One that no bin takes is left out.
	compacted int
	count     uint64
}

func (s *sketchParts) addNumber(number float64) {
	s.numbers = append(s.numbers, number)
	s.bound()
}

func (s *sketchParts) addEncoded(encoded []byte) {
	s.encoded = append(s.encoded, encoded...)
	s.bound()
}

func (s *sketchParts) merge(other *sketchParts) {
	s.numbers = append(s.numbers, other.numbers...)
	s.addEncoded(other.encoded)
}

// bound makes its memory follow the number of bins, and not of points.
func (s *sketchParts) bound() {
	const slack = 2 << 10
	if 8*len(s.numbers)+len(s.encoded) > 3*s.compacted+slack {
		s.compact()
	}
}

func (s *sketchParts) bytes() int { return 8*cap(s.numbers) + cap(s.encoded) }

func (s *sketchParts) compact() {
	if len(s.numbers) == 0 && len(s.encoded) == s.compacted {
		return
	}
	s.open(func(sketch *ddsketch.DDSketch) {
		s.numbers, s.encoded, s.count = nil, nil, uint64(sketch.GetCount())
		sketch.Encode(&s.encoded, true)
		s.compacted = len(s.encoded)
	})
}

// open shows the sketch, which is valid during the call. What the library refuses is missing from its count.
func (s *sketchParts) open(use func(*ddsketch.DDSketch)) {
	sketch := sketches.Get().(*ddsketch.DDSketch)
	defer sketches.Put(sketch)
	sketch.Clear()
	_ = sketch.DecodeAndMergeWith(s.encoded)
	for _, number := range s.numbers {
		_ = sketch.Add(number)
	}
	use(sketch)
}

// AtRank estimates one of a sketch's numbers. The least has the rank zero.
func (r *Record) AtRank(rank uint64) (number float64) {
	r.sketch.open(func(sketch *ddsketch.DDSketch) {
		negatives, position := sketch.GetNegativeValueStore(), float64(rank)
		below := negatives.TotalCount()
		switch above := position - below - sketch.GetZeroCount(); {
		case position < below:
			number = -sketch.Value(negatives.KeyAtRank(below - 1 - position))
		case above >= 0:
			number = sketch.Value(sketch.GetPositiveValueStore().KeyAtRank(above))
		}
	})
	return number
}
