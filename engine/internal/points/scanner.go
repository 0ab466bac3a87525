package points

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"unicode/utf8"
)

// scanner reads the tokens of line protocol in place. InfluxData's decoder, whose grammar this is, takes
// four times as long; a test holds the two to the same results.
type scanner struct {
	text []byte
	at   int
	// unescaped holds the tokens of the present line that had an escape.
	unescaped []byte
	// flaw says how the present line differs from what was sent, if it does.
	flaw error
	export
	// version1 is as in a Parser.
	version1 bool
}

// alphabet says what each byte means within one kind of token.
type alphabet struct {
	class [256]uint8
	// escapes holds what a byte stands for after a backslash. Before any other, a backslash is itself.
	escapes [256]byte
	// spells is set if a byte that the token cannot hold is spelled out. Otherwise it makes the line malformed.
	spells bool
}

const (
	plain = iota
	ending
	// special is a backslash, or a byte that may not be UTF-8.
	special
	// control is a control character that is to be spelled out.
	control
)

func newAlphabet(ends, escaped, meant string, controls bool) *alphabet {
	a := new(alphabet)
	for c := range a.class {
		if c == '\\' || c >= utf8.RuneSelf {
			a.class[c] = special
		} else if !controls && isControl(rune(c)) {
			a.class[c] = ending
		}
	}
	for _, c := range []byte(ends) {
		a.class[c] = ending
	}
	for i, c := range []byte(escaped) {
		a.escapes[c] = meant[i]
	}
	return a
}

func isControl(c rune) bool { return c < ' ' || c == 0x7f }

// grammar has the alphabet of each kind of token.
type grammar struct{ table, tag, field, text *alphabet }

var (
	nameAlphabet = newAlphabet(",= ", ",= ", ",= ", false).spelling()
	newerGrammar = grammar{
		table: newAlphabet(", ", ", ", ", ", false), tag: nameAlphabet, field: nameAlphabet,
		text: newAlphabet(`"`, `\"nrt`, "\\\"\n\r\t", true).spelling(),
	}
	// version1Grammar is that of InfluxDB 1, whose clients and exports rely on it.
	version1Grammar = grammar{
		table: newAlphabet(", ", `,= "`, `,= "`, false), tag: nameAlphabet.allowing('\t'), field: newAlphabet(",= ", `,= "`, `,= "`, false).spelling(),
		text: newAlphabet(`"`, `\"`, `\"`, true).spelling(),
	}
)

func (a alphabet) allowing(c byte) *alphabet {
	a.class[c] = plain
	return &a
}

// spelling lets a token have what devices pad or encode their text with. A tab in place of a space, or a carriage
// return in place of a line feed, still leaves its line malformed, since the next equals sign or value is then out of place.
func (a alphabet) spelling() *alphabet {
	for c, class := range a.class {
		if class == ending && isControl(rune(c)) && c != '\n' {
			a.class[c] = control
		}
	}
	a.spells = true
	return &a
}

func (s *scanner) grammar() *grammar {
	if s.version1 || s.section.Database != "" {
		return &version1Grammar
	}
	return &newerGrammar
}

// token returns bytes that are valid until the next line.
func (s *scanner) token(a *alphabet) ([]byte, error) {
	rest := s.text[s.at:]
	for i, c := range rest {
		if class := a.class[c]; class == ending {
			s.at += i
			return rest[:i], nil
		} else if class != plain {
			break
		}
	}
	return s.specialToken(a)
}

func (s *scanner) specialToken(a *alphabet) ([]byte, error) {
	start, controls := len(s.unescaped), false
	for ; s.at < len(s.text) && a.class[s.text[s.at]] != ending; s.at++ {
		c := s.text[s.at]
		controls = controls || a.class[c] == control
		if c == '\\' && s.at+1 < len(s.text) && a.escapes[s.text[s.at+1]] != 0 {
			s.at++
			c = a.escapes[s.text[s.at]]
		}
		s.unescaped = append(s.unescaped, c)
	}
	token := s.unescaped[start:]
	switch {
	case !controls && utf8.Valid(token):
		return token, nil
	case !a.spells:
		return nil, fmt.Errorf("invalid utf-8 sequence in token %q", token)
	case len(token) > maxTextBytes: // It is past every limit, and would only grow.
		return token, nil
	}
	token = a.spellOut(token)
	if s.flaw == nil {
		s.flaw = fmt.Errorf(`saved with \x and two digits for each byte that is a control character or is not UTF-8, as in %.60s`, token)
	}
	return token, nil
}

