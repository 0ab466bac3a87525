package influx

import (
	"bytes"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	maxResponseBytes = 128 << 20
	// A client must take each piece of an answer in time, since the answer holds memory until it has.
	pieceBytes   = 256 << 10
	pieceTimeout = 10 * time.Second
)

// format says how a client wants its answer.
type format struct {
	// epoch is the unit of times, or zero for RFC 3339.
	epoch time.Duration
	// chunkRows is zero for one JSON document. Otherwise each line is a document with up to that many rows of one series.
	chunkRows int
	pretty    bool
}

// seriesHead is all of a series but its rows.
type seriesHead struct {
	name string
	// tags are names and values, in order of name.
	tags    [][2]string
	columns []string
}

// response encodes InfluxDB's JSON a row at a time, so that only the text is held.
type response struct {
	format
	held    model.Reservation
	charged int
	body    []byte
	// warned has the warnings of all results so far.
	warned []string

	// The statement in hand has this id, and its result begins at this offset in the body.
	id, start int
	warnings  []string
	// head is of the series in hand. If inSeries is set, the body ends in its list of values, after so many rows.
	head     seriesHead
	inSeries bool
	rows     int
}

func newResponse(f format, held model.Reservation) *response { return &response{format: f, held: held} }

// restart takes back all results.
func (r *response) restart() { r.body, r.warned = r.body[:0], nil }

func (r *response) write(text string) { r.body = append(r.body, text...) }

// writeString leaves to package json only the strings that may need an escape, since few do.
func (r *response) writeString(text string) {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(text) // No string fails.
			r.body = append(r.body, quoted...)
			return
		}
	}
	r.body = append(append(append(r.body, '"'), text...), '"')
}

// endList replaces the comma behind the last item of a list.
func (r *response) endList(end string) { r.body = append(r.body[:len(r.body)-1], end...) }

func (r *response) writeHead(head *seriesHead) {
	if r.write(`{`); head.name != "" {
		r.write(`"name":`)
		r.writeString(head.name)
		r.write(`,`)
	}
	if len(head.tags) > 0 {
		r.write(`"tags":{`)
		for _, tag := range head.tags {
			r.writeString(tag[0])
			r.write(`:`)
			r.writeString(tag[1])
			r.write(`,`)
		}
		r.endList(`},`)
	}
	r.write(`"columns":[`)
	for _, name := range head.columns {
		r.writeString(name)
		r.write(`,`)
	}
	r.endList(`],"values":[`)
}

func (r *response) beginStatement(id int) {
	r.id, r.start, r.inSeries, r.warnings = id, len(r.body), false, nil
}

// warn adds a message to the result of the statement in hand.
func (r *response) warn(text string) {
	if !slices.Contains(r.warnings, text) {
		r.warnings = append(r.warnings, text)
	}
}

func (r *response) writeWarnings() {
	r.write(`,"messages":[`)
	for _, text := range r.warnings {
		r.write(`{"level":"warning","text":`)
		r.writeString(text)
		r.write(`},`)
	}
	r.endList(`]`)
}

// endStatement takes back the rows of a statement that has failed.
func (r *response) endStatement(failure error) {
	switch {
	case failure != nil:
		r.body = r.body[:r.start]
		r.openResult()
		r.write(`,"error":`)
		r.writeString(failure.Error())
	case !r.inSeries:
		r.openResult()
	default:
		r.write(`]}]`)
	}
	if failure == nil && len(r.warnings) > 0 {
		r.writeWarnings()
		r.warned = append(r.warned, r.warnings...)
	}
	if r.write(`}`); r.chunkRows > 0 {
		r.write("]}\n")
	}
}

func (r *response) openResult() {
	if r.chunkRows > 0 || r.id == 0 {
		r.write(`{"results":[`)
	} else {
		r.write(`,`)
	}
	r.write(`{"statement_id":` + strconv.Itoa(r.id))
}

// beginSeries must be followed by at least one row.
func (r *response) beginSeries(head seriesHead) {
	if r.inSeries {
		r.write(`]}`)
	}
	r.head = head
	r.openSeries()
}

