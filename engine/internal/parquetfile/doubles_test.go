package parquetfile

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/snappy"
	"pgregory.net/rapid"
)

// readings returns a page of each of the kinds of number that sensors send.
func readings() map[string][]byte {
	random, level := rand.New(rand.NewPCG(1, 2)), 230.0
	walk := func() float64 {
		level += random.NormFloat64() / 4
		return level
	}
	pages := map[string][]byte{}
	for _, kind := range []struct {
		name string
		next func() float64
	}{
		{"hundredths", func() float64 { return float64(random.IntN(409_600)) / 100 }},
		{"thousandths", func() float64 { return float64(random.IntN(100_000)) / 1000 }},
		{"64ths", func() float64 { return float64(random.IntN(262_144)) / 64 }},
		{"whole", func() float64 { return float64(random.IntN(3000)) }},
		{"drifting tenths", func() float64 { return math.Round(walk()*10) / 10 }},
		{"drifting singles", func() float64 { return float64(float32(walk())) }},
		{"drifting doubles", walk},
		{"steps", func() float64 { return math.Round(walk() / 3) }},
	} {
		values := make([]uint64, pageRows)
		for i := range values {
			values[i] = math.Float64bits(kind.next())
		}
		pages[kind.name] = cast[byte](values)
	}
	return pages
}

func TestDoublesCompressAboutAsWellAsByTheLibrary(t *testing.T) {
	for name, page := range readings() {
		got, library := len(new(doubles).compress(nil, page)), len(s2.EncodeSnappyBetter(nil, page))
		if got > library+len(page)/12 {
			t.Errorf("%s take %d bytes, against %d", name, got, library)
		}
	}
}

func TestAnyDoublesComeBackFromAStrictDecoder(t *testing.T) {
	check := func(page []byte, fail func(...any)) {
		if back, err := snappy.DecodeStrict(nil, new(doubles).compress(nil, page)); err != nil || !bytes.Equal(back, page) {
			fail(err, len(page), len(back))
		}
	}
	for _, page := range readings() {
		check(page, t.Fatal)
	}
	rapid.Check(t, func(t *rapid.T) {
		var page []byte
		for range rapid.IntRange(0, 40).Draw(t, "stretches") {
			stretch := rapid.SliceOfN(rapid.ByteRange(0, rapid.SampledFrom([]byte{1, 255}).Draw(t, "largest")), 1, 90).Draw(t, "bytes")
			page = append(page, bytes.Repeat(stretch, rapid.SampledFrom([]int{1, 2, 9, 300}).Draw(t, "times"))...)
		}
		check(slices.Clip(page[:min(len(page)/8, pageRows)*8]), t.Fatal)
	})
}

func BenchmarkCompress(b *testing.B) {
	pages := readings()
	for _, name := range slices.Sorted(maps.Keys(pages)) {
		for i, compress := range []func(out, page []byte) []byte{new(doubles).compress, s2.EncodeSnappy, s2.EncodeSnappyBetter} {
			b.Run(name+"/"+[]string{"own", "fast", "better"}[i], func(b *testing.B) {
				var out []byte
				for b.Loop() {
					out = compress(out[:cap(out)], pages[name])
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/pageRows, "ns/value")
				b.ReportMetric(float64(len(out))/pageRows, "B/value")
			})
		}
	}
}
