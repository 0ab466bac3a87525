package influx

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// seriesHead is all of a series but its rows.
type seriesHead struct {
	name string
	// tags are names and values, in order of name.
	tags [][2]string
}

// layout is what all series of a statement have in common.
type layout struct {
	// timeColumn is empty if the rows have no time. Otherwise it is shown in the zone.
	timeColumn string
	zone       *time.Location
	// columns are the others. A table also needs the kind of each.
	columns []string
	kinds   []points.Kind
	tags    []string
	// namesTables is set if the series may be of several tables.
	namesTables bool
}

// rowSink takes the rows of an answer. Each series has at least one. A null value has no kind.
type rowSink interface {
	beginSeries(seriesHead)
	addRow(at int64, values []points.Point) error
}

// encoder writes the results of statements in one format.
type encoder interface {
	beginStatement(id int)
	// describe comes before a statement's first series.
	describe(layout) error
	rowSink
	// endStatement returns the failure if the format has no place for it.
	endStatement(failure error, warnings []string) error
	finish() error
}

// response is the answer to one request.
type response struct {
	format
	encoder
	body body
	// warnings are of the statement in hand, and warned has those of the results before it.
	warnings, warned []string
	// read returns the label, if any statement reads.
	read func() (model.Read, error)
	// endStream is set once it has a turn among the node's exports.
	endStream func()
}

func newResponse(f format, w http.ResponseWriter, held model.Reservation) *response {
	r := &response{format: f}
	r.body = body{to: w, held: held, copies: 1, label: r.label, measuring: f.needsLength}
	r.restart()
	return r
}

// close gives up the answer's turn, if it has one.
func (r *response) close() {
	if r.endStream != nil {
		r.endStream()
	}
}

// restart takes back all results, none of which has been sent.
func (r *response) restart() {
	r.body.rewind()
	r.warnings, r.warned = nil, nil
	switch r.media {
	case api.CSV:
		r.encoder = newCSV(&r.body, r.format)
	case influxCSV:
		r.encoder = newInfluxCSV(&r.body, r.format)
	case api.Parquet:
		r.encoder = newParquet(&r.body, r.format)
	default:
		r.encoder = newJSON(&r.body, r.format)
	}
}

// announceLength reports whether the answer has only been measured. It must then be made again, and is sent with that length.
func (r *response) announceLength() bool {
	if !r.body.measuring || r.body.sent == 0 {
		return false
	}
	r.body.measuring, r.body.announced = false, r.body.size()
	r.restart()
	return true
}

// warn adds a message to the result of the statement in hand. It must come before the rows, or a stream's headers would lack it.
func (r *response) warn(text string) {
	if !slices.Contains(r.warnings, text) {
		r.warnings = append(r.warnings, text)
	}
}

// endResult returns a failure that cannot be told as the statement's result.
func (r *response) endResult(failure error) error {
	if failure == nil {
		r.warned = append(r.warned, r.warnings...)
	}
	err := r.endStatement(failure, r.warnings)
	r.warnings = nil
	return err
}

// label sets the headers of an answer that begins now.
func (r *response) label() error {
	header := r.body.to.Header()
	if r.read != nil {
		label, err := r.read()
		api.SetReadHeaders(header, label)
		if err != nil {
			return err
		}
		tellWarnings(header, slices.Concat(r.warned, r.warnings))
	}
	if r.endMark != "" {
		header.Set(api.EndMarkHeader, r.endMark)
	}
	if r.body.announced > 0 {
		header.Set("Content-Length", strconv.Itoa(r.body.announced))
	}
	if r.needsLength { // Compression would drop the length.
		header.Set(gzhttp.HeaderNoCompression, "true")
	}
	header.Set("Content-Type", r.media)
	if r.media == api.CSV {
		header.Set("Content-Type", api.CSV+"; charset=utf-8")
	}
	return nil
}

// tellWarnings also repeats them and the label in the only headers that Grafana keeps. It reads no messages in the body.
func tellWarnings(header http.Header, warnings []string) {
	const prefix, mostWarned = "X-Grafana-Meta-Add-", 1000 // A proxy may have only 4 KiB for all headers.
	header.Set(prefix+"Staleness", header.Get(api.StalenessHeader))
	header.Set(prefix+"Index", header.Get(api.IndexHeader))
	if len(warnings) > 0 {
		text := printable(strings.Join(warnings, "; "), mostWarned)
		header.Set(api.WarningHeader, text)
		header.Set(prefix+"Warning", text)
	}
}

// printable returns the start of a text in the characters that any header may have.
func printable(text string, most int) string {
	text = strings.Map(func(c rune) rune {
		if c < ' ' || c > '~' {
			return '?'
		}
		return c
	}, text)
	return text[:min(len(text), most)]
}

// end sends the rest of the answer, or says that it has failed.
func (r *response) end(failure error) {
	if failure == nil {
		failure = r.finish()
		r.body.write(r.endMark)
	}
	if failure == nil && r.body.announced > 0 && r.body.size() != r.body.announced {
		failure = errOtherLength
	}
	if failure == nil && !r.body.begun {
		r.body.to.Header().Set("Content-Length", strconv.Itoa(r.body.size()))
	}
	if failure == nil {
		failure = r.body.send(pieceTimeout)
	}
	switch {
	case failure == nil:
	case !r.body.begun:
		r.body.to.Header().Del("Content-Length")
		writeError(r.body.to, failure)
	default:
		r.breakOff(failure)
	}
}

// breakOff ends a stream so that no client can take it for whole: it gets no last chunk or too few bytes, a Parquet file has no footer, and
// no text ends as it should. The reason stands in the last bytes.
func (r *response) breakOff(failure error) {
	r.body.truncate(0)
	r.body.write(api.BrokenOff + strings.ReplaceAll(printable(failure.Error(), api.MostReasonBytes), `"`, "'"))
	if !r.body.reachesEnd() {
		_ = r.body.send(pieceTimeout) // The client may be what has failed.
	}
	_ = http.NewResponseController(r.body.to).Flush()
	panic(http.ErrAbortHandler)
}
