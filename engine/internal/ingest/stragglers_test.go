package ingest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
)

// link is the connection of a request whose body comes through a pipe.
type link struct {
	*httptest.ResponseRecorder
	client *io.PipeWriter
}

func (l link) SetReadDeadline(at time.Time) error {
	if time.Until(at) <= 0 {
		l.client.CloseWithError(os.ErrDeadlineExceeded)
	}
	return nil
}

func TestOneSendersStalledBodiesLeaveMemoryToAnother(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Heap: 16 << 20})
		n.Ingest = New(n, n)
		text := strings.Repeat("m f=1 1"+strings.Repeat(" ", 200)+"\n", 200)
		request := func(token string, body io.Reader) *http.Request {
			r := httptest.NewRequest(http.MethodPost, version2.path, body)
			r.Header.Set("Authorization", "Token "+token)
			r.ContentLength = int64(len(text))
			return r
		}
		var links []link
		var stalled sync.WaitGroup
		for range 60 {
			body, client := io.Pipe()
			l := link{httptest.NewRecorder(), client}
			links = append(links, l)
			stalled.Go(func() { n.Ingest.Handlers()[version2.path].ServeHTTP(l, request("stalled", body)) })
			stalled.Go(func() { _, _ = io.WriteString(client, text[:len(text)-100]) })
			time.Sleep(2 * depositTime)
		}
		time.Sleep(5 * time.Second)
		if reply := n.Serve(request("other", strings.NewReader(text))); reply.Code != http.StatusNoContent {
			t.Errorf("the other sender gets %d %s", reply.Code, reply.Body)
		}
		for _, l := range links {
			_, _ = io.WriteString(l.client, text[len(text)-100:])
			l.client.Close()
		}
		stalled.Wait()
		statuses := map[int]int{}
		for _, l := range links {
			statuses[l.Code]++
		}
		if links[0].Code != http.StatusNoContent || statuses[http.StatusServiceUnavailable] == 0 || statuses[http.StatusBadRequest] > 0 {
			t.Errorf("the oldest stalled body gets %d, and all get %v", links[0].Code, statuses)
		}
	})
}
