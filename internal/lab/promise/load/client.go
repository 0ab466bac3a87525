package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// Client makes single attempts: it never retries, and never turns to another node.
type Client struct{ http http.Client }

// message is a request in Connect's JSON.
type message = map[string]any

// NewClient returns a client that presents the credential in a directory, unless that is empty.
func NewClient(credentials string) (*Client, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 64}
	if credentials != "" {
		pair, err := tls.LoadX509KeyPair(filepath.Join(credentials, "tls.crt"), filepath.Join(credentials, "tls.key"))
		if err != nil {
			return nil, err
		}
		authority, err := os.ReadFile(filepath.Join(credentials, "ca.crt"))
		if err != nil {
			return nil, err
		}
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(authority)
		// Every node's certificate names localhost, whichever hosts it was made for.
		transport.TLSClientConfig = &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots, ServerName: "localhost"}
	}
	return &Client{http.Client{Transport: transport}}, nil
}

// Call makes one RPC, such as "ClusterService/GetStatus".
func (c *Client) Call(ctx context.Context, node, method string, request, reply any) *record.Failure {
	body, _ := json.Marshal(request)
	return c.post(ctx, node+"/keelson.v1."+method, "application/json", body, func(r *http.Response) error {
		return json.NewDecoder(r.Body).Decode(reply)
	})
}

// Write sends line protocol. An answer that claims to be a refusal is held to it.
func (c *Client) Write(ctx context.Context, node string, lines []byte) *record.Failure {
	fail := c.post(ctx, node+"/api/v2/write", "text/plain", lines, nil)
	if fail != nil && fail.RefusedLines == nil && (fail.HTTP/100 == 4 || strings.Contains(fail.Message, "nothing was written")) {
		fail.Refused = true
	}
	return fail
}

// Close ends the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Get fetches a page and discards it.
func (c *Client) Get(ctx context.Context, url string) *record.Failure {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	return send(&c.http, request, nil)
}

func (c *Client) post(ctx context.Context, url, contentType string, body []byte, read func(*http.Response) error) *record.Failure {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	request.Header.Set("Content-Type", contentType)
	return send(&c.http, request, read)
}

// send passes a successful response to read, if that is not nil.
func send(client *http.Client, request *http.Request, read func(*http.Response) error) *record.Failure {
	response, err := client.Do(request)
	if err != nil {
		netErr, ok := errors.AsType[*net.OpError](err)
		unsent := ok && netErr.Op == "dial"
		return &record.Failure{Message: err.Error(), Unsent: unsent, Refused: unsent}
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return failureIn(response)
	}
	if read != nil {
		if err := read(response); err != nil {
			return &record.Failure{Message: err.Error()}
		}
	}
	io.Copy(io.Discard, response.Body) //nolint:errcheck // only so that the connection is reused
	return nil
}

func failureIn(response *http.Response) *record.Failure {
	body, _ := io.ReadAll(response.Body)
	var answer struct {
		Code, Message string
		Details       []struct{ Type, Value string }
		Saved         int
		Data          []struct {
			Line int `json:"line_number"`
		}
	}
	if json.Unmarshal(body, &answer) != nil {
		answer.Message = string(body)
	}
	fail := &record.Failure{HTTP: response.StatusCode, Code: answer.Code, Message: answer.Message}
	fail.RetryAfter = response.Header.Get("Retry-After") != ""
	for _, refused := range answer.Data {
		if answer.Saved > 0 {
			fail.RefusedLines = append(fail.RefusedLines, refused.Line)
		}
	}
	for _, detail := range answer.Details {
		value, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(detail.Value, "="))
		if detail.Type == "keelson.v1.Refused" && len(value) >= 2 {
			fail.Refused, fail.Reason = true, string(value[2:]) // after the field's tag and length
		}
	}
	return fail
}

// newID returns a ULID of the present.
func newID() string { return ulid.Make().String() }

// duration is a protobuf Duration in JSON.
type duration time.Duration

func (d duration) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%.3fs", time.Duration(d).Seconds()), nil
}

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = duration(parsed)
	return err
}

// position is the reply to a change.
type position struct {
	Index uint64 `json:",string"`
	Term  uint64 `json:",string"`
}

// read is the label in a reply.
type read struct {
	position
	Staleness                      *duration
	Linearizable, StalenessUnknown bool
}

func (r read) label(sent record.Time) record.Label {
	label := record.Label{Sent: sent, Index: r.Index, Term: r.Term, Linearizable: r.Linearizable, Unknown: r.StalenessUnknown}
	if r.Staleness != nil {
		label.Bounded, label.Staleness = true, time.Duration(*r.Staleness)
	}
	return label
}

// wanting adds the options of a read to its request.
func wanting(want record.Want, request message) message {
	request["linearizable"], request["minIndex"] = want.Linearizable, want.MinIndex
	if want.MaxStaleness > 0 {
		request["maxStaleness"] = duration(want.MaxStaleness)
	}
	return request
}
