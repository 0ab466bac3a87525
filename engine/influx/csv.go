package influx

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/influxdata/influxdb/models"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// csvLines streams lines of cells.
//
// A stream that breaks off between two lines would look whole. So each piece is cut just behind a quote that opens
// the next line's first cell, and what a client has been sent is valid CSV only once it has all.
type csvLines struct {
	*body
	// quoted is set while such a quote is open.
	quoted bool
}

func (c *csvLines) beginLine() error {
	if c.quoted = c.isFull(); c.quoted {
		c.write(`"`)
	}
	return c.stream()
}

// endCell follows one that has no character to escape.
func (c *csvLines) endCell() {
	if c.quoted {
		c.write(`"`)
	}
	c.quoted = false
	c.write(",")
}

func (c *csvLines) endLine() { c.text[len(c.text)-1] = '\n' }

// writeText adds a cell. Quotes also tell an empty string from null.
func (c *csvLines) writeText(text string, quotes bool) error {
	if !c.quoted && (quotes || strings.ContainsAny(text, "\",\r\n") || strings.HasPrefix(text, " ")) {
		c.quoted = true
		c.write(`"`)
	}
	c.write(strings.ReplaceAll(validUTF8(text), `"`, `""`))
	if c.quoted && len(c.text) > 2*pieceBytes { // One row can repeat a long string in thousands of columns.
		if err := c.stream(); err != nil {
			return err
		}
	}
	c.endCell()
	return nil
}

func (c *csvLines) writeHeader(names []string) error {
	err := c.beginLine()
	for _, name := range names {
		err = cmp.Or(err, c.writeText(name, false))
	}
	if err == nil {
		c.endLine()
	}
	return err
}

func (c *csvLines) writeTime(at int64, epoch time.Duration, zone *time.Location) {
	if epoch > 0 {
		c.text = strconv.AppendInt(c.text, at/int64(epoch), 10)
	} else {
		c.text = appendTime(c.text, at, zone)
	}
	c.endCell()
}

func (*csvLines) beginStatement(int) {}

func (*csvLines) endStatement(failure error, _ []string) error { return failure }

func (*csvLines) finish() error { return nil }

// csvEncoder writes a table as text/csv.
type csvEncoder struct {
	csvLines
	*table
	epoch time.Duration
}

func newCSV(b *body, f format) *csvEncoder {
	return &csvEncoder{csvLines: csvLines{body: b}, epoch: f.epoch}
}

func (e *csvEncoder) describe(l layout) error {
	e.table = newTable(l)
	var header []string
	if l.timeColumn != "" {
		header = append(header, defused(l.timeColumn))
	}
	for _, name := range e.names {
		header = append(header, defused(name))
	}
	return e.writeHeader(header)
}

func (e *csvEncoder) addRow(at int64, values []points.Point) error {
	cells, err := e.cellsOf(values)
	if err != nil {
		return err
	}
	if err := e.beginLine(); err != nil {
		return err
	}
	if e.timeColumn != "" {
		e.writeTime(at, e.epoch, e.zone)
	}
	if err := cmp.Or(e.writeCells(e.head), e.writeCells(cells)); err != nil {
		return err
	}
	e.endLine()
	return nil
}

func (e *csvEncoder) writeCells(cells []points.Point) error {
	for i := range cells {
		if p := &cells[i]; p.Kind != points.Text {
			e.writeNumber(p)
		} else if err := e.writeText(defused(p.Text), true); err != nil {
			return err
		}
	}
	return nil
}

// writeNumber gives each float a point, since readers take a column for integers if its first rows look like those.
func (e *csvEncoder) writeNumber(p *points.Point) {
	start := len(e.text)
	if p.Kind != 0 {
		e.text = appendValue(e.text, p)
	}
	if v := math.Float64frombits(p.Bits); p.Kind == points.Float && v == math.Trunc(v) && !bytes.ContainsAny(e.text[start:], "eI") {
		e.write(".0")
	}
	e.endCell()
}

// defused puts an apostrophe before a text that a spreadsheet would run as a formula, and before one that looks as if it had got one.
func defused(text string) string {
	if text == "" || text[0] > '@' {
		return text
	}
	rest := strings.TrimLeft(text, "' ")
	if len(rest) < 2 || !strings.ContainsAny(rest[:1], "=+-@\t\r") {
		return text
	}
	if _, err := strconv.ParseFloat(rest, 64); err == nil && !strings.ContainsAny(rest, "nN") { // A signed number is no formula, but -inf is.
		return text
	}
	return "'" + text
}

// influxCSVEncoder writes application/csv as InfluxDB does, for the programs that were written to read that.
type influxCSVEncoder struct {
	csvLines
	layout
	epoch time.Duration
	// headed is set once the statement in hand has its header, and follows once any has.
	headed, follows bool
	// name and tagList are of the series in hand.
	name, tagList string
}

func newInfluxCSV(b *body, f format) *influxCSVEncoder {
	return &influxCSVEncoder{csvLines: csvLines{body: b}, epoch: cmp.Or(f.epoch, time.Nanosecond)}
}

func (e *influxCSVEncoder) describe(l layout) error {
	e.layout, e.headed = l, false
	return nil
}

func (e *influxCSVEncoder) beginSeries(head seriesHead) {
	tags := make(models.Tags, len(head.tags))
	for i, tag := range head.tags {
		tags[i] = models.NewTag([]byte(tag[0]), []byte(tag[1]))
	}
	e.name, e.tagList = head.name, strings.TrimPrefix(string(tags.HashKey()), ",")
}

func (e *influxCSVEncoder) addHeader() error {
	if e.follows {
		e.write("\n")
	}
	e.headed, e.follows = true, true
	header := []string{"name", "tags"}
	if e.timeColumn != "" {
		header = append(header, e.timeColumn)
	}
	return e.writeHeader(slices.Concat(header, e.columns))
}

func (e *influxCSVEncoder) addRow(at int64, values []points.Point) error {
	if !e.headed {
		if err := e.addHeader(); err != nil {
			return err
		}
	}
	if err := cmp.Or(e.beginLine(), e.writeText(e.name, false), e.writeText(e.tagList, false)); err != nil {
		return err
	}
	if e.timeColumn != "" {
		e.writeTime(at, e.epoch, e.zone)
	}
	for i := range values {
		switch p := &values[i]; p.Kind {
		case points.Text:
			if err := e.writeText(p.Text, false); err != nil {
				return err
			}
		case 0:
			e.endCell()
		default:
			e.text = appendValue(e.text, p)
			e.endCell()
		}
	}
	e.endLine()
	return nil
}
