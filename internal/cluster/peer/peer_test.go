package peer

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// certified are credentials under which every other node has one role.
type certified struct {
	config *tls.Config
	role   model.Role
}

func (c certified) LinkTLS() *tls.Config                          { return c.config }
func (c certified) Role(*tls.ConnectionState) (model.Role, error) { return c.role, nil }

type caller struct {
	Self Identity
	TCP
}

// echo starts a writer that takes writers only and returns one message. Callers' certificates name
// the given role.
func echo(t *testing.T, callers model.Role) (roster.Member, caller) {
	self := Identity{Member: roster.Member{ID: 1, Name: "w1", Role: model.Writer}, Boot: 1, Cluster: "c/1"}
	listener := TCP{Credentials: certified{role: callers}}
	server := httptest.NewTLSServer(listener.Handler(func(call Call) {
		conn, _, err := call.Accept(self, model.Writer)
		if err != nil {
			return
		}
		defer conn.Close()
		if m, err := conn.Receive(); err == nil && conn.Send(m) == nil {
			_ = conn.Flush()
		}
	}))
	t.Cleanup(server.Close)
	to := self.Member
	to.Address = server.Listener.Addr().String()
	return to, caller{
		Identity{Member: roster.Member{ID: 2, Name: "w2", Role: model.Writer, Address: "host:2"}, Boot: 2, Cluster: "c/1"},
		TCP{Credentials: certified{server.Client().Transport.(*http.Transport).TLSClientConfig, model.Writer}},
	}
}

func TestALargeMessageGoesBothWays(t *testing.T) {
	to, from := echo(t, model.Writer)
	conn, err := from.Dial(t.Context(), from.Self, to, Purpose{Kind: Data})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	sent := &peerpb.Forward{Term: 3, Ops: []*peerpb.Op{{Command: make([]byte, 8<<20)}}}
	if err := errors.Join(conn.Send(sent), conn.Flush()); err != nil {
		t.Fatal(err)
	}
	if got, err := conn.Receive(); err != nil || !proto.Equal(got, sent) {
		t.Fatalf("the message came back changed: %v", err)
	}
}

func TestALargeMessageCrossesANarrowLinkAndReportsItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		sender, receiver := newSocket(near, nil), newSocket(far, bufio.NewReader(narrow{far}))
		defer receiver.Close()
		sent := &peerpb.Forward{Ops: []*peerpb.Op{{Command: make([]byte, 8<<20)}}}
		go func() {
			if err := errors.Join(sender.Send(sent), sender.Flush()); err != nil {
				t.Error(err)
			}
		}()
		var last time.Time
		receiver.OnProgress(func() {
			if gap := time.Since(last); !last.IsZero() && (gap < ProgressInterval || gap > 2*ProgressInterval) {
				t.Errorf("a report came %v after the last", gap)
			}
			last = time.Now()
		})
		if got, err := receiver.Receive(); err != nil || !proto.Equal(got, sent) || time.Since(last) > 2*ProgressInterval {
			t.Fatalf("got %v, and the last report came %v ago", err, time.Since(last))
		}
	})
}

// narrow reads at 1 Mbit/s.
type narrow struct{ io.Reader }

func (n narrow) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return n.Reader.Read(p[:min(len(p), 1250)])
}

