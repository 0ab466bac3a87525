package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// numberedLines is how many refused lines a message lists. Clients log only the message.
const numberedLines = 10

// linesError says that a request had lines which were refused or flawed, and that the outcome of the others is known.
//
// The clients of InfluxDB 2 hide an error from their caller if it says "partial write" or "unable to parse", so its message does not.
type linesError struct {
	points.Batch
	saved int
}

func (e *linesError) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "line %d: %s", e.Named[0].Number, e.Named[0].Cause)
	if faulty := e.Refused + e.Flawed; faulty > 1 {
		var numbers []string
		for _, line := range e.Named[:min(len(e.Named), numberedLines)] {
			numbers = append(numbers, strconv.Itoa(line.Number))
		}
		if faulty > numberedLines {
			numbers = append(numbers, "and more")
		}
		fmt.Fprintf(&text, "; %d lines %s (%s)", faulty, e.fate(), strings.Join(numbers, ", "))
	}
	if e.Unread > 0 {
		fmt.Fprintf(&text, "; so many are malformed that none from line %d on was read", e.Unread)
	}
	if e.saved == 0 {
		return text.String() + "; nothing was written"
	}
	return fmt.Sprintf("%s; saved %d of %d lines", &text, e.saved, e.saved+e.Refused)
}

func (e *linesError) fate() string {
	if e.Flawed > 0 {
		return "have faults"
	}
	return "were refused"
}

// failure is the answer to a write that was not saved whole.
type failure struct {
	status  int
	message string
	// ending follows the message in the answer alone.
	ending string
	// lines is nil if the request failed as a whole.
	lines *linesError
}

// failureOf answers 429 or 503 if a retry may succeed. Only a 503 can leave the outcome unknown.
func (d *dialect) failureOf(err error) failure {
	f := failure{status: http.StatusServiceUnavailable, message: err.Error()}
	f.lines, _ = errors.AsType[*linesError](err)
	switch reason := model.ReasonOf(err); {
	case f.lines != nil && f.lines.Closed == f.lines.Refused+f.lines.Flawed:
		f.status = d.closed
	case errors.Is(err, errTooLarge):
		f.status = http.StatusRequestEntityTooLarge
	case f.lines != nil, reason == model.Invalid && !errors.Is(err, txn.ErrRefused):
		f.status = http.StatusBadRequest
	case reason == model.Overloaded:
		f.status = d.busy
	}
	if f.status == http.StatusBadRequest {
		f.ending = d.final
	}
	return f
}

func (d *dialect) writeError(w http.ResponseWriter, err error) {
	f := d.failureOf(err)
	if f.status >= http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, f.status, d.body(f))
}

// errorBody has the fields of each version's errors, and for all of them an account of the lines.
type errorBody struct {
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
	Line    int    `json:"line,omitempty"`

	Error string        `json:"error,omitempty"`
	Data  []refusedLine `json:"data,omitempty"`

	Saved   int `json:"saved,omitempty"`
	Refused int `json:"refused,omitempty"`
}

type refusedLine struct {
	Number int    `json:"line_number"`
	Text   string `json:"original_line"`
	Cause  string `json:"error_message"`
}

var errorCodes = map[int]string{
	http.StatusBadRequest: "invalid", http.StatusRequestEntityTooLarge: "request too large", http.StatusUnprocessableEntity: "unprocessable entity",
	http.StatusTooManyRequests: "too many requests", http.StatusServiceUnavailable: "unavailable",
}

func (f failure) account() (body errorBody) {
	if f.lines != nil {
		body.Saved, body.Refused = f.lines.saved, f.lines.Refused
		for _, line := range f.lines.Named {
			body.Data = append(body.Data, refusedLine(line))
		}
	}
	return body
}

func (f failure) inVersion2() errorBody {
	body := f.account()
	if body.Code, body.Message = errorCodes[f.status], f.message; f.lines != nil {
		body.Line = f.lines.Named[0].Number
	}
	return body
}

func (f failure) inVersions1And3() errorBody {
	body := f.account()
	body.Error = f.message + f.ending
	return body
}

func writeJSON(w http.ResponseWriter, status int, reply any) {
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(reply) // fails only if the client has left
}
