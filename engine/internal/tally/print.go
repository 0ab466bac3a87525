package tally

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// fingerprint stands for a slot, so that no row's tags have to be spelled out or compared. It is the
// sum of 128 random bits for each of the series' tags with its value, and for the window. Among a
// billion slots, two share one with a chance of 10^-20, whatever they are called.
type fingerprint struct{ low, high uint64 }

func (f fingerprint) plus(o fingerprint) fingerprint {
	return fingerprint{f.low + o.low, f.high + o.high}
}

// secret is the key from which those bits are drawn.
type secret struct{ cipher.Block }

func newSecret() secret {
	key := make([]byte, aes.BlockSize)
	rand.Read(key)
	block, _ := aes.NewCipher(key) // which minds only the key's length
	return secret{block}
}

// printer draws by CBC-MAC, which is a random function of messages that begin with their length.
type printer struct {
	secret
	state   [aes.BlockSize]byte
	message []byte
}

func (p *printer) ofTag(name, value string) fingerprint {
	if value == "" {
		return fingerprint{}
	}
	p.message = binary.AppendUvarint(binary.AppendUvarint(p.message[:0], uint64(len(value))), uint64(len(name)))
	p.message = append(append(p.message, name...), value...)
	return p.draw()
}

// ofWindow's message is unlike a tag's, which does not begin with zero.
func (p *printer) ofWindow(start int64) fingerprint {
	p.message = binary.LittleEndian.AppendUint64(append(p.message[:0], 0), uint64(start))
	return p.draw()
}

// ofEntry is for an entry of a tag's dictionary.
func (p *printer) ofEntry(tag *points.Tag, entry int32) (sum fingerprint) {
	if tag.Name != "" {
		return p.ofTag(tag.Name, tag.Values[entry])
	}
	for name, value := range points.Series(tag.Values[entry]).Tags() {
		sum = sum.plus(p.ofTag(name, value))
	}
	return sum
}

func (p *printer) draw() fingerprint {
	clear(p.state[:])
	for rest := p.message; len(rest) > 0; {
		rest = rest[subtle.XORBytes(p.state[:], p.state[:], rest):]
		p.Encrypt(p.state[:], p.state[:])
	}
	return fingerprint{binary.LittleEndian.Uint64(p.state[:]), binary.LittleEndian.Uint64(p.state[8:])}
}
