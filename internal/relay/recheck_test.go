package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
)

func TestAWriterAsksTheFirstNodeWhetherTheClientIsThere(t *testing.T) {
	text := strings.Repeat("m f=1 1\n", 1<<18)
	for _, hangsUp := range []bool{false, true} {
		client, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		last := make(chan error, 1)
		reader := readerOf(t, func(w http.ResponseWriter, r *http.Request) {
			body, err := io.ReadAll(r.Body)
			if err = errors.Join(err, Recheck(r)(t.Context())); err != nil || string(body) != text {
				t.Errorf("it got %d bytes: %v", len(body), err)
			}
			if hangsUp {
				hangUp()
			}
			last <- Recheck(r)(t.Context())
			w.WriteHeader(http.StatusNoContent)
		}, time.Now().Add(time.Hour), level.Newest)
		reply := httptest.NewRecorder()
		Forward(reader, &Arrivals{Now: time.Now}, nil).ServeHTTP(reply, httptest.NewRequestWithContext(client, http.MethodPost, "/write", strings.NewReader(text)))
		if err := <-last; (err != nil) != hangsUp || !hangsUp && reply.Code != http.StatusNoContent {
			t.Errorf("hangs up %v: the writer learns %v, and the client %d", hangsUp, err, reply.Code)
		}
	}
}

func askingBodyOf(stream io.Reader) *askingBody {
	return &askingBody{ReadCloser: io.NopCloser(stream), reply: httptest.NewRecorder(), trailer: http.Header{}, over: context.Background()}
}

var framed = appendFrame(appendFrame(appendFrame(appendFrame(nil, []byte("m f=")), []byte("12")), nil), []byte("7"))

func TestAFramedBodyThatIsCutIsNotTakenForWhole(t *testing.T) {
	for length := range len(framed) + 1 {
		text, err := io.ReadAll(askingBodyOf(iotest.OneByteReader(bytes.NewReader(framed[:length]))))
		if (err == nil) != (length == len(framed)) || err == nil && string(text) != "m f=12" {
			t.Errorf("%d bytes give %q, %v", length, text, err)
		}
	}
}

func TestALateAnswerDoesNotServeTheNextQuestion(t *testing.T) {
	answers, answer := io.Pipe()
	body := askingBodyOf(io.MultiReader(bytes.NewReader(framed), answers))
	givenUp, giveUp := context.WithCancel(t.Context())
	giveUp()
	if _, err := io.ReadAll(body); err != nil || body.ask(givenUp) == nil {
		t.Fatalf("reading ended with %v, or a question needed no answer", err)
	}
	go func() { _, err := answer.Write([]byte{1}); answer.CloseWithError(err) }()
	if body.ask(t.Context()) == nil {
		t.Error("one answer served two questions")
	}
}

// Its handler has no reason to read a body, and must learn its age and of its client all the same.
func TestARequestWithNoBodyIsVouchedForLikeAnyOther(t *testing.T) {
	now := time.Unix(1e9, 0)
	clock := func() time.Time { return now }
	age := func(w http.ResponseWriter, r *http.Request) {
		if recheck := Recheck(r); recheck != nil && recheck(r.Context()) == nil {
			_, _ = io.WriteString(w, now.Sub((&Arrivals{Now: clock}).Arrived(r)).String())
		}
	}
	for paused, want := range map[time.Duration]string{3 * time.Second: "3s", time.Minute: "out of touch"} {
		for _, method := range []string{http.MethodPost, http.MethodDelete, http.MethodGet} {
			arrivals, reply := &Arrivals{Now: clock}, httptest.NewRecorder()
			arrivals.note(time.Now().Add(-paused), now.Add(-paused))
			forward := Forward(readerOf(t, age, time.Now().Add(time.Hour), level.Newest), arrivals, nil)
			forward.ServeHTTP(reply, httptest.NewRequest(method, "/key", nil))
			if !strings.Contains(reply.Body.String(), want) {
				t.Errorf("%s after a pause of %v: %d %q", method, paused, reply.Code, reply.Body)
			}
		}
	}
}
