package admit

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

var halfARequest = "GET /livez HTTP/1.1\r\n" + strings.Repeat("a: 1\r\n", 2000)

// room is what the lobbies of these tests hold.
const room = 4 << 20

func (l *lobby) shrink() {
	b := budget.New(budget.Config{Role: model.Compactor, Heap: room * 1000 / 42}) // It gives both kinds 42 in 1000.
	l.strangers, l.regulars, l.strangerBytes = b.Part(budget.Strangers), b.Part(budget.Regulars), connectionBytes
}

// flood opens twice as many connections as there is room for, at the least that each holds. It demands that
// the node closes the excess, and sooner than any deadline would.
func (r *rig) flood(each int, open func() net.Conn) {
	r.t.Helper()
	var conns []net.Conn
	for range 2 * room / each {
		conns = append(conns, open())
	}
	closed := make(chan bool, len(conns))
	for _, conn := range conns {
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			closed <- true
		}()
		defer conn.Close()
	}
	limit := time.After(headerTimeout / 2)
	for n := range len(conns) / 2 {
		select {
		case <-closed:
		case <-limit:
			r.t.Fatalf("the node has closed %d of %d connections", n, len(conns))
		}
	}
}

// ask makes a request on a connection, and sends the start of the next with it.
func (r *rig) ask(conn net.Conn, path, token, next string) net.Conn {
	r.t.Helper()
	_, err := io.WriteString(conn, "HEAD "+path+" HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "+token+"\r\n\r\n"+next)
	r.check(err)
	answer, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
	r.check(err)
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		r.t.Fatalf("%s: %s", path, answer.Status)
	}
	return conn
}

func (r *rig) dialTLS(protocol string) net.Conn {
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}}
	config.DynamicRecordSizingDisabled = true // so that a request and the next share a record
	return tls.Client(r.dial(), config)
}

func send(conn net.Conn, text string) net.Conn {
	_, _ = io.WriteString(conn, text) // The node may have closed it.
	return conn
}

func TestUnfinishedHeadersOverHTTP1AreCharged(t *testing.T) {
	t.Parallel()
	r := assemble(t)
	r.door.lobby.shrink()
	r.serve()
	r.flood(300<<10, func() net.Conn { return send(r.dial(), halfARequest) })
}

func TestConnectionsThatWaitAreBoundedInEveryState(t *testing.T) {
	t.Parallel()
	pings := http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00" + strings.Repeat("\x00\x00\x08\x06\x00\x00\x00\x00\x00pingping", 1000)
	streams := bytes.NewBufferString(http2.ClientPreface) // whose answers get no window
	framer := http2.NewFramer(streams, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	for i := range uint32(100) {
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: []byte("\x82\x87\x85"), EndHeaders: true, EndStream: true}) // GET /index.html
	}
	for name, c := range map[string]struct {
		each int
		open func(s *rig, token string) net.Conn
	}{
		"silent":         {32 << 10, func(s *rig, _ string) net.Conn { return s.dial() }},
		"in a handshake": {64 << 10, func(s *rig, _ string) net.Conn { return send(s.dial(), "\x16\x03\x01\x40\x00"+halfARequest) }},
		"pinging":        {64 << 10, func(s *rig, _ string) net.Conn { return send(s.dialTLS("h2"), pings) }},
		"with streams":   {400 << 10, func(s *rig, _ string) net.Conn { return send(s.dialTLS("h2"), streams.String()) }},
		"after a probe":  {300 << 10, func(s *rig, _ string) net.Conn { return s.ask(s.dialTLS("http/1.1"), "/livez", "", halfARequest) }},
		"idle":           {32 << 10, func(s *rig, token string) net.Conn { return s.ask(s.dialTLS("http/1.1"), "/", token, "") }},
		"after a request": {300 << 10, func(s *rig, token string) net.Conn {
			return s.ask(s.dialTLS("http/1.1"), "/", token, halfARequest)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := assembleSecured(t)
			s.door.lobby.shrink()
			s.serve()
			token := "token"
			s.flood(c.each, func() net.Conn { return c.open(s, token) })
			s.await("nothing is left", func() bool { return s.door.lobby.strangers.Held()+s.door.lobby.regulars.Held() == 0 })
		})
	}
}

