// Package export reads an InfluxDB export of any size, in pieces that can each be sent as one request.
//
// An export names the bucket of its lines only in comments, and a string in it may hold line feeds. So
// a tool that cuts it by lines can put points into the wrong bucket, or make points of the inside of a string.
package export

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

const (
	// MaxPieceBytes is the largest size that can be asked for. A piece may pass its size by a line, or by malformed lines.
	MaxPieceBytes = 8 << 20
	// lookAhead is how much text is at hand whenever a piece is cut, which bounds a line.
	lookAhead = 4 * MaxPieceBytes
)

// Section is the database and the retention policy of some lines. It is zero if no comment has named them.
type Section = points.Section

// ErrUnknownSection says why the lines of a Section that is Unknown cannot be saved.
var ErrUnknownSection = points.ErrUnknownSection

// Piece is a run of whole entries of one section.
type Piece struct {
	Section Section
	// Text is valid until the next call of its Reader.
	Text []byte
	// Line is the number of the first of its lines, counted from one.
	Line    int
	Entries int
	// Malformed is the fault of its first entry, if none is well formed.
	Malformed error
	// Unit is that in which one of its times is plausible, if that time lies in early 1970. It is otherwise zero.
	Unit time.Duration

	// end is the position behind it in the reader's text, and next the cutter there.
	end  int
	next points.Cutter
}

// Reader reads an export, which may be compressed with gzip.
type Reader struct {
	// Head is what the export says of itself.
	Head Head

	from   io.Reader
	cutter points.Cutter
	// text is the part of the buffer that has not been passed, and begins in the line of this number.
	buffer, text []byte
	line         int
	ended        bool
}

// NewReader takes the unit of the export's timestamps.
func NewReader(from io.Reader, precision time.Duration) (*Reader, error) {
	peeking := bufio.NewReader(from)
	r := &Reader{from: peeking, cutter: points.Cutter{Precision: precision}, buffer: make([]byte, 2*lookAhead), line: 1}
	if head, _ := peeking.Peek(2); string(head) == "\x1f\x8b" { // A failure comes again with the first read.
		plain, err := gzip.NewReader(peeking)
		if err != nil {
			return nil, err
		}
		r.from = plain
	}
	err := r.fill()
	r.text = bytes.TrimPrefix(r.text, []byte("\uFEFF"))
	r.Head = headOf(r.text)
	return r, err
}

// Line returns the number of the first line that has not been passed.
func (r *Reader) Line() int { return r.line }

// Peek returns the next piece, of about so many bytes, or io.EOF. It can be called again with another size, until the piece is passed.
func (r *Reader) Peek(size int) (Piece, error) { return r.peek(size, size) }

func (r *Reader) peek(size, entries int) (Piece, error) {
	for {
		if err := r.fill(); err != nil {
			return Piece{}, err
		}
		if len(r.text) == 0 {
			return Piece{}, io.EOF
		}
		next := r.cutter
		cut, err := next.Cut(r.text, min(size, MaxPieceBytes), entries)
		switch {
		case err != nil:
			return Piece{}, err
		case cut.To == len(r.text) && !r.ended && cut.Entries > 1: // Its last entry is too long, and the others go first.
			entries = cut.Entries - 1
			continue
		case cut.To == len(r.text) && !r.ended:
			return Piece{}, fmt.Errorf("a line is over %d MiB long, so this is not line protocol", lookAhead/2>>20)
		}
		piece := Piece{Section: cut.Section, Text: r.text[cut.From:cut.To], Line: r.lineAt(cut.From), Entries: cut.Entries, Malformed: cut.Malformed, end: cut.To, next: next}
		if cut.Coarse != 0 {
			piece.Unit = points.GuessUnit(cut.Coarse)
		}
		if piece.Entries > 0 {
			return piece, nil
		}
		r.Pass(piece)
	}
}

// Pass goes past the piece that Peek has last returned.
func (r *Reader) Pass(piece Piece) {
	r.line, r.text, r.cutter = r.lineAt(piece.end), r.text[piece.end:], piece.next
}

// SkipTo passes the entries that begin before a line, and shows each piece of them to a function, which may end it with an error.
func (r *Reader) SkipTo(line int, visit func(Piece) error) error {
	for r.line < line {
		piece, err := r.peek(MaxPieceBytes, MaxPieceBytes)
		// Entries and lines are not one to one, so a piece that reaches too far is halved.
		for err == nil && piece.Entries > 1 && r.lineAt(piece.end-1) >= line { // The last line may lack its line feed.
			piece, err = r.peek(MaxPieceBytes, piece.Entries/2)
		}
		if err != nil || piece.Line >= line {
			return err
		}
		if err := visit(piece); err != nil {
			return err
		}
		r.Pass(piece)
	}
	return nil
}

func (r *Reader) lineAt(position int) int {
	return r.line + bytes.Count(r.text[:position], []byte("\n"))
}

// fill does not use io.ReadFull, which would report the end of the text as a gzip stream reports that it was cut.
func (r *Reader) fill() error {
	if r.ended || len(r.text) >= lookAhead {
		return nil
	}
	r.text = r.buffer[:copy(r.buffer, r.text)]
	for !r.ended && len(r.text) < len(r.buffer) {
		n, err := r.from.Read(r.buffer[len(r.text):])
		r.text = r.buffer[:len(r.text)+n]
		if r.ended = errors.Is(err, io.EOF); err != nil && !r.ended {
			return fmt.Errorf("the file cannot be read to its end: %w", err)
		}
	}
	return nil
}
