package influx_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/model"
)

// askInHTTP10 speaks as nginx does by default. Such an answer ends with its connection, unless it has a length.
func (s server) askInHTTP10(media, statement string) reply {
	s.t.Helper()
	conn, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", strings.TrimPrefix(s.url, "http://"))
	check(s.t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "GET /query?q=%s HTTP/1.0\r\nHost: localhost\r\nAccept: %s\r\nAccept-Encoding: gzip\r\n%s: true\r\n\r\n", url.QueryEscape(statement), media, api.LinearizableHeader)
	check(s.t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(s.t, err)
	return reply{response.StatusCode, response.Header, string(body)}
}

func TestATableOverHTTP10TellsItsLengthFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	writeBulk(c)
	inParts := c.addReader(200_000)
	for _, media := range []string{api.CSV, api.Parquet, "application/csv"} {
		for _, statement := range []string{"SELECT s, v FROM bulk", "SELECT v FROM bulk"} {
			got := inParts.askInHTTP10(media, statement)
			want := inParts.send(http.MethodGet, "/query?q="+url.QueryEscape(statement), "", "Accept", media).body
			if length := got.header.Get("Content-Length"); got.status != http.StatusOK || length != fmt.Sprint(len(want)) || got.body != want {
				t.Errorf("%s as %s got %d, with a length of %q and %d bytes, want %d", statement, media, got.status, length, len(got.body), len(want))
			}
		}
	}
}

func TestAStatementWithNoRowsIsNoEmptyParquetFile(t *testing.T) {
	t.Parallel()
	if r := startCluster(t).askAs(api.Parquet, "CREATE DATABASE d"); r.status != http.StatusBadRequest {
		t.Errorf("it got %d, and %d bytes", r.status, len(r.body))
	}
}

// cuttingProxy passes on all of each answer but so many last bytes, and ends it properly.
func (s server) cuttingProxy(lost int) string {
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The node refuses what is left of one that fails.
		got := s.send(r.Method, r.URL.RequestURI(), string(body), "Accept", r.Header.Get("Accept"), api.EndMarkHeader, r.Header.Get(api.EndMarkHeader))
		maps.Copy(w.Header(), got.header)
		w.Header().Del("Content-Length")
		w.WriteHeader(got.status)
		_, _ = io.WriteString(w, got.body[:max(0, len(got.body)-lost)]) // The client shows a failure.
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	s.t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestAnExportThatAProxyCutsAndEndsProperlyFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeHours(100)
	c.answers("SELECT count(kw) FROM wind", "wind [0 100]")
	for _, media := range []string{api.CSV, api.Parquet} {
		whole := c.send(http.MethodGet, "/query?q=SELECT+kw+FROM+wind", "", "Accept", media).body
		for _, lost := range []int{0, 1, 100} {
			through, err := client.New(client.Config{URLs: []string{c.cuttingProxy(lost)}})
			check(t, err)
			var table bytes.Buffer
			_, err = through.Export(t.Context(), "SELECT kw FROM wind", media, model.Freshness{}, &table)
			through.Close()
			if lost == 0 && (err != nil || table.String() != whole) || lost > 0 && !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("as %s, with %d bytes lost, it wrote %d of %d: %v", media, lost, table.Len(), len(whole), err)
			}
		}
	}
}
