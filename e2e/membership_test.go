package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// load commits files until it is checked.
type load struct {
	cluster
	stop    context.CancelFunc
	running sync.WaitGroup

	mu    sync.Mutex
	saved []model.ID
}

// startLoad keeps changes in flight on every node that is running now. Each must be saved.
func (c cluster) startLoad() *load {
	ctx, stop := context.WithCancel(c.t.Context())
	l := &load{cluster: c, stop: stop}
	nodes := c.Running()
	for i := range nodes {
		committer := c.client(slices.Concat(nodes[i:], nodes[:i])...)
		l.running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				file := foreignFile("load", time.Now())
				if _, err := committer.Commit(context.Background(), adding(file)); err != nil {
					c.t.Errorf("a change failed: %v", err)
					return
				}
				l.mu.Lock()
				l.saved = append(l.saved, file.ID)
				l.mu.Unlock()
			}
		})
	}
	c.t.Cleanup(l.end)
	return l
}

func (l *load) end() {
	l.stop()
	l.running.Wait()
}

// checkSaved ends the load, and checks that every running node lists exactly what was saved.
func (l *load) checkSaved() {
	l.t.Helper()
	l.end()
	slices.SortFunc(l.saved, model.ID.Compare)
	for _, n := range l.Running() {
		var listed []model.ID
		for _, f := range l.files("load", n) {
			listed = append(listed, f.ID)
		}
		if slices.SortFunc(listed, model.ID.Compare); len(listed) == 0 || !slices.Equal(listed, l.saved) {
			l.t.Errorf("%s lists %d files, and %d were saved", n.Name, len(listed), len(l.saved))
		}
	}
}

// awaitVoters waits until the leader has exactly these voters, in any order, and all are up.
func (c cluster) awaitVoters(want ...*local.Node) {
	c.t.Helper()
	c.eventually("the voters are right", func(ctx context.Context) error {
		status, err := c.leader().Status(ctx)
		voters := local.Voters(status)
		if len(voters) != len(want) || slices.ContainsFunc(want, func(n *local.Node) bool { return !slices.Contains(voters, n.Name) }) {
			return fmt.Errorf("they are %q (%w)", voters, err)
		}
		if int(status.GetFailureTolerance()) != (len(want)-1)/2 {
			return fmt.Errorf("the failure tolerance is %d", status.GetFailureTolerance())
		}
		return nil
	})
}

func (c cluster) add(role model.Role) *local.Node {
	c.t.Helper()
	n, err := c.Add(role)
	c.check(err)
	return n
}

func TestARollingRestartFailsNoRequest(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, Compactors: 1})
	l := c.startLoad()
	for _, n := range c.Nodes() {
		c.keelson("member", "safe-to-stop", n.Name, "--wait", "1m")
		restarting, restarted := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		for _, other := range c.Nodes() {
			if other != n {
				senders.Go(func() { c.commitWithNoRetry(restarting, other, "") })
			}
		}
		err := errors.Join(n.Restart(), n.WaitReady(c.ctx()))
		restarted()
		senders.Wait()
		c.check(err)
	}
	l.checkSaved()
}

// commitWithNoRetry sends changes to one node until ctx ends. No client is there to hide a failure.
func (c cluster) commitWithNoRetry(ctx context.Context, n *local.Node, token string) {
	catalog := api.NewCatalogServiceClient(c.HTTP, n.URL())
	for ctx.Err() == nil {
		change := connect.NewRequest(&api.CommitRequest{Id: model.NewID().String(), Add: api.FilesOf([]model.File{foreignFile("plain", time.Now())})})
		if token != "" {
			change.Header().Set("Authorization", "Bearer "+token)
		}
		if _, err := catalog.Commit(c.t.Context(), change); err != nil {
			c.t.Errorf("a change through %s failed: %v", n.Name, err)
			return
		}
	}
}

func TestTheLeadMovesOnCommandToWritersOnly(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, Compactors: 1})
	l := c.startLoad()
	successor := c.writersBut(c.leader())[0]
	c.try("transfer", successor.Name).expect(t, 0, successor.Name+" leads")
	c.try("transfer", "reader-1").expect(t, 1, "reader")
	c.try("transfer", "compactor-1").expect(t, 1, "compactor")
	c.try("transfer", "nobody").expect(t, 1, "nobody")
	l.checkSaved()
}

func TestWritersJoinAndLeave(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 3})
	l := c.startLoad()
	c.add(model.Writer)
	c.add(model.Writer)
	c.awaitVoters(c.Nodes()...)

	leader := c.leader()
	c.keelson("member", "remove", leader.Name)
	leader.Kill()
	c.awaitVoters(c.Running()...)
	l.checkSaved()
}

func TestADeadWriterIsReplacedInOneCommand(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3})
	l := c.startLoad()
	dead := c.leader()
	dead.Kill()
	c.eventually("status asks for a person", func(context.Context) error { return c.try("status").is(3, dead.Name) })

	// Until then, the majority needs both of the others.
	for _, needed := range c.Running() {
		c.try("member", "safe-to-stop", needed.Name).expect(t, 3, "not safe", dead.Name)
		c.try("member", "remove", needed.Name).expect(t, 1, "majority")
	}
	c.try("member", "replace", dead.Name, "typo", "--wait", "1s").expect(t, 1, "was not removed")

	c.keelson("member", "replace", dead.Name, c.add(model.Writer).Name)
	c.awaitVoters(c.Running()...)
	c.eventually("status is calm", func(context.Context) error { return c.try("status").is(0) })
	l.checkSaved()
}

func TestAWriterWithAnEmptyDiskReplacesItself(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 3})
	l := c.startLoad()
	wiped := c.leader()
	c.check(wiped.Wipe())
	c.check(wiped.Start())
	c.check(wiped.WaitReady(c.ctx()))
	c.awaitVoters(c.Nodes()...)

	// Its new vote counts: without it there would be no majority now.
	c.writersBut(wiped)[0].Kill()
	c.write("wind", readings(hoursAgo(1), 1))
	l.checkSaved()
}

func TestReadersJoinDuringAnElection(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3})
	l := c.startLoad()
	var joiners []*local.Node
	for _, fault := range []func(*local.Node){(*local.Node).Freeze, (*local.Node).Kill} {
		leader := c.leader()
		joiners = append(joiners, c.add(model.Reader))
		fault(leader)
		joiners = append(joiners, c.add(model.Reader), c.add(model.Compactor))
		for _, n := range joiners {
			c.check(n.WaitReady(c.ctx()))
		}
		leader.Kill()
		c.check(leader.Start())
		c.check(leader.WaitReady(c.ctx()))
		c.awaitVoters(c.Nodes(model.Writer)...)
	}
	l.checkSaved()
}

func TestTheHealthyWriterWithTheHighestPriorityLeads(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 5})
	first := c.leader()
	others := c.writersBut(first)
	leads := func(n *local.Node) {
		c.eventually(n.Name+" leads", func(context.Context) error { return c.try("status", "--url", n.URL()).is(0, n.Name+", term") })
	}
	c.try("member", "priority", "nobody", "2").expect(t, 1, "no writer is named")
	c.keelson("member", "priority", others[0].Name, "3")
	leads(others[0])
	c.try("status").expect(t, 0, ": priority")

	for _, n := range []*local.Node{others[0], first, others[1], others[2]} {
		c.keelson("member", "priority", n.Name, "0")
	}
	leads(others[3])
	others[3].Kill()
	c.eventually("a writer of priority 0 leads", func(context.Context) error { return c.try("job", "release-sweep").is(0) })
}
