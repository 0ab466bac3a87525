package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/relay"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxHeaderBytes = 16 << 10
	maxStreams     = 8192 // on one connection
	maxInFlight    = 1 << 16
	keptForChanges = maxInFlight / 8  // of those, and for GetStatus: watches may keep the rest for days
	keptForStatus  = maxInFlight / 64 // of those: changes pile up just when an operator needs it
	headerTimeout  = 10 * time.Second
	idleTimeout    = 5 * time.Minute
	// A client that does not answer pings is dropped, and with it its watches.
	deadClientTimeout = 30 * time.Second

	// linger is how long a stopping node keeps its connections, closing each after its next answer.
	// Closing an idle HTTP/1 connection instead would race with the client's next request.
	linger       = 100 * time.Millisecond
	drainStep    = 250 * time.Millisecond
	drainTimeout = 10 * time.Second
)

// Serve answers on l until ctx ends. It then fails /readyz, ends the watches, calls handOver, and
// returns once the requests that it has accepted are answered.
func (s *Server) Serve(ctx context.Context, l net.Listener, handOver func()) error {
	httpServer := &http.Server{
		Handler:           s.door.guard(s.guardBrowsers(s.refuseStrangers(relay.Receive(answerUnknownMethods(s.mux))))),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          log.New(httpLog{s.logger}, "", 0),
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState:         follow,
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, SendPingTimeout: deadClientTimeout, WriteByteTimeout: stallTimeout,
			MaxReadFrameSize: rpc.FrameSize,
		},
	}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.Protocols.SetUnencryptedHTTP2(s.credentials == nil)
	l = entrance{l, s.door.lobby}
	if s.credentials != nil {
		l = tls.NewListener(l, s.credentials.ServerTLS())
	}
	defer httpServer.Close()
	failed := make(chan error, 1)
	go func() { failed <- httpServer.Serve(l) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	s.node.Stop()
	handOver()
	l.Close()
	time.Sleep(linger)
	s.drain(httpServer)
	return nil
}

func (s *Server) refuseStrangers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := relay.CheckCluster(s.node, r); err != nil {
			writeError(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// httpLog takes what net/http reports. All of it is about a client's connection, except a handler's panic.
type httpLog struct{ *slog.Logger }

func (l httpLog) Write(line []byte) (int, error) {
	text, level := strings.TrimSpace(string(line)), slog.LevelDebug
	if _, what, _ := strings.Cut(text, ": "); strings.HasPrefix(what, "panic serving") {
		level = slog.LevelError
	}
	l.Log(context.Background(), level, text)
	return len(line), nil
}

// drain goes by the count of requests, because Shutdown alone also waits seconds for a connection
// that was opened and never used.
func (s *Server) drain(httpServer *http.Server) {
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); {
		idle := s.inFlight.Load() == 0
		step, cancel := context.WithTimeout(context.Background(), drainStep)
		err := httpServer.Shutdown(step)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || (idle && s.inFlight.Load() == 0) {
			return
		}
	}
	s.logger.Warn("stopping with requests unanswered", "requests", s.inFlight.Load())
}

// track counts and bounds the clients' requests.
func (s *Server) track(right func(*http.Request) model.Right, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.node.Stopping() {
			w.Header().Set("Connection", "close")
		}
		limit := int64(maxInFlight - keptForStatus)
		if r.URL.Path == api.ClusterServiceGetStatusProcedure {
			limit = maxInFlight
		} else if right(r) == model.ReadRight {
			limit = maxInFlight - keptForChanges
		}
		connections := s.door.lobby.busy.limit * limit / maxInFlight
		defer s.inFlight.Add(-1)
		var full string
		if s.inFlight.Add(1) > limit {
			full = fmt.Sprintf("%d unanswered requests", limit)
		} else if s.door.lobby.busy.held.Load() >= connections {
			full = fmt.Sprintf("unanswered requests on %d connections, which is all that its limit on open files allows", connections)
		}
		if full != "" {
			reason := model.Overloaded
			if _, isRPC := serviceAt(r.Pattern); !isRPC && right(r) == model.IngestRight {
				reason = model.Unreachable // which is 503. After a 429, some clients of InfluxDB drop their points.
			}
			w.Header().Set("Retry-After", "1")
			writeError(w, r, model.Refuse(reason, "this node has %s", full))
			return
		}
		defer markAdmitted(r)()
		next.ServeHTTP(w, r)
		deliver(w, r, stallTimeout)
	})
}
