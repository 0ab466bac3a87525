package points

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
)

// The limits of one request. Those of a key, a string and a time are InfluxDB's.
const (
	MaxTables    = 1000
	MaxColumns   = 1000
	maxKeyBytes  = 65535 // a field's name with its series
	maxTextBytes = 64 << 10
	minTime      = math.MinInt64 + 2
	maxTime      = math.MaxInt64 - 1
)

// Parser reads InfluxDB line protocol.
type Parser struct {
	Precision lineprotocol.Precision
	// Now is the time of the lines that name none.
	Now time.Time
	// Admit vets a table when it is first named, and returns the earliest time that it accepts.
	Admit func(table string) (earliest int64, err error)

	tables map[string]*Frame
	floors map[*Frame]int64
	tags   []tag
	series []byte
}

type tag struct{ name, value []byte }

// ErrExpired marks a line that is older than its table accepts.
var ErrExpired = errors.New("is past the table's retention")

// LineError names the first line that was refused.
type LineError struct {
	Line  int
	Cause error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %.300v", e.Line, e.Cause) }
func (e *LineError) Unwrap() error { return e.Cause }

// Parse returns the points of the text by table, or a *LineError. It keeps no reference to the text.
func (p *Parser) Parse(text []byte) (map[string]*Frame, error) {
	p.tables, p.floors = map[string]*Frame{}, map[*Frame]int64{}
	lines := &lineCounter{rest: bytes.TrimPrefix(text, []byte("\uFEFF"))}
	for decoder := lineprotocol.NewDecoder(lines); decoder.Next(); {
		line := lines.begun
		if err := p.parseLine(decoder); err != nil {
			if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok {
				err = syntax.Err
			}
			if bytes.Contains(text, []byte("\r")) && !bytes.Contains(text, []byte("\n")) {
				err = fmt.Errorf("lines must end in LF or CRLF, not in a carriage return alone: %w", err)
			}
			return nil, &LineError{line, err}
		}
	}
	return p.tables, nil
}

func (p *Parser) parseLine(decoder *lineprotocol.Decoder) error {
	table, err := decoder.Measurement()
	if err != nil {
		return err
	}
	frame, err := p.frame(table)
	if err != nil {
		return err
	}
	if err := p.parseTags(decoder); err != nil {
		return err
	}
	if err := p.parseFields(decoder, frame); err != nil {
		return err
	}
	at, err := decoder.Time(p.Precision, p.Now)
	switch {
	case err != nil:
		return fmt.Errorf("%w (the precision is %v)", err, p.Precision)
	case at.UnixNano() < minTime || at.UnixNano() > maxTime:
		return fmt.Errorf("the timestamp is outside %d to %d ns", minTime, maxTime)
	case at.UnixNano() < p.floors[frame]:
		return fmt.Errorf("the time %s %w (the precision is %v)", at.UTC().Format(time.RFC3339Nano), ErrExpired, p.Precision)
	}
	frame.AddRow(Row{Series: Series(p.series), Time: at.UnixNano()})
	return nil
}

func (p *Parser) frame(table []byte) (*Frame, error) {
	if frame := p.tables[string(table)]; frame != nil {
		return frame, nil
	}
	if len(p.tables) == MaxTables {
		return nil, fmt.Errorf("a request may name at most %d tables", MaxTables)
	}
	floor, err := p.Admit(string(table))
	frame := new(Frame)
	p.tables[string(table)], p.floors[frame] = frame, floor
	return frame, err
}

// parseTags leaves the line's series in p.series.
func (p *Parser) parseTags(decoder *lineprotocol.Decoder) error {
	count := 0
	for ; ; count++ {
		name, value, err := decoder.NextTag()
		if err != nil {
			return err
		}
		if name == nil {
			break
		}
		if count == MaxColumns {
			return fmt.Errorf("a line may have at most %d tags", MaxColumns)
		}
		if count == len(p.tags) {
			p.tags = append(p.tags, tag{})
		}
		// The decoder reuses its buffer.
		p.tags[count] = tag{append(p.tags[count].name[:0], name...), append(p.tags[count].value[:0], value...)}
	}
	tags := p.tags[:count]
	slices.SortFunc(tags, func(a, b tag) int { return bytes.Compare(a.name, b.name) })
	p.series = p.series[:0]
	for i, tag := range tags {
		if string(tag.name) == "time" {
			return errors.New(`a tag may not be named "time"`)
		}
		if i > 0 && bytes.Equal(tag.name, tags[i-1].name) {
			return fmt.Errorf("the tag %q appears twice", tag.name)
		}
		p.series = AppendTag(p.series, tag.name, tag.value)
	}
	return nil
}

// parseFields adds cells for the row that the frame will get next.
func (p *Parser) parseFields(decoder *lineprotocol.Decoder, frame *Frame) error {
	for row := uint32(len(frame.Rows)); ; {
		name, value, err := decoder.NextField()
		if err != nil || name == nil {
			return err
		}
		if len(p.series)+len(name) > maxKeyBytes {
			return fmt.Errorf("the tags and a field's name may take at most %d bytes", maxKeyBytes)
		}
		field := frame.Fields[string(name)]
		if field == nil {
			if string(name) == "time" {
				return errors.New(`a field may not be named "time"`)
			}
			if len(frame.Fields) == MaxColumns {
				return fmt.Errorf("a request may name at most %d fields of a table", MaxColumns)
			}
			field = frame.Field(string(name))
		} else if last := len(field.Cells) - 1; field.Cells[last].Row == row {
			field.Cells = field.Cells[:last] // named twice on this line
		}
		if err := field.addValue(row, value); err != nil {
			return fmt.Errorf("field %q: %w", name, err)
		}
	}
}

func (f *Field) addValue(row uint32, value lineprotocol.Value) error {
	switch value.Kind() {
	case lineprotocol.Float:
		f.Add(row, Float, math.Float64bits(value.FloatV()))
	case lineprotocol.Int:
		f.Add(row, Integer, uint64(value.IntV()))
	case lineprotocol.Uint:
		f.Add(row, Unsigned, value.UintV())
	case lineprotocol.Bool:
		var bit uint64
		if value.BoolV() {
			bit = 1
		}
		f.Add(row, Boolean, bit)
	default:
		if len(value.BytesV()) > maxTextBytes {
			return fmt.Errorf("a string may take at most %d bytes", maxTextBytes)
		}
		f.AddText(row, value.StringV())
	}
	return nil
}

// lineCounter feeds the decoder no further than the end of a line. The decoder reads only when it
// must, so once it has found an entry, begun is that entry's line. The decoder itself tells the
// line of syntax errors only.
type lineCounter struct {
	rest    []byte
	begun   int
	midLine bool
}

func (c *lineCounter) Read(buffer []byte) (int, error) {
	if len(c.rest) == 0 {
		return 0, io.EOF
	}
	if !c.midLine {
		c.begun++
	}
	piece := c.rest[:min(len(c.rest), len(buffer))]
	end := bytes.IndexByte(piece, '\n')
	if c.midLine = end < 0; !c.midLine {
		piece = piece[:end+1]
	}
	c.rest = c.rest[len(piece):]
	return copy(buffer, piece), nil
}
