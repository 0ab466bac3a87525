package relay

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/rpc"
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
	return readerAt(writer.Listener.Addr().String(), confirmed, at)
}

func readerAt(writer string, confirmed time.Time, at level.Level) *service.Service {
	own := replica.New()
	members := roster.Found("test", 1, roster.Member{ID: 1, Name: "writer-1", Role: model.Writer, Address: writer, Seat: roster.Voter}, 1)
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
		for _, at := range []level.Level{level.Served, level.Newest} {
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

func TestAReaderTellsHowFarItsClockIsBehind(t *testing.T) {
	const stale = 4 * time.Second
	var lag time.Duration
	reader := readerOf(t, func(_ http.ResponseWriter, r *http.Request) { lag = Lag(r) }, time.Now().Add(-stale), level.Newest)
	request := httptest.NewRequest(http.MethodPost, "/write", strings.NewReader("m f=1 1"))
	if Forward(reader, &Arrivals{Now: time.Now}, nil).ServeHTTP(httptest.NewRecorder(), request); lag < stale-usualStaleness {
		t.Errorf("the lag is %v", lag)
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

func TestAMalformedQueryStringReachesTheWriterAsItWasSent(t *testing.T) {
	const query = "bucket=test-50%&db=x;precision=s"
	reader := readerOf(t, func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.RawQuery) }, time.Now(), level.Newest)
	reply := httptest.NewRecorder()
	if Forward(reader, &Arrivals{Now: time.Now}, nil).ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/write?"+query, nil)); reply.Body.String() != query {
		t.Errorf("the writer saw %q", reply.Body)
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

func TestWhatIsPassedOnUnderTLSNamesItsCluster(t *testing.T) {
	dir := t.TempDir()
	if err := identity.Init(dir, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	ofWriter, writerErr := identity.Load(filepath.Join(dir, string(model.Writer)))
	ofReader, readerErr := identity.Load(filepath.Join(dir, string(model.Reader)))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err = errors.Join(writerErr, readerErr, err); err != nil {
		t.Fatal(err)
	}
	named := make(chan string, 2)
	writer := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		named <- r.Header.Get(clusterHeader)
		w.WriteHeader(http.StatusBadRequest)
	})}
	go func() { _ = writer.Serve(tls.NewListener(listener, ofWriter.ServerTLS())) }()
	defer writer.Close()

	reader := readerAt(listener.Addr().String(), time.Now().Add(time.Hour), level.Newest)
	for how, passOn := range map[string]func(){
		"a write": func() {
			request := httptest.NewRequest(http.MethodPost, "/write", strings.NewReader("m f=1 1"))
			request.Header.Set("Authorization", "Token any")
			Forward(reader, &Arrivals{Now: time.Now}, ofReader).ServeHTTP(httptest.NewRecorder(), request)
		},
		"a change": func() {
			_ = New(reader, ofReader).call(t.Context(), http.Header{"Authorization": {"Bearer any"}}, api.CatalogServiceCommitProcedure, &api.CommitRequest{}, &api.CommitResponse{})
		},
	} {
		for deadline := time.Now().Add(time.Minute); len(named) == 0; passOn() {
			if time.Now().After(deadline) {
				t.Fatalf("%s never arrives", how)
			}
		}
		if got := <-named; got != "test/1" {
			t.Errorf("%s is meant for %q", how, got)
		}
	}
}

// farewell is a listener whose first connection is that of a writer which stops just as a request is sent.
type farewell struct {
	net.Listener
	said bool
}

func (l *farewell) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil || l.said {
		return conn, err
	}
	l.said = true
	go func() {
		defer conn.Close()
		const preface, headers, settings, goAway = 24, 1, 4, 7
		_, _ = conn.Write([]byte{0, 0, 0, settings, 0, 0, 0, 0, 0})
		_, err := io.CopyN(io.Discard, conn, preface)
		for frame := make([]byte, 9); err == nil; {
			if _, err = io.ReadFull(conn, frame); err == nil {
				_, err = io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(frame)>>8))
			}
			if frame[3] == headers {
				time.Sleep(50 * time.Millisecond) // A body that is not held back is on its way.
				_, _ = conn.Write([]byte{0, 0, 8, goAway, 0, 0, 0, 0, 0, 16: 0})
			}
		}
	}()
	return l.Accept()
}

func TestAWriteThatCrossesAWritersFarewellIsSentAgain(t *testing.T) {
	for _, at := range []level.Level{level.Served, level.Newest} {
		writer := httptest.NewUnstartedServer(Receive(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			_, _ = w.Write(body)
		})))
		writer.Listener, writer.Config.Protocols = &farewell{Listener: writer.Listener}, new(http.Protocols)
		writer.Config.Protocols.SetUnencryptedHTTP2(true)
		writer.Start()
		t.Cleanup(writer.Close)
		reader, reply := readerAt(writer.Listener.Addr().String(), time.Now().Add(time.Hour), at), httptest.NewRecorder()
		Forward(reader, &Arrivals{Now: time.Now}, nil).ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/write", strings.NewReader("m f=1 1")))
		if reply.Code != http.StatusOK || reply.Body.String() != "m f=1 1" {
			t.Errorf("at level %d: %d %s", at, reply.Code, reply.Body)
		}
	}
}

func TestAWriteThatIsPassedOnWaitsForAStartingWriter(t *testing.T) {
	own := replica.New()
	own.Restore(state.New(roster.Found("test", 1, roster.Member{ID: 1, Name: "writer-1", Role: model.Writer, Seat: roster.Voter}, 1)))
	writer := service.New(service.Config{Replica: own, Consensus: idle{}})
	request, began := httptest.NewRequest(http.MethodPost, "/write", nil), time.Now()
	request.Header.Set(rpc.FromHeader, "reader-1")
	time.AfterFunc(startPatience/10, func() { own.Confirm(1, time.Now().Add(time.Hour)) })
	AwaitStart(writer, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if writer.Policy("").Stale && time.Since(began) < startPatience {
			t.Error("it is served before the writer has caught up")
		}
	})).ServeHTTP(httptest.NewRecorder(), request)
}
