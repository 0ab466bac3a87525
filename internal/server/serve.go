package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	maxHeaderBytes = 64 << 10
	maxStreams     = 8192 // on one connection
	maxInFlight    = 1 << 16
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
		Handler:           s.guardBrowsers(s.mux),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, SendPingTimeout: deadClientTimeout, WriteByteTimeout: stallTimeout,
		},
	}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.Protocols.SetUnencryptedHTTP2(s.credentials == nil)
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
func (s *Server) track(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.node.Stopping() {
			w.Header().Set("Connection", "close")
		}
		defer s.inFlight.Add(-1)
		if s.inFlight.Add(1) > maxInFlight {
			w.Header().Set("Retry-After", "1")
			writeError(w, r, model.Refuse(model.Overloaded, "this node has %d unanswered requests", maxInFlight))
			return
		}
		next.ServeHTTP(w, r)
	})
}