func TestAFloodOfStrangersClosesNoClientAndKeepsOutNoProbe(t *testing.T) {
	t.Parallel()
	s := assembleSecured(t)
	s.door.lobby.shrink()
	s.serve()
	token := "token"
	client := s.ask(s.dialTLS("http/1.1"), "/", token, "")
	for range 2 * room / connectionBytes {
		s.dial()
	}
	s.ask(s.dialTLS("http/1.1"), "/livez", "", "")
	s.ask(client, "/", token, "")
}

func TestIdleClientsLeaveAQuarterOfTheOpenFiles(t *testing.T) {
	t.Parallel()
	const files = 128
	r := assemble(t)
	r.door.lobby.shareFiles(files)
	r.serve()
	r.flood(room/(files*3/4), func() net.Conn { return r.ask(r.dial(), "/", "", "") })
	r.await("none is counted", func() bool { return r.door.lobby.open.Load() == 0 && r.door.lobby.busy.Load() == 0 })
}

func TestBusyConnectionsHaveHalfOfTheOpenFilesAndLeaveSomeForChanges(t *testing.T) {
	t.Parallel()
	const files, reads = 32, 14
	r := assemble(t)
	r.door.lobby.shareFiles(files)
	r.serve()
	for n := range int64(reads) { // One at a time, since only a quarter of the files may wait to be admitted.
		send(r.dial(), "POST "+api.CatalogServiceListTablesProcedure+" HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 5000\r\n\r\n")
		r.await("it is admitted", func() bool { return r.door.lobby.busy.Load() == n+1 })
	}
	r.expect(http.DefaultClient, api.CatalogServiceListTablesProcedure, http.StatusTooManyRequests, "open files")
	r.expect(http.DefaultClient, api.ClusterServiceGetStatusProcedure, http.StatusOK)
}

func TestChangesLeaveSomeConnectionsForGetStatus(t *testing.T) {
	t.Parallel()
	const files, changes = 128, 63
	r := assemble(t)
	r.door.lobby.shareFiles(files)
	r.serve()
	for n := range int64(changes) {
		send(r.dial(), "POST "+api.CatalogServiceCommitProcedure+" HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 5000\r\n\r\n")
		r.await("it is admitted", func() bool { return r.door.lobby.busy.Load() == n+1 })
	}
	r.expect(http.DefaultClient, api.CatalogServiceCommitProcedure, http.StatusTooManyRequests, "open files")
	r.expect(http.DefaultClient, api.ClusterServiceGetStatusProcedure, http.StatusOK)
}

// from is a connection from a host.
type from struct {
	net.Conn
	host   string
	closed atomic.Bool
}

func (c *from) RemoteAddr() net.Addr       { return &net.TCPAddr{IP: net.ParseIP(c.host)} }
func (c *from) Read(p []byte) (int, error) { return len(p), nil }
func (c *from) Close() error               { c.closed.Store(true); return nil }

func TestALobbyClosesThoseOfTheFloodingHostThatHaveWaitedLongest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby(budget.New(budget.Config{}))
		l.shrink()
		reader, peer, busy := &from{host: "10.0.0.1"}, &from{host: "10.0.0.2"}, &from{host: "10.0.0.2"}
		l.enter(reader)
		follow(l.enter(peer), http.StateHijacked)
		l.enter(busy).admit()
		time.Sleep(headerTimeout) // They are past their grace.
		var flood []*from
		for range 10 * room / connectionBytes {
			time.Sleep(time.Second)
			flood = append(flood, &from{host: "10.0.0.2"})
			l.enter(flood[len(flood)-1])
		}
		synctest.Wait()
		if reader.closed.Load() || peer.closed.Load() || busy.closed.Load() {
			t.Errorf("closed: another host's %v, a peer's %v, one with a request %v", reader.closed.Load(), peer.closed.Load(), busy.closed.Load())
		}
		open := slices.IndexFunc(flood, func(c *from) bool { return !c.closed.Load() })
		if kept := flood[open:]; len(kept) > room/connectionBytes || len(kept) < room/connectionBytes/2 || slices.ContainsFunc(kept, func(c *from) bool { return c.closed.Load() }) {
			t.Errorf("of %d, the first that is open is %d", len(flood), open)
		}
	})
}

