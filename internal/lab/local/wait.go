package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	pollInterval = 20 * time.Millisecond
	// askTimeout keeps one frozen node from holding up a wait.
	askTimeout = 2 * time.Second
)

// Poll calls check until it returns nil. If ctx ends first, the error holds check's last complaint.
func Poll(ctx context.Context, check func(context.Context) error) error {
	var last error
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !machine.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), last)
		}
	}
}

// await is Poll, but gives up at once if the process ends.
func (p *Process) await(ctx context.Context, check func(context.Context) error) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	err := Poll(ctx, func(ctx context.Context) error {
		if !p.Running() {
			giveUp()
		}
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		return check(ctx)
	})
	switch {
	case err == nil:
		return nil
	case !p.Running():
		return fmt.Errorf("%s ended (%v); the end of %s:\n%s", p.Name, p.Wait(), p.Log, p.LogTail()) //nolint:errorlint // It may be nil.
	default:
		return fmt.Errorf("%s is not ready (see %s): %w", p.Name, p.Log, err)
	}
}

// Ready asks the node's /readyz once, and returns its reason if it is not ready.
func (n *Node) Ready(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL()+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := n.cluster.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(reason)))
	}
	return err
}

// WaitReady blocks until the node is ready, and fails if it ends first.
func (n *Node) WaitReady(ctx context.Context) error { return n.await(ctx, n.Ready) }

// Status asks the node for its own view of the cluster.
func (n *Node) Status(ctx context.Context) (*api.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	cluster := api.NewClusterServiceClient(n.cluster.HTTP, n.URL())
	status, err := cluster.GetStatus(ctx, connect.NewRequest(&api.GetStatusRequest{}))
	if err != nil {
		return nil, err
	}
	return status.Msg, nil
}

// WaitReady blocks until every node is ready and a writer leads. It fails if a node is down.
func (c *Cluster) WaitReady(ctx context.Context) error {
	waiting, waitCtx := errgroup.WithContext(ctx)
	for _, n := range c.Nodes() {
		waiting.Go(func() error { return n.WaitReady(waitCtx) })
	}
	if err := waiting.Wait(); err != nil {
		return err
	}
	_, err := c.Leader(ctx)
	return err
}

// Leader blocks until a writer says that it leads and a majority of the voters agree.
func (c *Cluster) Leader(ctx context.Context) (leader *Node, err error) {
	err = Poll(ctx, func(ctx context.Context) error {
		if leader = c.Node(agreedLeader(ctx, c.Running(model.Writer))); leader == nil {
			return errors.New("no writer leads")
		}
		return nil
	})
	return leader, err
}

// agreedLeader returns the name of a writer that claims the lead in a term and that a majority of
// the voters it knows follow in that term, or "".
func agreedLeader(ctx context.Context, writers []*Node) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *api.GetStatusResponse, len(writers))
	for _, n := range writers {
		go func() {
			status, _ := n.Status(ctx) // A nil answer follows nobody.
			answers <- status
		}()
	}
	following := map[uint64]int{}
	claims := map[uint64]*api.GetStatusResponse{}
	for range writers {
		status := <-answers
		if status.GetLeader() == "" {
			continue
		}
		following[status.Term]++
		if status.Leader == status.Name {
			claims[status.Term] = status
		}
		if claim := claims[status.Term]; claim != nil && following[status.Term] > len(Voters(claim))/2 {
			return claim.Name
		}
	}
	return ""
}

// Voters returns the names of the members that vote.
func Voters(status *api.GetStatusResponse) []string {
	var names []string
	for _, m := range status.GetMembers() {
		if m.Voter {
			names = append(names, m.Name)
		}
	}
	return names
}