// spellOut writes each byte that a token cannot hold as \xNN. That guesses no encoding, and keeps apart the
// series that differ in such bytes. To drop the bytes, or their tag, would let one series overwrite another.
func (a *alphabet) spellOut(token []byte) (spelled []byte) {
	for len(token) > 0 {
		c, size := utf8.DecodeRune(token)
		if a.class[token[0]] == control || c == utf8.RuneError && size == 1 {
			spelled = hex.AppendEncode(append(spelled, `\x`...), token[:1])
		} else {
			spelled = append(spelled, token[:size]...)
		}
		token = token[size:]
	}
	return spelled
}

// take steps over a byte if that is next.
func (s *scanner) take(c byte) bool {
	if s.at < len(s.text) && s.text[s.at] == c {
		s.at++
		return true
	}
	return false
}

// spaces reports whether there were any.
func (s *scanner) spaces() bool {
	start := s.at
	for s.take(' ') {
	}
	return s.at > start
}

// endLine steps over the end of a line if that is next.
func (s *scanner) endLine() bool {
	if s.take('\n') || s.at == len(s.text) {
		return true
	}
	if s.text[s.at] != '\r' || s.at+1 < len(s.text) && s.text[s.at+1] != '\n' {
		return false
	}
	s.at = min(s.at+2, len(s.text))
	return true
}

// word reads up to a comma or white space.
func (s *scanner) word() []byte {
	start := s.at
	for !s.atEndOfWord() {
		s.at++
	}
	return s.text[start:s.at]
}

func (s *scanner) atEndOfWord() bool { return s.at == len(s.text) || endsWord(s.text[s.at]) }

func endsWord(c byte) bool { return c == ',' || c == ' ' || c == '\n' || c == '\r' }

// found names what is next, for an error.
func (s *scanner) found() string {
	if s.at == len(s.text) {
		return "end of input"
	}
	return fmt.Sprintf("%q", s.text[s.at])
}

func (s *scanner) restOfLine() []byte { return firstLine(s.text[s.at:]) }

// firstLine returns the line without its ending.
func firstLine(text []byte) []byte {
	line, _, _ := bytes.Cut(text, []byte("\n"))
	return bytes.TrimSuffix(line, []byte("\r"))
}

// nextEntry steps over blank lines, comments and an export's statements, and reports whether anything follows.
func (s *scanner) nextEntry() bool {
	for s.spaces(); s.at < len(s.text); s.spaces() {
		if s.text[s.at] == '#' && !bytes.ContainsFunc(s.restOfLine(), isControl) {
			s.follow(s.restOfLine())
			s.at += len(s.restOfLine())
		} else if s.ddl && createsBucket(s.restOfLine()) {
			s.at += len(s.restOfLine())
		}
		if !s.endLine() {
			return true
		}
	}
	return false
}

var errComment = errors.New("invalid character found in comment line")

// skipEntry goes on behind a malformed entry: to the first line feed that is not inside a well-formed
// string. So one open quote swallows no good line, and the inside of a string is not taken for lines.
func (s *scanner) skipEntry(start int, opens func(quote int) bool) {
	for s.at = start; s.at < len(s.text) && !s.take('\n'); s.at++ {
		if s.text[s.at] == '"' && s.at > start && s.text[s.at-1] == '=' {
			s.at += s.stringLength(s.at+1, opens)
		}
	}
}

// stringLength reaches to the closing quote. It is zero if the next quote is not where a value can end, or if it
// opens a string of a later line.
func (s *scanner) stringLength(from int, opens func(quote int) bool) int {
	text := s.text[from:]
	for i := 0; i < len(text); i++ {
		switch {
		case text[i] == '\\':
			i++
		case text[i] != '"':
		case opensLaterString(text[:i]) && opens(from+i):
			return 0
		case i+1 == len(text) || endsWord(text[i+1]):
			return i + 1
		default:
			return 0
		}
	}
	return 0
}

// opensLaterString reports whether a quote that follows the text of a string may as well open another, on a later line.
func opensLaterString(text []byte) bool {
	return bytes.HasSuffix(text, []byte("=")) && bytes.Contains(text, []byte("\n"))
}
