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

	"github.com/tidewell-grid/keelson/model"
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
func (c *Client) WriteLines(ctx context.Context, lines Lines) (faults LineFaults, err error) {
	target := base + "/write?" + url.Values{"db": {lines.Database}, "rp": {lines.RetentionPolicy}, "precision": {lines.Precision}}.Encode()
	var tooLarge error
	err = c.beginTurns(true).try(ctx, true, 0, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(lines.Text))
		if err != nil {
			return err
		}
		response, err := c.routed.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if faults, err = parseWriteResponse(response); errors.Is(err, ErrTooLarge) {
			tooLarge = err // It is an answer, and would be every node's.
			return nil
		}
		return err
	})
	return faults, cmp.Or(err, tooLarge)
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
	}
	return LineFaults{}, errors.New(message)
}
