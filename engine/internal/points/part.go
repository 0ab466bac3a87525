package points

import (
	"bytes"
	"cmp"
	"errors"
)

var byteOrderMark = []byte("\uFEFF")

// Bounds says how much of a long text is read into one batch.
type Bounds struct {
	// It has the entries that begin within so many Bytes, and ends early once its tables have so many Columns in all.
	Bytes, Columns int
	// Last is set if nothing follows the text that is at hand.
	Last bool
}

// ErrLongEntry says that an entry runs on past the text that is at hand.
var ErrLongEntry = errors.New("a line is too long")

// Rewind makes the next part the first.
func (p *Parser) Rewind() { p.progress = progress{} }

// ParsePart is Parse for the next part of a long text, and returns the part's length too. Unless the text is the last,
// it must go on for well beyond the part, since an entry is judged by what follows it.
func (p *Parser) ParsePart(text []byte, part Bounds) (_ Batch, length int) {
	mark := 0
	if p.lineFeeds == 0 && bytes.HasPrefix(text, byteOrderMark) {
		mark = len(byteOrderMark)
	}
	if text = text[mark:]; !part.Last {
		text = text[:bytes.LastIndexByte(text, '\n')+1]
	}
	if len(text) == 0 && !part.Last {
		return Batch{Err: ErrLongEntry}, 0
	}
	batch, length := p.parse(text, part, MaxTables)
	p.numberAt(text, length)
	return batch, mark + length
}

// endOfLineAt returns where the next line begins after a position.
func endOfLineAt(text []byte, at int) int {
	if end := bytes.IndexByte(text[min(at, len(text)):], '\n'); end >= 0 {
		return at + end + 1
	}
	return len(text)
}

// Count adds what became of the lines of the next part, and keeps none of its points.
func (b *Batch) Count(part Batch) {
	b.Taken += part.Taken
	b.Refused += part.Refused
	b.Closed += part.Closed
	b.Flawed += part.Flawed
	b.Counts = append(b.Counts, part.Counts[:min(len(part.Counts), maxCounts-len(b.Counts))]...)
	b.Named = append(b.Named, part.Named[:min(len(part.Named), maxNamed-len(b.Named))]...)
	b.Unread = part.Unread
	b.Untimed = b.Untimed || part.Untimed
	b.Section = cmp.Or(b.Section, part.Section)
	b.Mixed = b.Mixed || part.Mixed
}
