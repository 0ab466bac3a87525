package influx

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// maxJSONBytes bounds an answer that its client must parse at once.
const maxJSONBytes = 128 << 20

var errLongJSON = model.Refuse(model.Invalid, "the answer is over %d MiB: narrow the time range, widen the step, add a LIMIT, or ask for chunks, CSV or Parquet", maxJSONBytes>>20)

// jsonEncoder writes InfluxDB's JSON.
type jsonEncoder struct {
	*body
	format
	layout

	// The statement in hand has this id, and its result begins at this offset in the body. The next row or series begins at rowStart.
	id, start, rowStart int
	// head is of the series in hand. If inSeries is set, the body ends in its list of values, after so many rows.
	head     seriesHead
	inSeries bool
	rows     int
}

func newJSON(b *body, f format) *jsonEncoder {
	if f.pretty {
		b.copies = 16
	}
	return &jsonEncoder{body: b, format: f}
}

// writeString leaves to package json only the strings that may need an escape, since few do.
func (e *jsonEncoder) writeString(text string) {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(text) // No string fails.
			e.text = append(e.text, quoted...)
			return
		}
	}
	e.text = append(append(append(e.text, '"'), text...), '"')
}

// endList replaces the comma behind the last item of a list.
func (e *jsonEncoder) endList(end string) { e.text = append(e.text[:len(e.text)-1], end...) }

func (e *jsonEncoder) writeHead() {
	if e.write(`{`); e.head.name != "" {
		e.write(`"name":`)
		e.writeString(e.head.name)
		e.write(`,`)
	}
	if len(e.head.tags) > 0 {
		e.write(`"tags":{`)
		for _, tag := range e.head.tags {
			e.writeString(tag[0])
			e.write(`:`)
			e.writeString(tag[1])
			e.write(`,`)
		}
		e.endList(`},`)
	}
	if e.write(`"columns":[`); e.timeColumn != "" {
		e.writeString(e.timeColumn)
		e.write(`,`)
	}
	for _, name := range e.columns {
		e.writeString(name)
		e.write(`,`)
	}
	e.endList(`],"values":[`)
}

func (e *jsonEncoder) beginStatement(id int) { e.id, e.start, e.inSeries = id, e.size(), false }

func (e *jsonEncoder) describe(l layout) error {
	e.layout = l
	return nil
}

func (e *jsonEncoder) writeWarnings(warnings []string) {
	e.write(`,"messages":[`)
	for _, text := range warnings {
		e.write(`{"level":"warning","text":`)
		e.writeString(text)
		e.write(`},`)
	}
	e.endList(`]`)
}

// endStatement takes back the rows of a statement that has failed. If some have been sent, the error follows them.
func (e *jsonEncoder) endStatement(failure error, warnings []string) error {
	switch {
	case failure != nil && e.start < e.sent:
		e.truncate(e.rowStart)
		e.write(`],"partial":true}],"error":`)
		e.writeString(failure.Error())
	case failure != nil:
		e.truncate(e.start)
		e.openResult()
		e.write(`,"error":`)
		e.writeString(failure.Error())
	case !e.inSeries:
		e.openResult()
	default:
		e.write(`]}]`)
	}
	if failure == nil && len(warnings) > 0 {
		e.writeWarnings(warnings)
	}
	if e.write(`}`); e.chunkRows > 0 {
		e.write("]}\n")
	}
	return nil
}

func (e *jsonEncoder) openResult() {
	if e.chunkRows > 0 || e.id == 0 {
		e.write(`{"results":[`)
	} else {
		e.write(`,`)
	}
	e.write(`{"statement_id":` + strconv.Itoa(e.id))
}

func (e *jsonEncoder) beginSeries(head seriesHead) {
	if e.inSeries {
		e.write(`]}`)
	}
	e.head = head
	e.openSeries()
}

// openSeries is called once the series before it is closed.
func (e *jsonEncoder) openSeries() {
	if e.inSeries && e.chunkRows == 0 {
		e.write(`,`)
	} else {
		if e.inSeries {
			e.write(`],"partial":true}]}` + "\n")
		}
		e.openResult()
		e.write(`,"series":[`)
	}
	e.writeHead()
	e.inSeries, e.rows = true, 0
}