// backlog is a listener with no end of callers, whose connections close only once they may.
type backlog struct {
	net.Listener
	mayClose chan struct{}
	open     atomic.Int64
}

func (b *backlog) Accept() (net.Conn, error) {
	b.open.Add(1)
	return &slowToClose{from{host: "10.0.0.1"}, b}, nil
}

type slowToClose struct {
	from
	of *backlog
}

func (c *slowToClose) Close() error {
	<-c.of.mayClose
	c.of.open.Add(-1)
	return nil
}

func TestABurstOfConnectionsWaitsForTheEvictedOnesToClose(t *testing.T) {
	const files, callers = 256, 1000
	synctest.Test(t, func(t *testing.T) {
		b, accepted := &backlog{mayClose: make(chan struct{})}, 0
		e := entrance{b, newLobby(budget.New(budget.Config{}))}
		e.lobby.shareFiles(files)
		go func() {
			for ; accepted < callers; accepted++ {
				_, _ = e.Accept()
			}
		}()
		if synctest.Wait(); b.open.Load() > files*3/4+1 {
			t.Errorf("%d connections are open, under a limit of %d files", b.open.Load(), files)
		}
		close(b.mayClose)
		if synctest.Wait(); accepted != callers {
			t.Errorf("only %d callers were accepted", accepted)
		}
	})
}

// Each caller needs a second to be admitted, and ten times as many come in that time as there is room for.
func TestSomeOfACrowdAlwaysGetIn(t *testing.T) {
	for name, hosts := range map[string]int{"behind one address": 1, "each with its own": 1 << 16} {
		synctest.Test(t, func(t *testing.T) {
			const places, seconds = room / connectionBytes, 5
			l, admitted := newLobby(budget.New(budget.Config{})), new(atomic.Int64)
			l.shrink()
			for i := range 10 * places * seconds {
				conn := &from{host: fmt.Sprint("10.0.", i%hosts/256, ".", i%hosts%256)}
				v := l.enter(conn)
				time.AfterFunc(time.Second, func() {
					if !conn.closed.Load() {
						v.admit()
						admitted.Add(1)
					}
				})
				time.Sleep(time.Second / (10 * places))
			}
			if got := admitted.Load(); got < (seconds-1)*places/3 {
				t.Errorf("%s: %d got in", name, got)
			}
		})
	}
}

func TestStrangersInACrowdTakeTurnsToBeParsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, parsed := newLobby(budget.New(budget.Config{})), new(atomic.Int64)
		l.strangersTurns = make(turns, 2)
		arrive := func(n int) (visitors []*visitor) {
			for range n {
				v := l.enter(&from{})
				visitors = append(visitors, v)
				go func() {
					if _, err := v.Read(make([]byte, probeBytes+1)); err == nil {
						parsed.Add(1)
					}
				}()
				synctest.Wait()
			}
			return visitors
		}
		expect := func(when string, want int64) {
			t.Helper()
			if synctest.Wait(); parsed.Load() != want {
				t.Errorf("%s, %d were parsed, not %d", when, parsed.Load(), want)
			}
		}
		arrive(3)
		expect("with no crowd", 3)
		(&budget.Reservation{Part: l.strangers}).Force(crowdedBytes)
		crowd := arrive(6)
		expect("in a crowd", 5)
		crowd[0].admit()
		expect("once one is admitted", 6)
		crowd[5].evictFrom(l.strangers)
		time.Sleep(3 * longestTurn)
		expect("once their time is up, and one is evicted", 8)
	})
}

func TestANewConnectionDoesNotWaitBehindThoseWhoseStreamsWereRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 300
		l := newLobby(budget.New(budget.Config{}))
		for range flood {
			v := l.enter(&from{})
			for range 2 * stepsPerTurn {
				v.addStream()
			}
			go func() { _, _ = v.Read(make([]byte, probeBytes+1)) }() // It cannot fail.
		}
		synctest.Wait()
		began := time.Now()
		if _, err := l.enter(&from{}).Read(make([]byte, probeBytes+1)); err != nil || time.Since(began) > longestTurn {
			t.Errorf("it was read after %v: %v", time.Since(began), err)
		}
		time.Sleep(flood * longestTurn)
	})
}

