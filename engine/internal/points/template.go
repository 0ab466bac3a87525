package points

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A table gets its first template once it has templateRows.
	templateRows = 16
	// A template has at most templateTags, which bounds the memory of their caches.
	templateTags = 16
	// templateLineBytes is far below maxKeyBytes, so that a template need not count a line's key.
	templateLineBytes = 16 << 10
)

// template is the parser's fast path. It holds the names of a line that was taken, as they were spelled, since the
// lines of a table mostly repeat them. A line that fits is compared with it, and only its values are scanned.
// Any other line, and any that has a fault, is left untouched for the general parser, which alone refuses lines.
type template struct {
	tags   []templateTag
	fields []templateField
	// The table had so many rows and such a width when the template was made. It is void once the width has changed.
	rows, width int
}

type templateTag struct {
	before literal
	// position is the tag's in the table.
	position int
	// only, unless it is empty, is the one value that fits. No other ever enters the cache.
	only  string
	cache valueCache
	// These are of the present line. The number is zero if the cache lacks the value.
	key    uint64
	number int32
	value  Run
}

type templateField struct {
	before literal
	kind   Kind
	column int
	// bits is of the present line.
	bits uint64
}

// takeAlike follows a line that the table has taken. It takes the next ones for as long as they fit its template, and
// returns how many. A template that takes none is replaced whenever the table has doubled, so that costs little.
func (t *table) takeAlike(s *scanner, last *line, precision time.Duration) (taken int) {
	rows := len(t.Times)
	if t.follow(s, precision); len(t.Times) == rows && rows >= max(templateRows, 2*t.template.rows) && len(s.unescaped) == 0 {
		t.template = t.templateOf(last)
		t.follow(s, precision)
	}
	return len(t.Times) - rows
}

// templateOf returns a void template for a line that cannot have one. All of the line must point into the text.
func (t *table) templateOf(l *line) template {
	m := template{rows: len(t.Times)}
	if l.untimed || len(l.tags) > templateTags || !t.hasJust(l.tags) {
		return m
	}
	for i := range l.tags {
		m.tags = append(m.tags, templateTag{position: i, only: t.required[t.Tags[i].Name], cache: newValueCache()})
	}
	// The line's tags were sorted. Of two slices of the text, the earlier has the larger capacity.
	slices.SortFunc(m.tags, func(a, b templateTag) int {
		return cmp.Compare(cap(l.tags[b.position].name), cap(l.tags[a.position].name))
	})
	before := t.name
	for i := range m.tags {
		m.tags[i].before, before = newLiteral(before+","+t.Tags[m.tags[i].position].Name+"="), ""
	}
	before += " "
	named := map[*field]bool{}
	for _, v := range l.values {
		f := t.fields[string(v.name)]
		if v.kind == Text || named[f] {
			return m
		}
		m.fields = append(m.fields, templateField{before: newLiteral(before + f.name + "="), kind: f.kind, column: f.column})
		named[f], before = true, ","
	}
	m.width = t.width()
	return m
}

func (t *table) follow(s *scanner, precision time.Duration) {
	m := &t.template
	if m.width != t.width() || t.Whole() {
		return
	}
	for {
		at, fits := m.readTags(s.text, s.at)
		if fits {
			at, fits = m.readFields(s.text, at)
		}
		if !fits || at-s.at > templateLineBytes {
			return
		}
		time, end, fits := plainTime(s.text, at, precision)
		if !fits || t.door(time) != nil {
			return
		}
		t.push(s.text, time)
		s.at = end
	}
}

func (m *template) readTags(text []byte, at int) (end int, fits bool) {
	for tags := m.tags; ; tags = tags[1:] {
		if tags, at = readKnownTags(tags, text, at); len(tags) == 0 {
			return at, true
		}
		tag := &tags[0]
		if rest := text[at:]; !tag.before.headMatches(rest) || !tag.before.tailMatches(rest) {
			return 0, false
		}
		at += len(tag.before.text)
		length, key := keyOf(text[at:])
		value := text[at : at+length]
		if tag.number = tag.cache.confirm(tag.cache.find(key).number, value); tag.number == 0 && !tag.fits(value) {
			return 0, false
		}
		tag.key, tag.value = key, Run{uint32(at), uint32(at + length)}
		at += length
	}
}

func (t *templateTag) fits(value []byte) bool {
	return isPlainValue(value) && (t.only == "" || t.only == string(value))
}

