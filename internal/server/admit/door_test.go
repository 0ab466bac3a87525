package admit

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
)

const healthCheck = "/grpc.health.v1.Health/Check"

func (r *rig) dial() net.Conn {
	_, address, _ := strings.Cut(r.url, "//")
	conn, err := net.Dial("tcp", address)
	r.check(err)
	r.t.Cleanup(func() { conn.Close() })
	r.check(conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

// stall sends a request over HTTP/2 and gives its answer no window. An empty body is never ended.
// The result waits until the node has reset the stream.
func (r *rig) stall(path, body string, fields int) (awaitReset func()) {
	return r.stallMany(1, path, body, fields)
}

// stallMany sends the requests on one connection. The result waits until the node has reset one more of them.
func (r *rig) stallMany(requests uint32, path, body string, fields int) (awaitReset func()) {
	conn, block := r.dial(), new(bytes.Buffer)
	framer, encoder := http2.NewFramer(conn, conn), hpack.NewEncoder(block)
	header := [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "localhost"}, {":path", path}, {"content-type", "application/json"}}
	for i := range fields {
		header = append(header, [2]string{fmt.Sprint("h", i), ""})
	}
	for _, field := range header {
		r.check(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	_, err := io.WriteString(conn, http2.ClientPreface)
	r.check(err)
	r.check(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for i := range requests {
		r.check(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
		if body != "" {
			r.check(framer.WriteData(2*i+1, true, []byte(body)))
		}
	}
	return func() {
		r.t.Helper()
		for {
			frame, err := framer.ReadFrame()
			r.check(err)
			if frame.Header().Type == http2.FrameRSTStream {
				return
			}
		}
	}
}

func TestLargeHeadersAreChargedUntilTheAnswerIsTaken(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.stall(api.CatalogServiceListTablesProcedure, "{}", 300)
	r.await("the request is charged and counted", func() bool { return r.door.headers.Held() > 300*100 && r.InFlight.Load() == 1 })
	r.expect(http.DefaultClient, api.CatalogServiceListTablesProcedure, http.StatusOK)
	r.await("the other has ended", func() bool { return r.InFlight.Load() == 1 })

	(&budget.Reservation{Part: r.door.headers}).Force(r.door.headers.Limit())
	r.stall(api.CatalogServiceListTablesProcedure, "", 300)()
	r.expect(http.DefaultClient, api.CatalogServiceListTablesProcedure, http.StatusOK)
}

func TestRequestsThatNeedNoCredentialWaitBrieflyAndInBoundedNumbers(t *testing.T) {
	need.Long(t)
	t.Parallel()
	r, plain := start(t), make(chan error, 1)
	r.door.waiting.Add(maxWaiting - 2)
	unfinished, untaken := r.stall(healthCheck, "", 0), r.stall("/nowhere", "{}", 0)
	r.await("both wait", func() bool { return r.door.waiting.Load() == maxWaiting })
	r.stallMany(maxOwnWaiting+1, healthCheck, "", 0)()
	if r.door.waiting.Load() < maxWaiting {
		t.Error("the request that had no place was not cut off before the others' time was up")
	}
	r.expect(servertest.H2C(t, 0), api.CatalogServiceListTablesProcedure, http.StatusOK)

	conn := r.dial()
	go func() {
		fmt.Fprint(conn, "POST /nowhere HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n")
		_, err := io.Copy(io.Discard, conn)
		plain <- err
	}()
	unfinished()
	untaken()
	r.check(<-plain)
	r.await("their places are free", func() bool { return r.door.waiting.Load() == maxWaiting-2 })
	r.expect(servertest.H2C(t, 0), healthCheck, http.StatusOK)
}

// prober returns a client that keeps one connection over HTTP/2, and a probe through it.
func (r *rig) prober() (_ *http.Client, probe func() error) {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	prober := &http.Client{Transport: &http.Transport{Protocols: protocols}}
	r.t.Cleanup(prober.CloseIdleConnections)
	return prober, func() error {
		answer, err := prober.Get(r.url + "/livez")
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
}

func TestAProbeOverHTTP2IsAnsweredThoughOthersRefusalsWait(t *testing.T) {
	t.Parallel()
	r := start(t)
	prober, probe := r.prober()
	r.check(probe())
	r.door.waiting.Add(maxWaiting)
	for range 10 {
		r.check(probe())
		r.expect(prober, healthCheck, http.StatusOK)
	}
}

func TestAProbeIsAnsweredOnAConnectionThatAFloodShares(t *testing.T) {
	t.Parallel()
	r := start(t)
	_, probe := r.prober()
	r.check(probe())
	r.await("the first probe has left the door", func() bool { return r.door.waiting.Load() == 0 })
	r.door.waiting.Add(maxWaiting)
	for v := range r.door.lobby.visitors.Range {
		v.(*visitor).addOwnWaiting(maxOwnWaiting)
	}
	err := probe()
	if err != nil && !strings.Contains(err.Error(), "INTERNAL_ERROR") {
		t.Fatal(err)
	}
	known.Needs(t, known.TokensAreTheirHolders, err)
}

func TestARequestThatWaitsAtAFullDoorIsChargedToItsConnection(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.door.waiting.Add(maxWaiting)
	awaitReset := r.stallMany(maxOwnWaiting+1, "/nowhere", "{}", 0)
	awaitReset()
	if held := r.door.lobby.strangers.Held(); held < r.door.lobby.strangerBytes+maxOwnWaiting*connectionBytes {
		t.Errorf("the connection is charged %d bytes", held)
	}
}
