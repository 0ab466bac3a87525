package parquetfile

import "slices"

// Sieve is a Bloom filter of the tags in some directories. A value's bits lie in one word, so that a read of a few series
// can pass over a file or a row group for one miss of the processor's cache. It lets about one in 200 through in vain.
type Sieve []uint64

const valuesPerWord = 4

// Sieve returns nil until each row group has its directory.
func (r *Reader) Sieve() Sieve {
	if slices.ContainsFunc(r.groups, func(g rowGroup) bool { return g.keptDirectory() == nil }) {
		return nil
	}
	directories := make([]*directory, len(r.groups))
	for i := range r.groups {
		directories[i] = r.groups[i].keptDirectory()
	}
	return sieveOf(directories...)
}

func sieveOf(directories ...*directory) Sieve {
	values := 0
	for _, d := range directories {
		values += len(d.byValue)
	}
	s := make(Sieve, 1+values/valuesPerWord)
	for _, d := range directories {
		for _, element := range d.byValue {
			word, bits := s.place(element)
			*word |= bits
		}
	}
	return s
}

// place looks only at the high half of a hash.
func (s Sieve) place(hash uint64) (word *uint64, bits uint64) {
	const golden = 0x9e3779b97f4a7c15
	mixed := hash >> 32 * golden
	return &s[hash>>32*uint64(len(s))>>32], 1<<(mixed>>58) | 1<<(mixed>>52&63) | 1<<(mixed>>46&63) | 1<<(mixed>>40&63)
}

// MayHold reports whether the file may have a sought series. The nil Sieve rules nothing out.
func (s Sieve) MayHold(sought Sought) bool {
	return s == nil || sought.isMetBy(func(hash uint64) bool {
		word, bits := s.place(hash)
		return *word&bits == bits
	})
}

// Size returns its memory in bytes.
func (s Sieve) Size() int64 { return bytesOf(s) }