func TestTheHandshakeNamesWhatItRefuses(t *testing.T) {
	for want, tc := range map[string]struct {
		certificate model.Role
		change      func(from *caller, to *roster.Member)
	}{
		"reader's credential cannot act as a writer": {model.Reader, func(*caller, *roster.Member) {}},
		"reader may not open":                        {model.Reader, func(e *caller, _ *roster.Member) { e.Self.Role = model.Reader }},
		"another cluster or epoch":                   {model.Writer, func(e *caller, _ *roster.Member) { e.Self.Cluster = "c/2" }},
		"under another id":                           {model.Writer, func(_ *caller, to *roster.Member) { to.ID = 7 }},
		"compactor's credential cannot act": {model.Writer, func(e *caller, _ *roster.Member) {
			e.Credentials = certified{e.Credentials.LinkTLS(), model.Compactor}
		}},
	} {
		to, from := echo(t, tc.certificate)
		tc.change(&from, &to)
		if _, err := from.Dial(t.Context(), from.Self, to, Purpose{Kind: Control}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnotherVersionIsRefused(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, PathPrefix+"control", nil)
	request.Header.Set("Upgrade", "keelson-peer/99")
	response := httptest.NewRecorder()
	if _, _, err := (httpCall{TCP{}, nil, nil, response, request}).Accept(Identity{}, model.Writer); err == nil || !strings.Contains(response.Body.String(), "speaks "+protocol) {
		t.Fatalf("got %v and %q", err, response.Body)
	}
}

func FuzzFrames(f *testing.F) {
	for _, m := range []proto.Message{
		&raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Data: []byte("x")}}},
		&peerpb.Pulse{Term: 2, Voters: []uint64{1, 2}}, &peerpb.Entries{First: 2, Data: [][]byte{{1}, nil}},
	} {
		frame, _ := AppendFrame(nil, m)
		f.Add(frame)
	}
	f.Add([]byte{255, 255, 255, 255, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		m, _, err := readFrame(bytes.NewReader(data), nil, nil)
		if err != nil {
			return
		}
		frame, err := AppendFrame(nil, m)
		if err != nil {
			t.Fatal(err)
		}
		if again, _, err := readFrame(bytes.NewReader(frame), nil, nil); err != nil || !proto.Equal(again, m) {
			t.Fatalf("%v was read back as %v, %v", m, again, err)
		}
	})
}

func TestAnAddressThatIsNoTextIsTurnedAway(t *testing.T) {
	to, from := echo(t, model.Writer)
	for _, address := range []string{"host\xff:2", "host\u202e:2", "ho\tst:2"} {
		from.Self.Address = address
		if _, err := from.Dial(t.Context(), from.Self, to, Purpose{Kind: Data}); !errors.As(err, new(*Rejection)) {
			t.Errorf("%q: got %v", address, err)
		}
	}
}

func TestALearnersFrameIsCheckedBeforeItIsDecoded(t *testing.T) {
	self := Identity{Member: roster.Member{ID: 1, Name: "w1", Role: model.Writer}, Boot: 1}
	received := make(chan error)
	server := httptest.NewServer(TCP{}.Handler(func(call Call) {
		conn, _, err := call.Accept(self, model.Reader)
		if err == nil {
			_, err = conn.Receive()
			conn.Close()
		}
		received <- err
	}))
	defer server.Close()
	to, reader := self.Member, Identity{Member: roster.Member{ID: 2, Name: "r1", Role: model.Reader, Address: "host:2"}, Boot: 2}
	to.Address = server.Listener.Addr().String()
	for message, taken := range map[proto.Message]bool{
		&peerpb.Forward{Ops: []*peerpb.Op{{Command: make([]byte, 8<<20)}}}: true,
		&peerpb.Ask{Seq: 1}: true,
		&peerpb.Forward{Ops: slices.Repeat([]*peerpb.Op{{}}, 100_000)}:   false,
		&raftpb.Message{Entries: slices.Repeat([]*raftpb.Entry{{}}, 10)}: false,
	} {
		conn, err := TCP{}.Dial(t.Context(), reader, to, Purpose{Kind: Feed})
		if err != nil {
			t.Fatal(err)
		}
		_ = errors.Join(conn.Send(message), conn.Flush()) // The other end may hang up first.
		if err := <-received; (err == nil) != taken {
			t.Errorf("a %T of %d bytes: %v", message, proto.Size(message), err)
		}
		conn.Close()
	}
}

func TestTheLongFramesOfLearnersShareTheirRoom(t *testing.T) {
	const size = 1 << 20
	room := budget.New(budget.Config{}).Part(budget.ReaderFrames)
	room.Empty().Grow(room.Limit() - size*3/2)
	read := func(m proto.Message) error {
		frame, err := AppendFrame(nil, m)
		if err == nil {
			_, _, err = readFrame(bytes.NewReader(frame), nil, room)
		}
		return err
	}
	long := &peerpb.Forward{Ops: []*peerpb.Op{{Command: make([]byte, size)}}}
	if err := errors.Join(read(long), read(long)); err != nil || !room.Empty().Grow(size) {
		t.Fatalf("one after the other: %v", err)
	}
	if ofLong, ofShort := read(long), read(&peerpb.Ask{Seq: 1}); ofLong == nil || ofShort != nil {
		t.Errorf("beside another: %v, and a short one: %v", ofLong, ofShort)
	}
}
