package tally

// maxSplits ends the halving of a share when single slots are what fills the memory.
const maxSplits = 16

// Share is the slots whose fingerprint ends in certain bits. The zero value is all. What is too large for
// its memory is counted in halves, each of which reads the files again.
type Share struct {
	Splits uint
	bits   uint64
	secret secret
}

// Divisible reports whether it may be halved.
func (s Share) Divisible() bool { return s.Splits < maxSplits }

// Halves returns two shares that make up this one.
func (s Share) Halves() (first, second Share) {
	if s.Splits == 0 {
		s.secret = newSecret()
	}
	return Share{s.Splits + 1, s.bits, s.secret}, Share{s.Splits + 1, s.bits | 1<<s.Splits, s.secret}
}

func (s Share) holds(f fingerprint) bool { return f.high&(1<<s.Splits-1) == s.bits }
