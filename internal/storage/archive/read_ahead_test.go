package archive

import "testing"

func TestLargeSegmentsAreNotReadFarAhead(t *testing.T) {
	const segments, size = 40, 2 << 20
	r := newRig(t, 0)
	for range segments {
		s := following(r.end(), 1)
		s.Entries[0].Data = make([]byte, size)
		r.add(s)
	}
	var asked uint64
	numbers := func(yield func(uint64) bool) {
		for asked < segments {
			asked++
			if !yield(asked) {
				return
			}
		}
	}
	for s, err := range r.ReadEach(t.Context(), numbers) {
		if err != nil {
			t.Fatal(err)
		}
		if ahead := asked - s.Cursor.Number; ahead*size > 32<<20 {
			t.Fatalf("%d segments are fetched ahead of number %d", ahead, s.Cursor.Number)
		}
	}
}
