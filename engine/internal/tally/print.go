package tally

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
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

// printer draws by CBC-MAC, which is a random function so long as no message begins with another. A message
// is a name and then a value, each with its length before it, and padded to whole blocks.
type printer struct {
	secret
	// named is the state after the name, which the next message mostly shares.
	name  string
	named fingerprint

	block [aes.BlockSize]byte
}

func (p *printer) reset(s secret) {
	p.secret = s
	p.name, p.named = "", p.absorb(fingerprint{}, "")
}

func (p *printer) draw(name, value string) fingerprint {
	if name != p.name {
		p.name, p.named = name, p.absorb(fingerprint{}, name)
	}
	return p.absorb(p.named, value)
}

func (p *printer) absorb(state fingerprint, text string) fingerprint {
	low, high := p.block[:8], p.block[8:]
	clear(p.block[:])
	for at := binary.PutUvarint(p.block[:], uint64(len(text))); ; at = 0 {
		text = text[copy(p.block[at:], text):]
		binary.LittleEndian.PutUint64(low, binary.LittleEndian.Uint64(low)^state.low)
		binary.LittleEndian.PutUint64(high, binary.LittleEndian.Uint64(high)^state.high)
		p.Encrypt(p.block[:], p.block[:])
		if state = (fingerprint{binary.LittleEndian.Uint64(low), binary.LittleEndian.Uint64(high)}); text == "" {
			return state
		}
		clear(p.block[:])
	}
}

// ofWindow uses the name that no tag has.
func (p *printer) ofWindow(start int64) fingerprint {
	var value [8]byte
	binary.LittleEndian.PutUint64(value[:], uint64(start))
	return p.draw("", string(value[:]))
}

// ofEntry is for an entry of a tag's dictionary.
func (p *printer) ofEntry(tag *points.Tag, entry int32) (sum fingerprint) {
	if value := tag.Values[entry]; tag.Name != "" && value != "" {
		return p.draw(tag.Name, value)
	}
	for name, value := range points.Series(tag.Values[entry]).Tags() {
		sum = sum.plus(p.draw(name, value))
	}
	return sum
}
