package ingest

import (
	"fmt"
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

func writeBy(token string, body io.Reader, length int) *http.Request {
	r := httptest.NewRequest(http.MethodPost, version2.path, body)
	r.Header.Set("Authorization", "Token "+token)
	r.ContentLength = int64(length)
	return r
}

func TestOneSendersStalledBodiesLeaveMemoryToAnother(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Heap: 16 << 20})
		n.Ingest = New(n, n)
		text := strings.Repeat("m f=1 1"+strings.Repeat(" ", 200)+"\n", 200)
		var links []link
		var stalled sync.WaitGroup
		for range 60 {
			body, client := io.Pipe()
			l := link{httptest.NewRecorder(), client}
			links = append(links, l)
			stalled.Go(func() { n.Ingest.Handlers()[version2.path].ServeHTTP(l, writeBy("stalled", body, len(text))) })
			stalled.Go(func() { _, _ = io.WriteString(client, text[:len(text)-100]) })
			time.Sleep(2 * depositTime)
		}
		time.Sleep(5 * time.Second)
		if reply := n.Serve(writeBy("other", strings.NewReader(text), len(text))); reply.Code != http.StatusNoContent {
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

func TestOneLargeBodyGivesWayOnlyIfItHasStalled(t *testing.T) {
	for step, want := range map[int]int{1: http.StatusServiceUnavailable, pieceBytes / 2: http.StatusNoContent} {
		inFakeTime(t, func(t *testing.T) {
			n := newFakeNode()
			n.Budget = budget.New(budget.Config{Heap: 16 << 20})
			n.Ingest = New(n, n)
			const steps = 10
			line := "m f=1 1" + strings.Repeat(" ", 200) + "\n"
			lines := int(n.Ingest.memory.Size()) / (bufferedPerByte + parsedPerByte) / len(line)
			large, small := strings.Repeat(line, lines*9/10), strings.Repeat(line, lines/2)
			body, client := io.Pipe()
			l := link{httptest.NewRecorder(), client}
			var slow sync.WaitGroup
			slow.Go(func() { n.Ingest.Handlers()[version2.path].ServeHTTP(l, writeBy("slow", body, len(large))) })
			slow.Go(func() {
				defer client.Close()
				_, _ = io.WriteString(client, large[:len(large)-steps*step])
				for rest := large[len(large)-steps*step:]; rest != ""; rest = rest[step:] {
					time.Sleep(200 * time.Millisecond)
					_, _ = io.WriteString(client, rest[:step])
				}
			})
			time.Sleep(time.Second)
			other := n.Serve(writeBy("other", strings.NewReader(small), len(small)))
			if step == 1 && other.Code == http.StatusTooManyRequests { // It ran out after its deposit, which has made way.
				time.Sleep(lackTime)
				other = n.Serve(writeBy("other", strings.NewReader(small), len(small)))
			}
			slow.Wait()
			if l.Code != want || step == 1 && other.Code != http.StatusNoContent {
				t.Errorf("in steps of %d bytes it gets %d, and the other sender %d", step, l.Code, other.Code)
			}
		})
	}
}

func TestManySendersWithOneStalledBodyEachShutNobodyOut(t *testing.T) { stallBeside(t, 20, "other") }

func TestOneLargeStalledBodyShutsOutNobodyWhoSharesItsToken(t *testing.T) {
	stallBeside(t, 1, "gateway-0")
}

// stallBeside has some senders fill the memory with a stalled body each. A write with a token must then get through within 10 s.
func stallBeside(t *testing.T, senders int, token string) {
	inFakeTime(t, func(t *testing.T) {
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Heap: 64 << 20})
		n.Ingest = New(n, n)
		line := "m f=1 1" + strings.Repeat(" ", 200) + "\n"
		lines := int(n.Ingest.memory.Size()) / (bufferedPerByte + parsedPerByte) / len(line)
		text, other := strings.Repeat(line, lines/senders), strings.Repeat(line, lines/2)
		var stalled sync.WaitGroup
		for i := range senders {
			body, client := io.Pipe()
			stalled.Go(func() {
				n.Ingest.Handlers()[version2.path].ServeHTTP(link{httptest.NewRecorder(), client}, writeBy(fmt.Sprint("gateway-", i), body, len(text)))
				_ = body.Close()
			})
			stalled.Go(func() {
				defer client.Close()
				_, _ = io.WriteString(client, text[:len(text)-1])
				time.Sleep(30 * time.Second)
			})
		}
		var codes []int
		for range 5 {
			time.Sleep(2 * time.Second)
			codes = append(codes, n.Serve(writeBy(token, strings.NewReader(other), len(other))).Code)
		}
		stalled.Wait()
		if codes[4] != http.StatusNoContent {
			t.Errorf("another sender gets %v", codes)
		}
	})
}