// openSeries is called once the series before it is closed.
func (r *response) openSeries() {
	if r.inSeries && r.chunkRows == 0 {
		r.write(`,`)
	} else {
		if r.inSeries {
			r.write(`],"partial":true}]}` + "\n")
		}
		r.openResult()
		r.write(`,"series":[`)
	}
	r.writeHead(&r.head)
	r.inSeries, r.rows = true, 0
}

func (r *response) addRow(values ...any) error {
	r.beginRow()
	for i, value := range values {
		if i > 0 {
			r.write(`,`)
		}
		if err := r.writeValue(value); err != nil {
			return err
		}
	}
	return r.endRow()
}

func (r *response) beginRow() {
	if r.chunkRows > 0 && r.rows == r.chunkRows {
		r.write(`],"partial":true}`)
		r.openSeries()
	}
	if r.rows++; r.rows > 1 {
		r.write(`,`)
	}
	r.write(`[`)
}

func (r *response) endRow() error {
	// By itself, append would grow a body by quarters, and so copy a usual answer four times over.
	const rowBytes, usualBytes = 256, 4 << 20
	if r.write(`]`); cap(r.body)-len(r.body) < rowBytes && len(r.body) < usualBytes {
		r.body = slices.Grow(r.body, len(r.body)+rowBytes)
	}
	return r.charge()
}

// charge counts the body twice, for the copy that growing it makes.
func (r *response) charge() error {
	const copies, prettyCopies = 2, 16
	need := copies * cap(r.body)
	if r.pretty {
		need = prettyCopies * cap(r.body)
	}
	switch {
	case len(r.body) > maxResponseBytes:
		return model.Refuse(model.Invalid, "the answer is over %d MiB: narrow the time range, widen the step, or add a LIMIT", maxResponseBytes>>20)
	case need > r.charged && !r.held.Grow(int64(need-r.charged)):
		return errNoMemory
	}
	r.charged = need
	return nil
}

func (r *response) writeValue(value any) error {
	switch v := value.(type) {
	case float64:
		return r.writeFloat(v)
	case int64:
		r.body = strconv.AppendInt(r.body, v, 10)
	case uint64:
		r.body = strconv.AppendUint(r.body, v, 10)
	case json.Number:
		r.write(string(v))
	case bool:
		r.body = strconv.AppendBool(r.body, v)
	case string:
		r.writeString(v)
		return r.charge() // One row can repeat a long string in thousands of columns.
	case time.Time:
		r.writeTime(v)
	default:
		r.write("null")
	}
	return nil
}

func (r *response) writeTime(at time.Time) {
	if r.epoch > 0 {
		r.body = strconv.AppendInt(r.body, at.UnixNano()/int64(r.epoch), 10)
	} else {
		r.body = append(at.AppendFormat(append(r.body, '"'), time.RFC3339Nano), '"')
	}
}

func (r *response) writeFloat(v float64) error {
	if math.IsInf(v, 0) {
		return model.Refuse(model.Invalid, "a value of the answer is infinite, which JSON cannot hold")
	}
	r.body = appendFloat(r.body, v)
	return nil
}

// appendFloat uses an exponent where package json does.
func appendFloat(text []byte, v float64) []byte {
	if size := math.Abs(v); size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(text, v, 'e', -1, 64)
	}
	return strconv.AppendFloat(text, v, 'f', -1, 64)
}

func (r *response) send(w http.ResponseWriter) {
	if r.chunkRows == 0 {
		r.write("]}\n")
	}
	if r.pretty {
		var indented bytes.Buffer
		for document := range bytes.Lines(r.body) {
			_ = json.Indent(&indented, document, "", "    ") // Each line is valid JSON.
		}
		r.body = indented.Bytes()
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(r.body)))
	control := http.NewResponseController(w)
	for piece := range slices.Chunk(r.body, pieceBytes) {
		_ = control.SetWriteDeadline(time.Now().Add(pieceTimeout)) // It fails only on a closed connection.
		if _, err := w.Write(piece); err != nil {
			return
		}
	}
}