// readKnownTags reads on while the names are short and the cache has the values' exact keys. It makes no call, so
// that all of it stays in registers.
func readKnownTags(tags []templateTag, text []byte, at int) (rest []templateTag, end int) {
	for i := range tags {
		tag := &tags[i]
		name := len(tag.before.text)
		if name > headBytes || at+headBytes+8 > len(text) {
			return tags[i:], at
		}
		window := (*[headBytes + 8]byte)(text[at : at+headBytes+8 : at+headBytes+8])
		word := binary.LittleEndian.Uint64(window[name:])
		length := valueBytes(word)
		number := tag.cache.find(lastKey(word, length, length)).number
		if number == 0 || length == exactKeyBytes || !tag.before.headMatches(window[:]) {
			return tags[i:], at
		}
		tag.number, at = number, at+name+length
	}
	return nil, at
}

func (m *template) readFields(text []byte, at int) (end int, fits bool) {
	for i := range m.fields {
		f := &m.fields[i]
		if rest := text[at:]; !f.before.headMatches(rest) || !f.before.tailMatches(rest) {
			return 0, false
		}
		at += len(f.before.text)
		bits, length := tinyDecimal(text[at:])
		if length == 0 || f.kind != Float {
			if bits, length = valueOfKind(text[at:], f.kind); length == 0 {
				return 0, false
			}
		}
		f.bits, at = bits, at+length
	}
	return at, true
}

// valueOfKind returns no length unless the text begins with a sound value of that kind, which is not Text.
func valueOfKind(text []byte, kind Kind) (bits uint64, length int) {
	s, v := scanner{text: text}, value{}
	if !s.shortNumber(&v) && v.read(&s) != nil || v.kind != kind {
		return 0, 0
	}
	return v.bits, s.at
}

// plainTime reads one space, a timestamp with no sign, and the end of the line.
func plainTime(text []byte, at int, precision time.Duration) (time int64, end int, fits bool) {
	if stamp, fits := fullStamp(text[at:]); fits && precision == 1 {
		return int64(stamp), at + 1 + safeDigits + 1, stamp <= uint64(maxTime)
	}
	end, stamp := manyDigits(text, at+1)
	if end+1 >= len(text) || text[at] != ' ' || end == at+1 || end-at-1 > safeDigits || int64(stamp) < 0 {
		return 0, 0, false
	}
	if text[end] == '\r' {
		end++
	}
	time, fits = inNanoseconds(int64(stamp), precision)
	return time, end + 1, fits && text[end] == '\n'
}

// fullStamp reads a space, the 19 digits that nanoseconds have had since 2001, and a line feed, with no loop.
func fullStamp(text []byte) (stamp uint64, fits bool) {
	if len(text) <= 1+safeDigits || text[0] != ' ' || text[1+safeDigits] != '\n' {
		return 0, false
	}
	high := (binary.LittleEndian.Uint64(text[1:9]) ^ '0'*ones) << 40 // the first three
	middle, low := binary.LittleEndian.Uint64(text[4:12])^'0'*ones, binary.LittleEndian.Uint64(text[12:20])^'0'*ones
	return eightDigits(high)*1e16 + eightDigits(middle)*1e8 + eightDigits(low), nonDigits(high)|nonDigits(middle)|nonDigits(low) == 0
}

// push adds the line that the template has just read.
func (t *table) push(text []byte, time int64) {
	tags, fields, row := t.template.tags, t.template.fields, len(t.Times)
	for i := range tags {
		tag := &tags[i]
		to := &t.Tags[tag.position]
		if tag.number == 0 {
			tag.number = t.number(tag.position, string(text[tag.value.From:tag.value.To]))
			tag.cache.add(tag.key, tag.number, to.Values)
		}
		appendDoubling(&to.Of, tag.number)
	}
	for i := range fields {
		f := &fields[i]
		if c := &t.Columns[f.column]; len(c.Bits) == row && len(c.Rows) == 0 {
			appendDoubling(&c.Bits, f.bits)
		} else {
			c.push(uint32(row), f.bits)
		}
	}
	t.tagCells += len(tags)
	appendDoubling(&t.Times, time)
}

func appendDoubling[T any](s *[]T, element T) {
	if len(*s) == cap(*s) {
		*s = grow(*s, 1)
	}
	*s = append(*s, element)
}

// literal is text whose head is compared as two words. Its two tests are apart so that each is inlined.
type literal struct {
	text         string
	words, masks [2]uint64
}

const headBytes = 16

func newLiteral(text string) literal {
	l := literal{text: text}
	for i := range min(len(text), headBytes) {
		l.words[i/8] |= uint64(text[i]) << (i % 8 * 8)
		l.masks[i/8] |= 0xff << (i % 8 * 8)
	}
	return l
}

func (l *literal) headMatches(text []byte) bool {
	return len(text) >= headBytes &&
		(binary.LittleEndian.Uint64(text)&l.masks[0]^l.words[0])|(binary.LittleEndian.Uint64(text[8:])&l.masks[1]^l.words[1]) == 0
}

func (l *literal) tailMatches(text []byte) bool {
	return len(l.text) <= headBytes || len(text) >= len(l.text) && string(text[:len(l.text)]) == l.text
}
