package points

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxTables bounds those of one batch, which is saved as one change.
	MaxTables = 10_000
	// MaxColumns bounds the tags of a line. A file of so many tags and fields is never too wide.
	MaxColumns = 1000
	// After maxMalformed lines the text is taken not to be line protocol, and the rest is not read.
	maxMalformed = 100_000
	// maxNamed refused lines are described, each in up to excerptRunes of its text and of its cause.
	maxNamed     = 1000
	excerptRunes = 300
	// A parser asks whether it has been abandoned after about every askBytes.
	askBytes = 64 << 10
)

// Parser reads InfluxDB line protocol.
type Parser struct {
	// Precision is the unit of timestamps, or Guessed.
	Precision time.Duration
	// Version1 reads escapes as InfluxDB 1 does. The sections of an export are always read so.
	Version1 bool
	// Now is the time of the lines that name none.
	Now time.Time
	// Door is called when a table is first named. What it returns judges each line, by its time.
	Door func(table string) func(at int64) error
	// Required holds the tags that each line must carry. One that lacks any is refused before its table's door sees it.
	Required map[string]string
	// SectionDoor, if set, judges the lines of each section of an export.
	SectionDoor func(Section) error
	// Widened, if set, is told how many tags and columns a line has added to its table. An error ends the parse.
	Widened func(columns int) error
	// Abandoned, if set, is asked now and then whether anybody still waits. An error ends the parse.
	Abandoned func() error

	// general rules out templates, so that a test can compare the two paths.
	general bool

	batch  Batch
	tables map[string]*table
	last   *table
	// strays holds, by table, the refused lines that have reached no door.
	strays map[string]*turnedAway
	// line is the present entry, and ahead a later one that is being tried.
	line, ahead line
	// expected is the number of lines for the next new table, and columns counts the tags and columns of all.
	expected, columns int
	// counted is the byte of the text up to which its line feeds have been counted.
	counted int
	// reread counts the bytes of the text that were read in vain, by which a test bounds the work.
	reread int
	progress
}

// progress is what a part of a text leaves to the next.
type progress struct {
	export export
	// section is that of the last sound line, and outside is SectionDoor's answer to it.
	section *Section
	outside error

	lineFeeds, malformed int
}

// Batch is what became of a request's lines.
type Batch struct {
	// Tables holds the points of the lines that were taken.
	Tables         map[string]*Pile
	Taken, Refused int
	// Closed counts the refused lines that were sound, and that a table's door turned away.
	Closed int
	// Counts tells of the lines by table. That of a text in parts may name a table several times.
	Counts []TableCount
	// Flawed counts the lines that were taken, but not just as they were sent.
	Flawed int
	// Named describes the first of the refused and the flawed lines.
	Named []RefusedLine
	// Unread is the line from which on nothing was read, or zero.
	Unread int
	// Untimed is set if a sound line has no timestamp.
	Untimed bool
	// Section is that of the first sound line. Mixed is set if another has a different one.
	Section Section
	Mixed   bool
	// Err is that of Widened or Abandoned, ErrTooManyTables or ErrLongEntry. The batch is then incomplete.
	Err error
}

// Faulty reports whether the sender must be told of some line.
func (b *Batch) Faulty() bool { return b.Refused+b.Flawed > 0 }

// RefusedLine is counted from one, with blank lines and comments.
type RefusedLine struct {
	Number      int
	Text, Cause string
}

// ErrClosed marks a door's refusal of a line that has no fault in itself.
var ErrClosed = errors.New("the table does not take it")

// Parse takes the good lines of the text, without the fields that no table could hold. It keeps no reference to the text.
func (p *Parser) Parse(text []byte) Batch {
	p.Rewind()
	text = bytes.TrimPrefix(text, byteOrderMark)
	batch, _ := p.parse(text, Bounds{Bytes: len(text), Columns: math.MaxInt, Last: true}, MaxTables+1)
	if len(p.tables) > MaxTables {
		batch.Err = ErrTooManyTables
	}
	return batch
}

// parse reads entries until the part is full or has so many tables, and returns how far it has come.
func (p *Parser) parse(text []byte, part Bounds, tables int) (_ Batch, length int) {
	p.batch, p.tables, p.last, p.columns, p.counted = Batch{Tables: map[string]*Pile{}}, map[string]*table{}, nil, 0, 0
	p.reread, p.strays = 0, map[string]*turnedAway{}
	s := &scanner{text: text, version1: p.Version1, export: p.export}
	end := endOfLineAt(s.text, part.Bytes)
	for asked := 0; p.batch.Err == nil && s.nextEntry() && s.at < end && len(p.tables) < tables && p.columns < part.Columns; {
		if s.at-asked >= askBytes && p.Abandoned != nil {
			if asked, p.batch.Err = s.at, p.Abandoned(); p.batch.Err != nil {
				break
			}
		}
		start := s.at
		err := p.readEntry(s)
		if err == nil {
			p.takeSound(s, start, end)
			continue
		}
		ranOut := s.at == len(s.text) && !part.Last
		p.skipMalformed(s, start)
		if ranOut && s.at-start > len(s.text)-s.at {
			p.batch.Err = ErrLongEntry
		}
		err = explain(s.text, s.text[start:s.at], err)
		p.noteStray(err)
		p.refuse(s.text, start, err)
		if p.malformed++; p.malformed == maxMalformed && (s.at < len(s.text) || !part.Last) {
			p.batch.Unread = p.numberAt(s.text, s.at)
			break
		}
	}
	p.line, p.ahead, p.export = line{}, line{}, s.export
	p.batch.Counts = p.counts()
	return p.batch, s.at
}

