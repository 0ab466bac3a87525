package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// InfluxResult is the answer to one statement of InfluxQL.
type InfluxResult struct {
	Series []InfluxSeries `json:"series,omitempty"`
	// Messages says what the answer leaves out, or gives less precisely than was asked.
	Messages []InfluxMessage `json:"messages,omitempty"`
	// Error says why the statement was refused. Those behind it were not run.
	Error string `json:"error,omitempty"`
}

// InfluxMessage is a warning about a result.
type InfluxMessage struct {
	Level string `json:"level"`
	Text  string `json:"text"`
}

// InfluxSeries is the rows of one table and group. A number is a json.Number, so that an integer keeps every digit.
type InfluxSeries struct {
	Name    string            `json:"name,omitempty"`
	Tags    map[string]string `json:"tags,omitempty"`
	Columns []string          `json:"columns"`
	Values  [][]any           `json:"values"`
}

// InfluxQL runs statements on the tables of every database, and returns a result for each. Times are in RFC 3339.
func (c *Client) InfluxQL(ctx context.Context, statements string, fresh model.Freshness) (results []InfluxResult, read model.Read, err error) {
	err = c.try(ctx, fresh.MinIndex, func(ctx context.Context) error {
		asked := time.Now()
		response, err := c.postQuery(ctx, statements, http.Header{"Accept": {"application/json"}}, fresh)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		read = api.ParseReadHeaders(response.Header)
		if results, err = parseInfluxResponse(response); err != nil {
			return err
		}
		return c.checkFresh(ctx, read, fresh.MaxStaleness, asked)
	})
	if err != nil {
		return nil, model.Read{}, err
	}
	return results, read, nil
}

func (c *Client) postQuery(ctx context.Context, statements string, header http.Header, fresh model.Freshness) (*http.Response, error) {
	form := url.Values{"q": {statements}}.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, base+"/query", strings.NewReader(form))
	if err != nil {
		return nil, err
	}
	request.Header = header
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	api.SetFreshnessHeaders(request.Header, fresh)
	return c.routed.Do(request)
}

func parseInfluxResponse(response *http.Response) ([]InfluxResult, error) {
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	// An error from /query itself is in Error, and one from the node's check of the caller in Message.
	var body struct {
		Results        []InfluxResult
		Error, Message string
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	switch err, reason := decoder.Decode(&body), response.Header.Get(api.RefusedHeader); {
	case response.StatusCode == http.StatusOK:
		return body.Results, err
	case response.StatusCode == http.StatusNotFound:
		return nil, model.Refuse(model.NotFound, "the node does not serve InfluxQL")
	case err != nil:
		return nil, fmt.Errorf("the node answered %s", response.Status)
	case response.StatusCode == http.StatusUnauthorized:
		return nil, model.Refuse(model.Unauthenticated, "%s", body.Error+body.Message)
	case reason != "":
		return nil, model.Refuse(model.Reason(reason), "%s", body.Error)
	}
	return nil, errors.New(body.Error + body.Message)
}
