package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

const (
	// clockSlack covers the difference between the clock that a deadline is counted from and the one that judges it.
	clockSlack = 500 * time.Millisecond
	// longestWrite is how long a writer waits for a body.
	longestWrite = time.Minute
)

// Lines is a write in line protocol, with the escapes and the precisions of InfluxDB 1.
type Lines struct {
	Database, RetentionPolicy, Precision string
	Text                                 []byte
}

// LineFaults is what a writer has said of the lines that it refused, or saved with a flaw. It has saved all others.
type LineFaults struct {
	Saved, Refused int
	// Named describes the first of them, and is empty if there was none.
	Named []LineFault `json:"data"`
}

// LineFault is one line, counted from one.
type LineFault struct {
	Number int    `json:"line_number"`
	Cause  string `json:"error_message"`
}

// ErrTooLarge says that lines must be sent in several writes.
var ErrTooLarge = errors.New("the write is too large")

// WriteLines saves points. It sends them again while their outcome is unknown, which is safe if they have timestamps.
//
// An attempt that got no answer may still be saved. So each states a deadline, and the call returns only once those have
// passed, even if ctx ends first. Whatever the caller does next then wins over them.
func (c *Client) WriteLines(ctx context.Context, lines Lines) (faults LineFaults, err error) {
	target := base + "/write?" + url.Values{"db": {lines.Database}, "rp": {lines.RetentionPolicy}, "precision": {lines.Precision}}.Encode()
	var tooLarge error
	var settled time.Time
	defer func() { time.Sleep(time.Until(settled)) }()
	err = c.beginTurns(true).try(ctx, true, 0, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(lines.Text))
		if err != nil {
			return err
		}
		passed, err := c.stateDeadline(request)
		if err != nil {
			return err
		}
		if faults, err = c.sendLines(request); inDoubt(err) && passed.After(settled) {
			settled = passed
		}
		if errors.Is(err, ErrTooLarge) {
			tooLarge = err // It is an answer, and would be every node's.
			return nil
		}
		return err
	})
	return faults, cmp.Or(err, tooLarge)
}

// stateDeadline gives a write the time to arrive and to take its place, and returns when that will have passed. It asks the
// node for the time, so this machine's clock may be wrong.
func (c *Client) stateDeadline(write *http.Request) (passed time.Time, _ error) {
	ping, err := http.NewRequestWithContext(write.Context(), http.MethodGet, base+"/ping", nil)
	if err != nil {
		return passed, err
	}
	response, err := c.routed.Do(ping)
	if err != nil {
		return passed, err
	}
	defer response.Body.Close()
	now, err := time.Parse(time.RFC3339Nano, response.Header.Get(txn.TimeHeader))
	if err != nil { // An earlier release does not tell.
		now = time.Now()
	}
	allowed := txn.Patience + max(time.Duration(write.ContentLength)*patiencePerByte, patienceFactor*time.Duration(c.lastWrite.Load()))
	if end, bounded := write.Context().Deadline(); bounded {
		allowed = min(allowed, time.Until(end))
	}
	write.Header.Set(txn.DeadlineHeader, now.Add(allowed).UTC().Format(time.RFC3339Nano))
	return time.Now().Add(allowed + clockSlack), nil
}

func (c *Client) sendLines(request *http.Request) (LineFaults, error) {
	began := time.Now()
	response, err := c.routed.Do(request)
	if err != nil {
		return LineFaults{}, err
	}
	defer response.Body.Close()
	c.lastWrite.Store(int64(min(time.Since(began), longestWrite)))
	return parseWriteResponse(response)
}

// nodeError is a node's own word that a write has failed. That write has had its place by then, or never gets one.
type nodeError struct{ error }

// inDoubt reports whether an attempt may yet take its place.
func inDoubt(err error) bool {
	return err != nil && api.RefusalIn(err) == nil && !errors.Is(err, ErrTooLarge) && !errors.As(err, new(nodeError))
}

func parseWriteResponse(response *http.Response) (LineFaults, error) {
	if response.StatusCode == http.StatusNoContent {
		return LineFaults{}, nil
	}
	var body struct {
		LineFaults
		Error, Message string
	}
	_ = json.NewDecoder(response.Body).Decode(&body) // A proxy's answer has only its status.
	message := cmp.Or(body.Error, body.Message, "the node answered "+response.Status)
	switch status := response.StatusCode; {
	case status == http.StatusBadRequest && len(body.Named) > 0:
		return body.LineFaults, nil
	case status == http.StatusRequestEntityTooLarge:
		return LineFaults{}, fmt.Errorf("%w: %s", ErrTooLarge, message)
	case status == http.StatusUnauthorized:
		return LineFaults{}, model.Refuse(model.Unauthenticated, "%s", message)
	case status == http.StatusForbidden:
		return LineFaults{}, model.Refuse(model.Denied, "%s", message)
	case status < http.StatusTooManyRequests:
		return LineFaults{}, model.Refuse(model.Invalid, "%s", message)
	case body.Error != "":
		return LineFaults{}, nodeError{errors.New(message)}
	}
	return LineFaults{}, errors.New(message)
}
