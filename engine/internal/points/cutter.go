package points

import (
	"bytes"
	"errors"
	"time"
)

// maxPieceEntries is below maxMalformed, so that a parser reads each piece to its end.
const maxPieceEntries = maxMalformed - 1

// Cutter finds where an export can be cut into requests: between its entries, which is not at each line feed.
// It is a position in the export, and a copy can go on from the same place.
type Cutter struct {
	// Precision is the unit of timestamps.
	Precision time.Duration

	export export
	// before is the time of the last sound entry, or zero if that had none.
	before int64
}

// Piece is a run of entries of one section, which has none of the comments that name sections.
type Piece struct {
	Section Section
	// From and To are positions in the text.
	From, To int
	Entries  int
	// Malformed is the fault of its first entry, if none is well formed.
	Malformed error
	// Coarse is the first time that is only plausible in a coarser unit than nanoseconds, or zero.
	Coarse int64
}

// As nanoseconds, the times from 1973 to 2286 in any coarser unit lie between these, in the first months of 1970.
const firstCoarse, lastCoarse = 1e8, 1e16

// errCutShort says that the last line of a text seems to be only the beginning of one.
var errCutShort = errors.New("the file seems to be cut short: the last line has no line feed, and its timestamp is missing or short")

// Cut returns the next piece, of about so many bytes and entries, and goes past it. A piece with no entry holds
// only comments. It reads as InfluxDB 1 does, whose escapes all exports have.
//
// Unless the text is whole, it must go on for well beyond the size, since an entry is judged by what follows it.
func (c *Cutter) Cut(text []byte, size, entries int) (piece Piece, err error) {
	p := Parser{Precision: c.Precision, Version1: true}
	s := &scanner{text: text, version1: true, export: c.export}
	s.skipComments(size)
	piece, c.export = Piece{Section: s.section, From: s.at, To: s.at}, s.export
	for piece.From < size && s.nextEntry() && s.section == piece.Section && !bytes.Contains(text[piece.To:s.at], []byte("CONTEXT-")) {
		start := s.at
		fault := p.readEntry(s)
		sound := fault == nil
		if !sound {
			p.skipMalformed(s, start)
		}
		if sound && s.at == len(text) && text[s.at-1] != '\n' && c.seemsCut(&p.line) {
			if piece.Entries == 0 {
				err = errCutShort
			}
			return piece, err
		}
		if sound {
			piece.Malformed = nil
			if c.note(&p.line); piece.Coarse == 0 && firstCoarse <= c.before && c.before < lastCoarse {
				piece.Coarse = c.before
			}
		} else if piece.Entries == 0 {
			piece.Malformed = explain(text, text[start:s.at], fault)
		}
		piece.To, piece.Entries, c.export = s.at, piece.Entries+1, s.export
		// A parser could misjudge a malformed entry without the one that follows.
		full := piece.To >= size && sound || piece.To >= 2*size
		if full || piece.Entries >= min(entries, maxPieceEntries) {
			break
		}
	}
	return piece, nil
}

func (c *Cutter) note(l *line) {
	if c.before = l.time; l.untimed {
		c.before = 0
	}
}

// seemsCut reports whether a line has lost digits of its timestamp, or more. It would be saved at a wrong time.
func (c *Cutter) seemsCut(l *line) bool {
	const aDigit = 5 // A time that has lost one is a tenth of what it was.
	return c.before > 0 && (l.untimed || l.time < c.before/aDigit)
}

// skipComments is nextEntry, but stops at the first line that begins past a position.
func (s *scanner) skipComments(until int) {
	whole := s.text
	if end := bytes.IndexByte(whole[min(until, len(whole)):], '\n'); end >= 0 {
		s.text = whole[:until+end+1]
	}
	s.nextEntry()
	s.text = whole
}
