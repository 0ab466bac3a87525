package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/relay"
	"github.com/tidewell-grid/keelson/internal/server/admit"
)

const (
	// linger is how long a stopping node keeps its connections, closing each after its next answer.
	// Closing an idle HTTP/1 connection instead would race with the client's next request.
	linger       = 100 * time.Millisecond
	drainStep    = 250 * time.Millisecond
	drainTimeout = 10 * time.Second
)

// Serve answers on l until ctx ends. It then fails /readyz, ends the watches, calls handOver, and
// returns once the requests that it has accepted are answered.
func (s *Server) Serve(ctx context.Context, l net.Listener, handOver func()) error {
	httpServer := s.gate.NewServer(cleanPaths(s.guard.AgainstBrowsers(s.refuseStrangers(relay.Receive(answerUnknownMethods(s.mux))))))
	ofConn := withLifetime(httpServer.ConnContext)
	httpServer.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return relay.WithConn(ofConn(ctx, conn), conn)
	}
	httpServer.ErrorLog = log.New(httpLog{s.logger}, "", 0)
	httpServer.Protocols.SetUnencryptedHTTP2(s.credentials == nil)
	l = s.gate.Listener(l)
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
			admit.WriteError(w, r, err)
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
		idle := s.gate.InFlight.Load() == 0
		step, cancel := context.WithTimeout(context.Background(), drainStep)
		err := httpServer.Shutdown(step)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || (idle && s.gate.InFlight.Load() == 0) {
			return
		}
	}
	s.logger.Warn("stopping with requests unanswered", "requests", s.gate.InFlight.Load())
}
