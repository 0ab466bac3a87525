package influx

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // tz() must work in an image that has no zone files.

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxRequestBytes lets a dashboard's variable list each of 50,000 turbines.
	maxRequestBytes = 1 << 20
	// memoryPerRequestByte covers the text, its syntax tree and the copies of that.
	memoryPerRequestByte = 64
	bodyTimeout          = 30 * time.Second
	startPatience        = 5 * time.Second
)

var (
	errLongRequest = model.Refuse(model.Invalid, "the request is over %d bytes", maxRequestBytes)
	errNoMemory    = model.Refuse(model.Overloaded, "this node has too little memory free for the query: ask for fewer rows, or give it more")
)

type request struct {
	statements                influxql.Statements
	database, retentionPolicy string
	freshness                 model.Freshness
	format                    format
	// nearest is set if it takes the nearest step or time that expired points can give, in place of a refusal.
	nearest bool
}

// reads reports whether the request needs the read right and a snapshot.
func (r *request) reads() bool {
	return slices.ContainsFunc(r.statements, func(s influxql.Statement) bool {
		_, creates := s.(*influxql.CreateDatabaseStatement)
		return !creates
	})
}

func parseRequest(w http.ResponseWriter, r *http.Request, a allowance) (req request, err error) {
	if err := readForm(w, r, a); err != nil {
		return req, err
	}
	req.database, req.retentionPolicy = r.FormValue("db"), r.FormValue("rp")
	req.nearest = strings.EqualFold(r.Header.Get(api.NearestHeader), "true")
	if req.format, err = parseFormat(r); err != nil {
		return req, err
	}
	if req.freshness, err = api.ParseFreshnessHeaders(r.Header); err != nil {
		return req, err
	}
	release, err := a.awaitCore(r.Context())
	if err != nil {
		return req, err
	}
	defer release()
	req.statements, err = parseStatements(strings.TrimPrefix(r.FormValue("q"), "\uFEFF"), r.FormValue("params"), a)
	if err == nil && req.format.isTyped() && len(req.statements) > 1 {
		return req, model.Refuse(model.Invalid, "a table holds the rows of one statement, and the request has %d: send one for each", len(req.statements))
	}
	return req, err
}

func readForm(w http.ResponseWriter, r *http.Request, a allowance) error {
	if err := a.take(len(r.URL.RawQuery)); err != nil {
		return err
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout)) // It fails only on a closed connection.
	r.Body = chargedBody{http.MaxBytesReader(w, r.Body, maxRequestBytes), a}
	err := r.ParseForm()
	if err == nil {
		err = r.ParseMultipartForm(maxRequestBytes)
	}
	if err == nil || errors.Is(err, http.ErrNotMultipart) {
		_, err = io.Copy(io.Discard, r.Body) // The server watches for a hang-up only behind the body's end.
	}
	switch _, long := errors.AsType[*http.MaxBytesError](err); {
	case long:
		return errLongRequest
	case model.ReasonOf(err) != "":
		return err
	case err != nil:
		return model.Refuse(model.Invalid, "the parameters are not a URL-encoded form: %v", err)
	}
	_ = control.SetReadDeadline(time.Time{}) // Otherwise it would end a long query.
	return nil
}

// chargedBody takes memory for each byte as it arrives, so a request cannot hold any by announcing a length.
type chargedBody struct {
	io.ReadCloser
	allowance allowance
}

func (b chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err := b.allowance.take(n); err != nil {
		return 0, err
	}
	return n, err
}

// parseStatements binds the parameters, which are a JSON object or empty.
func parseStatements(text, parameters string, a allowance) (_ influxql.Statements, err error) {
	defer refusePanic(&err)
	if at := strings.IndexByte(text, 0); at >= 0 { // The parser would take it for the end, and ignore the rest.
		return nil, model.Refuse(model.Invalid, "error parsing query: it has a zero byte after %q: remove that, or pass the value in params", text[max(0, at-40):at])
	}
	var values map[string]any
	if parameters != "" {
		decoder := json.NewDecoder(strings.NewReader(parameters))
		decoder.UseNumber()
		if err := decoder.Decode(&values); err != nil {
			return nil, model.Refuse(model.Invalid, "error parsing query parameters: %v", err)
		}
	}
	if err := a.admit(text, values); err != nil {
		return nil, err
	}
	parsed, err := parseWithCalendar(text, values)
	switch {
	case err != nil:
		return nil, model.Refuse(model.Invalid, "error parsing query: %v", err)
	case len(parsed.Statements) == 0:
		return nil, model.Refuse(model.Invalid, `missing required parameter "q"`)
	}
	return parsed.Statements, checkSyntax(parsed.Statements)
}

// refusePanic is deferred around InfluxDB's code, which panics on some statements that make no sense.
func refusePanic(err *error) {
	if cause := recover(); cause != nil {
		*err = model.Refuse(model.Invalid, "the statement cannot be evaluated: %v", cause)
	}
}