func (e *jsonEncoder) addRow(at int64, values []points.Point) error {
	if e.chunkRows > 0 && e.rows == e.chunkRows {
		e.write(`],"partial":true}`)
		e.openSeries()
	}
	if e.rows++; e.rows > 1 {
		e.write(`,`)
	}
	if e.write(`[`); e.timeColumn != "" {
		e.writeTime(at)
		e.write(`,`)
	}
	for i := range values {
		if err := e.writeValue(&values[i]); err != nil {
			return err
		}
		e.write(`,`)
	}
	e.endList(`]`)
	e.rowStart = e.size()
	if !e.isFull() || e.pretty {
		return e.check()
	}
	if err := e.checkSize(); err != nil {
		return err
	}
	return e.stream()
}

func (e *jsonEncoder) check() error {
	if err := e.checkSize(); err != nil {
		return err
	}
	return e.hold()
}

func (e *jsonEncoder) checkSize() error {
	if e.size() > maxJSONBytes && (e.chunkRows == 0 || e.pretty) {
		return errLongJSON
	}
	return nil
}

func (e *jsonEncoder) writeValue(p *points.Point) error {
	switch {
	case p.Kind == 0:
		e.write("null")
	case p.Kind == points.Text:
		if e.writeString(p.Text); len(e.text) > 2*pieceBytes { // One row can repeat a long string in thousands of columns.
			return e.check()
		}
	case p.Kind == points.Float && math.IsInf(math.Float64frombits(p.Bits), 0):
		return model.Refuse(model.Invalid, "a value of the answer is infinite, which JSON cannot hold")
	default:
		e.text = appendValue(e.text, p)
	}
	return nil
}

func (e *jsonEncoder) writeTime(at int64) {
	if e.epoch > 0 {
		e.text = strconv.AppendInt(e.text, at/int64(e.epoch), 10)
	} else {
		e.text = append(appendTime(append(e.text, '"'), at, e.zone), '"')
	}
}

func appendTime(text []byte, at int64, zone *time.Location) []byte {
	return time.Unix(0, at).In(zone).AppendFormat(text, time.RFC3339Nano)
}

// appendValue spells a number or a boolean.
func appendValue(text []byte, p *points.Point) []byte {
	switch {
	case p.Kind == points.Integer:
		return strconv.AppendInt(text, int64(p.Bits), 10)
	case p.Kind == points.Unsigned:
		return strconv.AppendUint(text, p.Bits, 10)
	case p.Kind == points.Boolean:
		return strconv.AppendBool(text, p.Bits != 0)
	case digitsOf(*p) != "":
		return append(text, p.Text...)
	}
	return appendFloat(text, math.Float64frombits(p.Bits))
}

// appendFloat uses an exponent where package json does.
func appendFloat(text []byte, v float64) []byte {
	size := math.Abs(v)
	// Most readings have few decimals. If up to 15 digits give the float back, no other 15 do, so they are its shortest spelling.
	if scaled := math.Floor(size*1e4 + 0.5); size > 0 && size < 1e11 && scaled/1e4 == size {
		return appendTenThousandths(text, uint64(scaled), v < 0)
	}
	if size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(text, v, 'e', -1, 64)
	}
	return strconv.AppendFloat(text, v, 'f', -1, 64)
}

func appendTenThousandths(text []byte, n uint64, negative bool) []byte {
	if negative {
		text = append(text, '-')
	}
	text = strconv.AppendUint(text, n/1e4, 10)
	rest := uint32(n % 1e4)
	if rest == 0 {
		return text
	}
	text = append(text, '.', '0'+byte(rest/1000), '0'+byte(rest/100%10), '0'+byte(rest/10%10), '0'+byte(rest%10))
	for text[len(text)-1] == '0' {
		text = text[:len(text)-1]
	}
	return text
}

func (e *jsonEncoder) finish() error {
	if e.chunkRows == 0 {
		e.write("]}\n")
	}
	if !e.pretty {
		return nil
	}
	var indented bytes.Buffer
	for document := range bytes.Lines(slices.Concat(append(e.pieces, e.text)...)) {
		_ = json.Indent(&indented, document, "", "    ") // Each line is valid JSON.
	}
	e.truncate(0)
	e.text = indented.Bytes()
	return nil
}
