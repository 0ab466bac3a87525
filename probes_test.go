package keelson_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestProbesHaveAPortThatServesNothingElseAndThatAFloodDoesNotReach(t *testing.T) {
	need.Long(t)
	config := loneWriter()
	config.ProbeListen = "127.0.0.1:0"
	node, err := keelson.Open(t.Context(), config)
	check(err)
	stop := run(node)
	awaitReady(node)
	var flood []net.Conn
	for range 300 { // These take the main port's turns, and never end their requests.
		conn, err := net.Dial("tcp", strings.TrimPrefix(node.URL(), "http://"))
		check(err)
		_, err = io.WriteString(conn, "GET /livez HTTP/1.1\r\n"+strings.Repeat("A: b\r\n", 2000))
		check(err)
		flood = append(flood, conn)
	}
	statusOf := func(path string) (int, error) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.ProbeURL()+path, nil)
		check(err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}
	insist(t, func() error { // A busy machine can cost a sole writer its lease for a moment. Only that answer is waited out.
		status, err := statusOf("/readyz")
		if status == http.StatusServiceUnavailable {
			return errors.New("it is not ready")
		}
		if status != http.StatusOK {
			t.Errorf("/readyz: got %d, %v", status, err)
		}
		return nil
	})
	for path, want := range map[string]int{"/livez": 200, "/": 404, "/metrics": 404, "/debug/pprof/": 404} {
		if got, err := statusOf(path); got != want {
			t.Errorf("%s: got %d, %v", path, got, err)
		}
	}
	for _, conn := range flood {
		conn.Close()
	}
	stop()
	if status, _ := statusOf("/livez"); status == http.StatusOK {
		t.Error("the port outlives the node")
	}
}