// None of the flood's connections has had a stream refused yet.
func TestANewConnectionDoesNotWaitBehindAFloodOfNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 300
		l := newLobby(budget.New(budget.Config{}))
		for range flood {
			v := l.enter(&from{})
			go func() { _, _ = v.Read(make([]byte, probeBytes+1)) }() // It cannot fail.
			synctest.Wait()
		}
		began := time.Now()
		if _, err := l.enter(&from{}).Read(make([]byte, probeBytes+1)); err != nil {
			t.Fatal(err)
		}
		var wrong error
		if waited := time.Since(began); waited > longestTurn {
			wrong = fmt.Errorf("it was read after %v", waited)
		}
		known.Needs(t, known.TokensAreTheirHolders, wrong)
		time.Sleep(flood * longestTurn)
	})
}

func TestAFloodOfAnAdmittedCallerIsBoundedLikeAStrangers(t *testing.T) {
	for name, become := range map[string]func(*visitor){
		"between requests": func(v *visitor) { v.admit()() },
		"beside a watch": func(v *visitor) {
			for range stepsPerTurn {
				v.addStream()
				v.admit()
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, parsed := newLobby(budget.New(budget.Config{})), new(atomic.Int64)
			for range 100 {
				v := l.enter(&from{})
				become(v)
				go func() {
					_, _ = v.Read(make([]byte, 100)) // It cannot fail.
					parsed.Add(1)
				}()
			}
			synctest.Wait()
			atOnce := parsed.Load()
			if time.Sleep(100 * longestTurn); atOnce != int64(cap(l.regularsTurns)) || parsed.Load() != 100 {
				t.Errorf("%s, %d connections were parsed at once, and %d in the end", name, atOnce, parsed.Load())
			}
		})
	}
}

// counted is a connection that counts the reads of all.
type counted struct {
	from
	reads *atomic.Int64
}

func (c *counted) Read(p []byte) (int, error) {
	c.reads.Add(1)
	return len(p), nil
}

// Each connection that has something to read runs before it takes a turn, and consensus waits behind them all.
func TestConnectionsThatAllSendAtOnceDoNotAllRunAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, reads := newLobby(budget.New(budget.Config{})), new(atomic.Int64)
		for range 100 {
			v := l.enter(&counted{reads: reads})
			v.admit()()
			go func() { _, _ = v.Read(make([]byte, 100)) }() // It cannot fail.
		}
		synctest.Wait()
		var wrong error
		if reads.Load() == 100 {
			wrong = errors.New("all were read at once")
		}
		known.Bug(t, wrong, "read at once")
		time.Sleep(100 * longestTurn)
	})
}

// deaf is a connection whose client takes nothing.
type deaf struct {
	from
	until <-chan struct{}
}

func (c *deaf) Write([]byte) (int, error) {
	<-c.until
	return 0, net.ErrClosed
}

func TestWhatIsQueuedBesideAWatchIsCounted(t *testing.T) {
	for name, queue := range map[string]func(*visitor){
		"streams": func(v *visitor) {
			for range room / 4 / streamBytes {
				v.addStream()
				v.addStream()
				v.admit()() // A good request now and then clears nothing.
			}
		},
		"pings": func(v *visitor) {
			go func() { _, _ = v.Write([]byte("pong")) }() // It ends with the test.
			synctest.Wait()
			_, _ = v.Read(make([]byte, room/4/queuedPerByte)) // It cannot fail.
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLobby(budget.New(budget.Config{}))
			l.shrink()
			watch := func(conn net.Conn) *visitor {
				v := l.enter(conn)
				v.addStream()
				v.admit()
				return v
			}
			honest, closed := &from{}, 0
			_, _ = watch(honest).Read(make([]byte, room)) // It sends a large body.
			time.Sleep(time.Hour)
			flood := make([]deaf, 20)
			for i := range flood {
				flood[i].until = t.Context().Done()
				queue(watch(&flood[i]))
				time.Sleep(time.Second)
			}
			for i := range flood {
				if flood[i].closed.Load() {
					closed++
				}
			}
			if held := l.regulars.Held(); held > room || held == 0 || closed < len(flood)/2 || honest.closed.Load() {
				t.Errorf("%s count %d bytes. %d connections were closed, and an honest one: %v", name, held, closed, honest.closed.Load())
			}
		})
	}
}
