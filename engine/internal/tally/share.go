package tally

import "hash/maphash"

// maxSplits ends the halving of a share when single slots are what fills the memory.
const maxSplits = 16

// Share is the slots whose hash ends in certain bits. The zero value is all. What is too large for its
// memory is counted in halves, each of which reads the files again.
type Share struct {
	Splits uint
	bits   uint64
	seed   maphash.Seed
}

// Divisible reports whether it may be halved.
func (s Share) Divisible() bool { return s.Splits < maxSplits }

// Halves returns two shares that make up this one.
func (s Share) Halves() (first, second Share) {
	if s.Splits == 0 {
		s.seed = maphash.MakeSeed()
	}
	return Share{s.Splits + 1, s.bits, s.seed}, Share{s.Splits + 1, s.bits | 1<<s.Splits, s.seed}
}

func (s Share) holds(series []byte, window int64) bool {
	return s.Splits == 0 || hashOf(s.seed, series, window)&(1<<s.Splits-1) == s.bits
}

func hashOf(seed maphash.Seed, series []byte, window int64) uint64 {
	const golden = 0x9E3779B97F4A7C15
	hash := (maphash.Bytes(seed, series) ^ uint64(window)) * golden
	return hash ^ hash>>32
}
