package relay

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

type idle struct{ service.Consensus }

func (idle) Status() roster.Status { return roster.Status{Self: roster.Member{Name: "reader-1"}} }

// readerOf returns a reader whose one writer is a handler, and whose state was last confirmed at some time.
func readerOf(t *testing.T, handler http.HandlerFunc, confirmed time.Time, at level.Level) *service.Service {
	writer := httptest.NewUnstartedServer(Receive(handler))
	writer.Config.Protocols = new(http.Protocols)
	writer.Config.Protocols.SetUnencryptedHTTP2(true)
	writer.Start()
	t.Cleanup(writer.Close)
	own := replica.New()
	members := roster.Found("test", 1, roster.Member{ID: 1, Name: "writer-1", Role: model.Writer, Address: writer.Listener.Addr().String(), Seat: roster.Voter}, 1)
	members.Level = at
	own.Restore(state.New(members))
	own.Confirm(1, confirmed)
	return service.New(service.Config{Replica: own, Consensus: idle{}})
}

// A reader that wakes finds writes in its sockets whose clients left long ago. Behind a proxy it cannot see that.
func TestAReaderVouchesForTheAgeOfWhatItPassesOn(t *testing.T) {
	now := time.Unix(1e9, 0)
	clock := func() time.Time { return now }
	age := func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil && int64(len(body)) == r.ContentLength {
			_, _ = io.WriteString(w, now.Sub((&Arrivals{Now: clock}).Arrived(r)).String())
		}
	}
	for _, c := range []struct {
		paused, stale time.Duration
		want          string
	}{{0, 0, "0s"}, {3 * time.Second, 0, "3s"}, {time.Minute, 0, "out of touch"}, {0, time.Minute, "out of touch"}} {
		for _, at := range []level.Level{level.Three, level.Four} {
			arrivals, reply := &Arrivals{Now: clock}, httptest.NewRecorder()
			arrivals.note(time.Now().Add(-c.paused), now.Add(-c.paused))
			forward := Forward(readerOf(t, age, time.Now().Add(-c.stale), at), arrivals, nil)
			forward.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/write", strings.NewReader("m f=1 1")))
			if !strings.Contains(reply.Body.String(), c.want) {
				t.Errorf("%+v at level %d: %d %s", c, at, reply.Code, reply.Body)
			}
		}
	}
}

func TestAnOfferOfAnotherProtocolIsDeclined(t *testing.T) {
	reader := readerOf(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }, time.Now(), level.Newest)
	request, reply := httptest.NewRequest(http.MethodPost, "/write", nil), httptest.NewRecorder()
	request.Header = http.Header{"Connection": {"Upgrade, HTTP2-Settings"}, "Upgrade": {"h2c"}, "Http2-Settings": {""}}
	if Forward(reader, &Arrivals{Now: time.Now}, nil).ServeHTTP(reply, request); reply.Code != http.StatusNoContent {
		t.Errorf("%d %s", reply.Code, reply.Body)
	}
}

type knowing struct {
	service.Consensus
	status roster.Status
}

func (k knowing) Status() roster.Status { return k.status }

func TestARoundTriesLiveWritersFirstAndEndsWithNoLeader(t *testing.T) {
	own := replica.New()
	members := roster.Found("test", 3, roster.Member{ID: 1, Name: "frozen", Role: model.Writer, Address: "a:1", Seat: roster.Voter}, 1)
	members.Members = append(members.Members, roster.Member{ID: 2, Name: "live", Role: model.Writer, Address: "b:1", Seat: roster.Voter})
	own.Restore(state.New(members))
	silent := model.Refuse(model.Unreachable, "it is silent")
	for _, leader := range []string{"live", ""} {
		node := service.New(service.Config{Replica: own, Consensus: knowing{status: roster.Status{Leader: leader, Near: map[uint64]roster.Report{2: {Live: true}}}}})
		for range 20 {
			if writers := writersOf(node); len(writers) != 2 || writers[0].Name != "live" {
				t.Fatalf("the order is %v", writers)
			}
		}
		if ends := hopeless(node, time.Now().Add(-time.Minute), silent); ends != (leader == "") {
			t.Errorf("with the leader %q, the round ends: %v", leader, ends)
		}
	}
}
