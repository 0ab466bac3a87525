package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// builds are the programs at the two ends of an upgrade.
type builds struct {
	released, current string
	// level is the release's.
	level level.Level
}

func buildsFrom(t *testing.T, release localtest.Release) builds {
	t.Helper()
	current, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return builds{release.Program(t), current, release.Level}
}

// fromTheLastRelease returns the two builds that can run side by side.
func fromTheLastRelease(t *testing.T) builds {
	t.Helper()
	releases := localtest.Releases()
	return buildsFrom(t, releases[len(releases)-1])
}

// fromLevel returns the release of a level, and this build.
func fromLevel(t *testing.T, l level.Level) builds {
	t.Helper()
	return buildsFrom(t, localtest.Releases()[l-level.One])
}

// fromEachServedRelease runs a test with each release at whose level this build serves.
func fromEachServedRelease(t *testing.T, test func(*testing.T, builds)) {
	t.Helper()
	fromEachRelease(t, func(l level.Level) bool { return !l.NeedsConversion() }, test)
}

// rollToTheLastRelease readies a cluster for a roll to this build. It keeps the level that it has.
func (c cluster) rollToTheLastRelease(b builds) builds {
	c.t.Helper()
	if last := fromTheLastRelease(c.t); b.released != last.released {
		c.switchTo(last.released, c.Nodes()...)
		b.released = last.released
	}
	return b
}

func anyLevel(level.Level) bool { return true }

func fromEachRelease(t *testing.T, wanted func(level.Level) bool, test func(*testing.T, builds)) {
	t.Helper()
	for _, release := range localtest.Releases() {
		if wanted(release.Level) {
			b := buildsFrom(t, release)
			t.Run(fmt.Sprint("from level ", b.level), func(t *testing.T) { test(t, b) })
		}
	}
}

// roll restarts nodes on a build as the runbook says. Meanwhile each other node takes changes from a
// sender that never retries. After each step, all nodes must have the same state.
func (w *work) roll(binary string, nodes ...*local.Node) {
	w.t.Helper()
	for _, n := range nodes {
		w.keelson("member", "safe-to-stop", n.Name, "--wait", "1m")
		restarting, restarted := context.WithCancel(w.t.Context())
		var senders sync.WaitGroup
		for _, other := range w.Running() {
			if other != n {
				senders.Go(func() { w.commitWithNoRetry(restarting, other, w.token) })
			}
		}
		n.Binary = binary
		err := errors.Join(n.Restart(), n.WaitReady(w.ctx()))
		restarted()
		senders.Wait()
		w.check(err)
		w.awaitRounds()
		w.checkSameState()
	}
}

// checkSameState compares the running nodes at one index: the whole state, and on writers also the
// answers that they remember.
func (c cluster) checkSameState() {
	c.t.Helper()
	var mark uint64
	request := connect.NewRequest(&api.MarkStateRequest{Id: model.NewID().String()})
	writers := c.client(c.Running(model.Writer)...)
	c.eventually("a mark is saved", func(ctx context.Context) error {
		marked, err := writers.Recovery.MarkState(ctx, request)
		if err == nil {
			mark = marked.Msg.Index
		}
		return err
	})
	states, answers := map[string][]string{}, map[string][]string{}
	for _, n := range c.Running() {
		cl := c.client(n)
		c.eventually(n.Name+" has reached the mark", func(ctx context.Context) error {
			got, err := cl.Recovery.GetStateHash(ctx, connect.NewRequest(&api.GetStateHashRequest{Index: mark}))
			if err != nil {
				return err
			}
			if states[got.Msg.Hash] = append(states[got.Msg.Hash], n.Name); n.Role == model.Writer {
				answers[got.Msg.VerdictHash] = append(answers[got.Msg.VerdictHash], n.Name)
			}
			return nil
		})
	}
	if len(states) != 1 || len(answers) != 1 {
		c.t.Fatalf("at index %d the states are %v, and the remembered answers %v", mark, states, answers)
	}
}

// awaitLevel waits until every running node is at a level.
func (c cluster) awaitLevel(want level.Level) {
	c.t.Helper()
	for _, n := range c.Running() {
		c.eventually(fmt.Sprintf("%s is at level %d", n.Name, want), func(ctx context.Context) error {
			status, err := n.Status(ctx)
			if got := level.FromStored(status.GetLevel()); err == nil && got != want {
				err = fmt.Errorf("it is at level %d", got)
			}
			return err
		})
	}
}

func (c cluster) leadWith(writer *local.Node) {
	c.t.Helper()
	c.eventually(writer.Name+" leads", func(context.Context) error { return c.try("transfer", writer.Name).is(0) })
}

func TestRunbookUpgradeAndRollBack(t *testing.T) {
	t.Parallel()
	fromEachServedRelease(t, runbookUpgradeAndRollBack)
}

func runbookUpgradeAndRollBack(t *testing.T, b builds) {
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Readers: 2, Compactors: 1, TLS: true})
	b = c.rollToTheLastRelease(b)
	w := c.startWork(false)
	writers, learners := c.Nodes(model.Writer), c.Nodes(model.Reader, model.Compactor)
	// A reader passes on only a change that comes with a token.
	w.token = strings.TrimSpace(c.keelson("issue", "token", "sender", "--right", "ingest", "--authority", c.Credentials(identity.AuthorityDir)))

	// Each build leads the other, and feeds it.
	w.roll(b.current, writers[0], learners[0])
	for _, leader := range []*local.Node{writers[0], writers[1]} {
		c.leadWith(leader)
		w.awaitRounds()
		c.checkSameState()
	}
	w.roll(b.current, slices.Concat(writers[1:], learners[1:])...)
	c.awaitLevel(b.level)
	c.eventually("status asks for the finish", func(context.Context) error { return c.try("status").is(3, "keelson upgrade finish") })

	w.roll(b.released, slices.Concat(learners, writers)...)
	w.roll(b.current, slices.Concat(writers, learners)...)
	c.try("upgrade", "finish").expect(t, 1, "nothing was changed", "--yes")
	c.try("upgrade", "finish", "--yes").expect(t, 0, fmt.Sprint("is at level ", level.Newest))
	c.awaitLevel(level.Newest)
	c.try("upgrade", "finish").expect(t, 0, "already")
	c.eventually("status is calm", func(context.Context) error { return c.try("status").is(0) })

	w.roll(b.current, c.Nodes()...)
	w.checkDone()
}
