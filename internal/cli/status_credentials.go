package cli

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

const (
	credentialsProblem = "credentials"
	// otherWritersPatience is short, since the status already names a writer that is silent.
	otherWritersPatience = time.Second
)

// credentialProblems returns those that only the other writers know of. Each sees just the credentials that are shown to it.
func (s *session) credentialProblems(ctx context.Context, status *api.GetStatusResponse) (further []*api.Problem) {
	if s.Credentials == "" {
		return nil
	}
	named := map[string]bool{}
	for _, p := range status.Problems {
		named[p.Message] = true
	}
	for _, other := range s.askOtherWriters(ctx, status) {
		for _, p := range other.GetProblems() {
			if p.Kind == credentialsProblem && !named[p.Message] {
				named[p.Message] = true
				further = append(further, &api.Problem{Kind: p.Kind, Message: other.Name + " says: " + p.Message})
			}
		}
	}
	return further
}

// askOtherWriters returns nil for each member that is not one, or does not answer.
func (s *session) askOtherWriters(ctx context.Context, status *api.GetStatusResponse) []*api.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, otherWritersPatience)
	defer cancel()
	getStatus := func(s *session) rpc[api.GetStatusRequest, api.GetStatusResponse] { return s.Cluster.GetStatus }
	answers := make([]*api.GetStatusResponse, len(status.Members))
	var asking sync.WaitGroup
	for i, m := range status.Members {
		if m.Role == string(model.Writer) && m.Name != status.Name {
			asking.Go(func() { answers[i], _ = askMember(ctx, s, m, getStatus, &api.GetStatusRequest{}) })
		}
	}
	asking.Wait()
	return answers
}
