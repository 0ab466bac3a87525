package points

import (
	"bytes"
	"errors"
)

// A string may hold line feeds, so where a malformed entry ends is found by reading on, and trying what follows both ways.
// Each try reads one entry, and skips no comment. Two entries that begin on different lines cannot both run on past a
// third, since what is inside a string for one is outside for the other. So each byte is read only a few times.

var errCut = errors.New("a string has no closing quote")

// readEntry reads the next entry into the parser's line. After a fault, the scanner is where that showed.
func (p *Parser) readEntry(s *scanner) error {
	start := s.at
	err := p.line.read(s, p.Precision, p.Now)
	if err == nil && p.wasCut(s, start) {
		return errCut
	}
	return err
}

// wasCut reports whether an entry that was just read only seems sound: its string was cut off, and ran on to the
// quote that opens one which begins with a line break. The rest of that one is then no entry.
func (p *Parser) wasCut(s *scanner, start int) bool {
	text, ends := bytes.CutSuffix(bytes.TrimRight(s.text[start:s.at], "\r\n"), []byte(`"`))
	if !ends || !opensLaterString(text) {
		return false
	}
	next := s.from(s.at)
	return next.nextEntry() && !p.sound(next) && p.sound(s.from(start+bytes.LastIndexByte(text, '\n')+1))
}

// skipMalformed goes on behind a malformed entry. A quote on a later line may close that entry's string, or open another
// after the first was cut off. It is taken to open one only if its line is then sound, and the next quote could not open one in its place.
// If the text reads both ways, the lines between may be points or a string's contents, and each is counted as refused.
func (p *Parser) skipMalformed(s *scanner, start int) {
	p.reread += s.at - start
	ambiguous := false
	s.skipEntry(start, func(quote int) bool {
		if !p.sound(s.from(bytes.LastIndexByte(s.text[:quote], '\n') + 1)) {
			return false
		}
		between, _ := s.from(quote + 1).token(s.grammar().text) // It is a string of a sound line.
		bothWays := bytes.HasSuffix(between, []byte("="))
		ambiguous = ambiguous || bothWays
		return !bothWays
	})
	if ambiguous {
		p.batch.Refused += furtherLines(s.text[start:s.at])
	}
	s.followMalformed(s.text[start:s.at])
}

// furtherLines counts the lines of an entry that follow its first.
func furtherLines(entry []byte) int {
	return bytes.Count(bytes.TrimSuffix(entry, []byte("\n")), []byte("\n"))
}

// from returns a scanner with which to look ahead.
func (s *scanner) from(at int) *scanner {
	return &scanner{text: s.text, at: at, export: s.export, version1: s.version1}
}

// sound reports whether a well-formed entry begins on a scanner's line.
func (p *Parser) sound(s *scanner) bool {
	start := s.at
	s.spaces()
	err := p.ahead.read(s, p.Precision, p.Now)
	p.reread += s.at - start
	return err == nil
}