// takeSound takes the entry that was just read, and the like ones that follow it up to a line's end.
func (p *Parser) takeSound(s *scanner, start, end int) {
	if p.last == nil { // The first table is taken to have all lines, of about this one's length.
		p.expected = end / (s.at - start) * 9 / 8
	}
	p.batch.Untimed = p.batch.Untimed || p.line.untimed
	if p.section == nil || *p.section != s.section {
		p.enter(s.section)
	}
	if err := p.take(&p.line); err != nil {
		p.refuse(s.text, start, err)
	} else if s.flaw != nil {
		p.batch.Flawed++
		p.name(s.text, start, s.flaw)
	} else if !p.general && p.batch.Err == nil {
		whole := s.text
		s.text = whole[:max(end, s.at)]
		p.batch.Taken += p.last.takeAlike(s, &p.line, p.Precision)
		s.text = whole
	}
}

func (p *Parser) enter(section Section) {
	if p.section == nil {
		p.batch.Section = section
	}
	p.section, p.batch.Mixed = &section, p.section != nil
	switch p.outside = nil; {
	case section.Unknown:
		p.outside = ErrUnknownSection
	case p.SectionDoor != nil:
		p.outside = p.SectionDoor(section)
	}
}

func (p *Parser) numberAt(text []byte, at int) int {
	p.lineFeeds, p.counted = p.lineFeeds+bytes.Count(text[p.counted:at], []byte("\n")), at
	return p.lineFeeds + 1
}

// explain adds to the fault of an entry what else its sender should know.
func explain(text, entry []byte, err error) error {
	switch head := string(text[:min(len(text), 2)]); {
	case head == "\x1f\x8b":
		return errors.New("the body is gzip: send it with the header Content-Encoding: gzip")
	case head == "\xff\xfe" || head == "\xfe\xff" || strings.Count(head, "\x00") == 1:
		return errors.New("the body seems to be UTF-16: send it as UTF-8")
	case bytes.HasPrefix(entry, []byte(missingFile)):
		return errors.New("the export is incomplete, since a file went missing while it was made: stop InfluxDB, and export again")
	}
	if more := furtherLines(entry); more > 0 {
		err = fmt.Errorf("with the next %d lines, which are inside its string: %w", more, err)
	}
	if bytes.Contains(firstLine(entry), []byte("\r")) {
		return fmt.Errorf("lines must end in LF or CRLF, not in a carriage return alone: %w", err)
	}
	return err
}

func (p *Parser) refuse(text []byte, start int, cause error) {
	if p.batch.Refused++; errors.Is(cause, ErrClosed) {
		p.batch.Closed++
	}
	p.name(text, start, cause)
}

func (p *Parser) name(text []byte, start int, cause error) {
	if len(p.batch.Named) < maxNamed {
		line := firstLine(text[bytes.LastIndexByte(text[:start], '\n')+1:])
		p.batch.Named = append(p.batch.Named, RefusedLine{p.numberAt(text, start), fmt.Sprintf("%.*s", excerptRunes, line), fmt.Sprintf("%.*v", excerptRunes, cause)})
	}
}

// ErrTooManyTables says that a text must be read in parts.
var ErrTooManyTables = fmt.Errorf("the text names over %d tables", MaxTables)

// vet judges what no door need be asked about. Doors and maps get only names of a bounded length.
func (p *Parser) vet(l *line) error {
	switch {
	case p.outside != nil:
		return p.outside
	case len(l.table) > model.MaxTableBytes:
		return model.ValidateTable(string(l.table))
	}
	return l.checkCarries(p.Required)
}

func (p *Parser) take(l *line) error {
	if err := p.vet(l); err != nil {
		p.noteStray(err)
		return err
	}
	t := p.last
	if t == nil || t.name != string(l.table) {
		t = p.tables[string(l.table)]
	}
	if t == nil {
		name := string(l.table)
		t = &table{name: name, door: p.Door(name), required: p.Required, tags: map[string]bool{}, fields: map[string]*field{}}
		p.tables[name], t.Expected, p.expected = t, p.expected, 0
	}
	p.last = t
	if err := t.door(l.time); err != nil {
		t.closed.add(err)
		t.Expected = 0 // It went by this line's length, and the first that is taken may be far wider.
		return err
	}
	before := t.width()
	t.add(l)
	added := t.width() - before
	if p.columns += added; added > 0 && p.Widened != nil {
		p.batch.Err = p.Widened(added)
	}
	if p.batch.Taken++; len(t.Times) == 1 {
		p.batch.Tables[t.name] = &t.Pile
	}
	return nil
}
