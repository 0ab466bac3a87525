package points

import (
	"bytes"
	"io"
)

// lineFeed feeds the decoder no further than the end of a line. The decoder reads only when it must,
// so once it has found an entry, the feed stands in that entry's first line.
type lineFeed struct {
	place   // of the line that was begun last
	rest    []byte
	midLine bool
}

// place is the start of a line.
type place struct {
	number int
	// text runs to the end of the request.
	text []byte
}

func (f *lineFeed) Read(buffer []byte) (int, error) {
	if len(f.rest) == 0 {
		return 0, io.EOF
	}
	if !f.midLine {
		f.place = place{f.number + 1, f.rest}
	}
	piece := f.rest[:min(len(f.rest), len(buffer))]
	end := bytes.IndexByte(piece, '\n')
	if f.midLine = end < 0; !f.midLine {
		piece = piece[:end+1]
	}
	f.rest = f.rest[len(piece):]
	return copy(buffer, piece), nil
}

// skip goes on behind a malformed entry. The decoder's own way would let one open quote swallow the
// good lines after it, and would take the inside of a string for lines.
func (f *lineFeed) skip(entry place) {
	length := entryLength(entry.text)
	lastLine := entry.number + bytes.Count(entry.text[:length-1], []byte("\n"))
	*f = lineFeed{place: place{number: lastLine}, rest: entry.text[length:]}
}

// entryLength reaches to the first line feed that is not inside a well-formed string.
func entryLength(text []byte) int {
	for i := 0; i < len(text); i++ {
		switch {
		case text[i] == '\n':
			return i + 1
		case text[i] == '"' && i > 0 && text[i-1] == '=':
			i += stringLength(text[i+1:])
		}
	}
	return len(text)
}

// stringLength reaches to the closing quote, or is zero if the next quote is not where a value can end.
func stringLength(text []byte) int {
	for i := 0; i < len(text); i++ {
		switch {
		case text[i] == '\\':
			i++
		case text[i] != '"':
		case i+1 == len(text) || bytes.IndexByte([]byte(", \r\n"), text[i+1]) >= 0:
			return i + 1
		default:
			return 0
		}
	}
	return 0
}

// firstLine returns the line without its ending.
func (p place) firstLine() []byte {
	line, _, _ := bytes.Cut(p.text, []byte("\n"))
	return bytes.TrimSuffix(line, []byte("\r"))
}
