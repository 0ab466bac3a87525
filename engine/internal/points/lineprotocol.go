package points

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
)

// The limits of one request. A line that would pass one is refused, and the others are not.
const (
	MaxTables  = 1000
	MaxColumns = 1000 // the names of a table's tags and fields
	// MaxSlots bounds a table's lines times its columns, which is what encoding costs however few are filled.
	MaxSlots = 1 << 27
	// After maxMalformed lines the text is taken not to be line protocol, and the rest is not read.
	maxMalformed = 100_000
	// maxNamed refused lines are described, each in up to excerptRunes of its text and of its cause.
	maxNamed     = 1000
	excerptRunes = 300
)

// Parser reads InfluxDB line protocol.
type Parser struct {
	// Precision is the unit of timestamps, or Guessed.
	Precision time.Duration
	// Now is the time of the lines that name none.
	Now time.Time
	// Door is called when a table is first named. What it returns judges each line, by its time.
	Door func(table string) func(at int64) error

	batch  Batch
	tables map[string]*table
	line   line
}

// Batch is what became of a request's lines.
type Batch struct {
	// Tables holds the points of the lines that were taken.
	Tables         map[string]*Frame
	Taken, Refused int
	// Closed counts the refused lines that were sound, and that a table's door turned away.
	Closed int
	// Named describes the first of the refused lines.
	Named []RefusedLine
	// Unread is the line from which on nothing was read, or zero.
	Unread int
}

// Reset recycles the memory of the points.
func (b *Batch) Reset() {
	for _, frame := range b.Tables {
		frame.Reset()
	}
}

// RefusedLine is counted from one, with blank lines and comments.
type RefusedLine struct {
	Number      int
	Text, Cause string
}

// ErrClosed marks a door's refusal of a line that has no fault in itself.
var ErrClosed = errors.New("the table does not take it")

// table is the part of a request that is for one table.
type table struct {
	name  string
	door  func(at int64) error
	frame Frame
	tags  map[string]bool
}

// Parse takes the good lines of the text, each whole or not at all. It keeps no reference to the text.
func (p *Parser) Parse(text []byte) Batch {
	p.batch, p.tables = Batch{Tables: map[string]*Frame{}}, map[string]*table{}
	feed := &lineFeed{rest: bytes.TrimPrefix(text, []byte("\uFEFF"))}
	for malformed := 0; p.parseUntilMalformed(feed); {
		if malformed++; malformed == maxMalformed && len(feed.rest) > 0 {
			p.batch.Unread = feed.number + 1
			break
		}
	}
	return p.batch
}

// parseUntilMalformed reports whether it met a malformed line, after which a decoder is of no use.
func (p *Parser) parseUntilMalformed(feed *lineFeed) bool {
	for decoder := lineprotocol.NewDecoder(feed); decoder.Next(); {
		entry := feed.place
		if err := p.line.read(decoder, p.Precision, p.Now); err != nil {
			p.refuse(entry, explain(entry, err))
			feed.skip(entry)
			return true
		}
		if err := p.take(&p.line); err != nil {
			p.refuse(entry, err)
		}
	}
	return false
}

func explain(entry place, err error) error {
	if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok {
		err = syntax.Err
	}
	if bytes.Contains(entry.firstLine(), []byte("\r")) {
		return fmt.Errorf("lines must end in LF or CRLF, not in a carriage return alone: %w", err)
	}
	return err
}

func (p *Parser) refuse(entry place, cause error) {
	if p.batch.Refused++; errors.Is(cause, ErrClosed) {
		p.batch.Closed++
	}
	if len(p.batch.Named) < maxNamed {
		p.batch.Named = append(p.batch.Named, RefusedLine{entry.number, fmt.Sprintf("%.*s", excerptRunes, entry.firstLine()), fmt.Sprintf("%.*v", excerptRunes, cause)})
	}
}

var errTooManyTables = fmt.Errorf("a request may name at most %d tables", MaxTables)

func (p *Parser) take(l *line) error {
	t := p.tables[string(l.table)]
	if t == nil {
		if len(p.tables) == MaxTables {
			return errTooManyTables
		}
		name := string(l.table)
		t = &table{name: name, door: p.Door(name), tags: map[string]bool{}}
		p.tables[name] = t
	}
	if err := t.door(l.time); err != nil {
		return err
	}
	if err := t.add(l); err != nil {
		return err
	}
	if p.batch.Taken++; len(t.frame.Rows) == 1 {
		p.batch.Tables[t.name] = &t.frame
	}
	return nil
}

var (
	errTooWide   = fmt.Errorf("a request may name at most %d tags and fields of a table", MaxColumns)
	errTooSparse = fmt.Errorf("a request's lines for a table, times the tags and fields that they name, may be at most %d", MaxSlots)
)

// add changes nothing unless the line fits.
func (t *table) add(l *line) error {
	freshTags, freshFields := 0, 0
	for _, tag := range l.tags {
		if !t.tags[string(tag.name)] {
			freshTags++
		}
	}
	for i := range l.values {
		v := &l.values[i]
		if v.field = t.frame.Fields[string(v.name)]; v.field == nil {
			freshFields++
		}
	}
	switch columns := len(t.tags) + freshTags + len(t.frame.Fields) + freshFields; {
	case columns > MaxColumns:
		return errTooWide
	case columns*(len(t.frame.Rows)+1) > MaxSlots:
		return errTooSparse
	}
	if freshTags > 0 {
		for _, tag := range l.tags {
			t.tags[string(tag.name)] = true
		}
	}
	row := t.frame.AddRow(Row{Series: Series(l.series), Time: l.time})
	for i := range l.values {
		t.addValue(row, &l.values[i])
	}
	return nil
}

func (t *table) addValue(row uint32, v *value) {
	field := v.field
	if field == nil {
		field = t.frame.Field(string(v.name))
	}
	if last := len(field.Cells) - 1; last >= 0 && field.Cells[last].Row == row {
		field.Cells = field.Cells[:last] // named twice on this line
	}
	if v.kind == Text {
		field.AddText(row, v.text)
	} else {
		field.Add(row, v.kind, v.bits)
	}
}
