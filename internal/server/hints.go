package server

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	hintsPath     = "/keelson/hints"
	maxHintsBytes = 256 << 10
	// readersAsked makes it likely that one is alive and has had queries, even while many come and go.
	readersAsked = 4
)

// HandleHints tells other nodes what this one's caches are used for. Call it before Serve.
func (s *Server) HandleHints(hints func() []byte) {
	s.Handle("GET "+hintsPath, model.ReadRight, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.credentials != nil && access.CallerOf(r.Context()).Role == "" {
			admit.WriteError(w, r, model.Refuse(model.Denied, "only the cluster's nodes may fetch a reader's hints"))
			return
		}
		_, _ = w.Write(hints()) // The caller can do without them.
	}))
}

// FetchHints asks a few other readers at once, and returns the first hints that arrive in time, or none.
func (s *Server) FetchHints(ctx context.Context, within time.Duration) []byte {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	others := s.otherReaders()
	others = others[:min(len(others), readersAsked)]
	answers := make(chan []byte, len(others))
	for _, other := range others {
		go func() { answers <- s.hintsOf(ctx, other) }()
	}
	for range others {
		if hints := <-answers; len(hints) > 0 {
			return hints
		}
	}
	return nil
}

// otherReaders returns them in a random order. It leaves out this node's earlier runs, which the roster lists for a while.
func (s *Server) otherReaders() []roster.Member {
	self := s.node.Status().Self
	others := slices.DeleteFunc(slices.Clone(s.node.Replica().Roster().Members), func(m roster.Member) bool {
		return m.Role != model.Reader || m.Name == self.Name
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// hintsOf takes any failure for a reader that has no hints.
func (s *Server) hintsOf(ctx context.Context, reader roster.Member) []byte {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.asker.URL(reader.Address)+hintsPath, nil)
	if err != nil {
		return nil
	}
	request.Close = true
	response, err := s.asker.Client.Transport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	hints, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxHintsBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return hints
}
