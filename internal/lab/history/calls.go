package history

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// The player speaks JSON and line protocol as the documentation gives them, like any outside program.

const baseURL = "http://127.0.0.1"

// fields is a request.
type fields map[string]any

// refusal is an answer that says that nothing was done.
type refusal string

func (r refusal) Error() string { return string(r) }

func (n *node) post(ctx context.Context, path, contentType string, body []byte) (status int, reply []byte, err error) {
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, baseURL+path, bytes.NewReader(body)))
	request.Header.Set("Content-Type", contentType)
	response, err := n.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}

// call makes an RPC, such as "QueryService/Query".
func (n *node) call(method string, request fields, reply any) error {
	status, body, err := n.post(n.ctx, "/keelson.v1."+method, "application/json", must(json.Marshal(request)))
	if err != nil {
		return err
	}
	if status == http.StatusOK {
		return json.Unmarshal(body, reply)
	}
	var failure struct{ Message string }
	if bytes.Contains(body, []byte("keelson.v1.Refused")) && json.Unmarshal(body, &failure) == nil {
		return refusal(failure.Message)
	}
	return fmt.Errorf("%s answered %d: %s", method, status, body)
}

// change makes an RPC under a new id, and returns where it was saved.
func (n *node) change(method string, request fields) (index uint64, err error) {
	var saved struct {
		Index uint64 `json:",string"`
	}
	request["id"] = model.NewID().String()
	err = n.call(method, request, &saved)
	return saved.Index, err
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.3fs", d.Seconds()) }

// file is a file as ListFiles gives it.
type file struct {
	Key              string
	MinTime, MaxTime time.Time
	PendingDeletes   []pendingDelete
	Expired          []json.RawMessage
}

type pendingDelete struct {
	Index     uint64 `json:",string"`
	Tags      map[string]string
	Revocable bool
}

// isDue takes the cluster's word that a delete can be undone only where the history has given it a window.
func (p *player) isDue(d pendingDelete) bool { return !d.Revocable || !p.hasWindow() }

func (n *node) files(table string) ([]file, error) {
	var listing struct{ Files []file }
	err := n.call("CatalogService/ListFiles", fields{"table": table}, &listing)
	return listing.Files, err
}
