package influx

import (
	"cmp"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

const (
	influxJSON = "application/json"
	influxCSV  = "application/csv"
	// defaultChunkRows is InfluxDB's.
	defaultChunkRows = 10_000
)

var epochUnits = map[string]time.Duration{
	"": 0, "rfc3339": 0, "n": time.Nanosecond, "ns": time.Nanosecond, "u": time.Microsecond, "us": time.Microsecond,
	"µ": time.Microsecond, "µs": time.Microsecond, "ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour,
}

// format says how a client wants its answer.
type format struct {
	media string
	// epoch is the unit of times, or zero for RFC 3339.
	epoch time.Duration
	// chunkRows is zero for one JSON document. Otherwise each line is a document with up to that many rows of one series.
	chunkRows int
	pretty    bool
	// endMark follows the last byte of a table.
	endMark string
	// needsLength is set if nothing else would tell a whole answer from a cut one.
	needsLength bool
}

// isTyped reports whether the answer is one table, whose columns have one kind each.
func (f format) isTyped() bool { return f.media == api.CSV || f.media == api.Parquet }

// takesTurns reports whether each row names its series, so that the rows of one need not be together.
func (f format) takesTurns() bool { return f.media != influxJSON }

func parseFormat(r *http.Request) (f format, err error) {
	unit, known := epochUnits[strings.ToLower(r.FormValue("epoch"))]
	if !known {
		return f, model.Refuse(model.Invalid, "epoch is %.40q, and should be ns, u, ms, s, m or h", r.FormValue("epoch"))
	}
	f.media = preferredMedia(r.Header.Values("Accept"))
	f.epoch, f.pretty = unit, strings.EqualFold(r.FormValue("pretty"), "true")
	if f.isTyped() {
		f.endMark = r.Header.Get(api.EndMarkHeader)
	}
	if len(f.endMark) > api.MostMarkBytes {
		return f, model.Refuse(model.Invalid, "%s is over %d bytes", api.EndMarkHeader, api.MostMarkBytes)
	}
	// HTTP/1.0, which nginx speaks by default, has no last chunk. JSON shows its own end.
	f.needsLength = !r.ProtoAtLeast(1, 1) && f.media != influxJSON && f.endMark == ""
	if strings.EqualFold(r.FormValue("chunked"), "true") {
		rows, err := strconv.ParseUint(cmp.Or(r.FormValue("chunk_size"), "0"), 10, 31)
		if err != nil {
			return f, model.Refuse(model.Invalid, "chunk_size is %.40q, and should be a number of rows", r.FormValue("chunk_size"))
		}
		f.chunkRows = cmp.Or(int(rows), defaultChunkRows)
	}
	return f, nil
}

// preferredMedia returns the first of the types with the highest weight that /query can give. As in InfluxDB, a client that accepts none gets JSON.
func preferredMedia(accepted []string) string {
	best, most := influxJSON, 0.0
	for item := range strings.SplitSeq(strings.Join(accepted, ","), ",") {
		media, parameters, _ := mime.ParseMediaType(item) // It is empty for one that does not parse.
		weight, _ := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64)
		if weight > most && slices.Contains([]string{influxJSON, influxCSV, api.CSV, api.Parquet}, media) {
			best, most = media, weight
		}
	}
	return best
}
