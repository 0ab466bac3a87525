package server

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/model"
)

const (
	hearsayTimeout = 300 * time.Millisecond
	// hearsayLifetime bounds what one node can cost the leader, however often it is asked.
	hearsayLifetime = 250 * time.Millisecond
)

// hearsay gives a learner the leader's news of the other learners, which no feed carries. It
// asks only when someone looks, so an unwatched fleet costs the leader nothing.
type hearsay struct {
	client *http.Client
	scheme string

	mu      sync.Mutex // held while asking
	answer  *api.GetStatusResponse
	askedAt time.Time
}

func newHearsay(credentials *identity.Credentials) *hearsay {
	transport := &http.Transport{IdleConnTimeout: 10 * time.Second, TLSHandshakeTimeout: headerTimeout}
	h := &hearsay{client: &http.Client{Transport: transport, Timeout: hearsayTimeout}, scheme: "http://"}
	if credentials != nil {
		transport.TLSClientConfig, h.scheme = credentials.ClientTLS(), "https://"
	}
	return h
}

// complete adds the leader's news to a learner's status, if the leader answers in time.
func (h *hearsay) complete(status *api.GetStatusResponse) {
	if status.Role == string(model.Writer) {
		return
	}
	leaders := h.ask(status)
	if leaders == nil {
		return
	}
	type key struct {
		name, address string
		voter         bool
	}
	news := map[key]*api.Member{}
	for _, m := range leaders.Members {
		news[key{m.Name, m.Address, m.Voter}] = m
	}
	for i, m := range status.Members {
		if known := news[key{m.Name, m.Address, m.Voter}]; known != nil {
			status.Members[i] = known
		}
	}
	status.FailureTolerance = leaders.FailureTolerance
}

func (h *hearsay) ask(status *api.GetStatusResponse) *api.GetStatusResponse {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.askedAt) < hearsayLifetime {
		return h.answer
	}
	h.answer = nil
	for _, m := range status.Members {
		if m.Name != status.Leader || !m.Voter {
			continue
		}
		request := connect.NewRequest(&api.GetStatusRequest{})
		request.Header().Set("Keelson-From", status.Name) // as on every connection between nodes
		res, err := api.NewClusterServiceClient(h.client, h.scheme+m.Address).GetStatus(context.Background(), request)
		if err == nil && res.Msg.Cluster == status.Cluster && res.Msg.Name == m.Name {
			h.answer = res.Msg
		}
		h.askedAt = time.Now()
	}
	return h.answer
}
