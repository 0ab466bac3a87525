package keelson_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

var latest = model.Freshness{Linearizable: true}

func reasonOf(err error) model.Reason {
	if refusal := api.RefusalIn(err); refusal != nil {
		return refusal.Reason
	}
	return ""
}

// insist repeats a call that a busy machine may have refused for want of a leader.
func insist(t *testing.T, call func() error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		err := call()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestTheWorkOfAnEndedTermSetsNoValue(t *testing.T) {
	type call struct {
		ctx  context.Context
		node *keelson.Node
	}
	calls := make(chan call)
	members, c := startClusterWith(t, func(node *keelson.Node) {
		node.WhileLeading(time.Millisecond, func(ctx context.Context) error {
			select {
			case calls <- call{ctx, node}:
			default:
			}
			return nil
		})
	})
	var old call
	var version uint64
	insist(t, func() error { // An attempt whose term ends meanwhile may be saved with no answer, so each reads the version anew.
		old = <-calls
		value, err := old.node.Get(old.ctx, "cursor", latest)
		if err == nil {
			version, err = old.node.CompareAndSet(old.ctx, "cursor", value.Version, []byte("first"))
		}
		return err
	})
	// The lead comes back, so only the term tells the old work from new.
	other := map[bool]string{true: "writer-2", false: "writer-1"}[old.node.Name() == "writer-1"]
	for _, to := range []string{other, old.node.Name()} {
		insist(t, func() error {
			_, err := c.Cluster.TransferLeadership(t.Context(), connect.NewRequest(&api.TransferLeadershipRequest{To: to}))
			return err
		})
	}
	insist(t, func() error {
		_, err := old.node.CompareAndSet(old.ctx, "cursor", version, []byte("stale"))
		if err == nil {
			t.Fatal("the work of an ended term has set the value")
		}
		if reasonOf(err) != model.Precondition {
			return err
		}
		return nil
	})
	reader := members[3].node
	insist(t, func() error {
		got, err := reader.Get(t.Context(), "cursor", latest)
		if err == nil && (string(got.Bytes) != "first" || got.Version != version) {
			t.Fatalf("the reader has %q at version %d", got.Bytes, got.Version)
		}
		return err
	})
	if _, err := reader.CompareAndSet(t.Context(), "cursor", version, nil); reasonOf(err) != model.Denied {
		t.Errorf("a reader was answered %v", err)
	}
}

func TestACounterLosesNoStepInARollingRestart(t *testing.T) {
	need.Long(t)
	members, _ := startCluster(t)
	var running sync.RWMutex // A restart replaces a member's node.
	var saved, inDoubt atomic.Int64
	step := func(m *member) {
		running.RLock()
		node := m.node
		running.RUnlock()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		value, err := node.Get(ctx, "count", model.Freshness{})
		if err != nil {
			return
		}
		count, _ := strconv.Atoi(string(value.Bytes))
		if _, err := node.CompareAndSet(ctx, "count", value.Version, fmt.Append(nil, count+1)); err == nil {
			saved.Add(1)
		} else if reasonOf(err) == "" {
			inDoubt.Add(1)
		}
	}
	restarting, done := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer done()
	for _, m := range members[:3] {
		load.Go(func() {
			for ; restarting.Err() == nil; time.Sleep(time.Millisecond) {
				step(m)
			}
		})
	}
	for _, m := range members {
		goal := saved.Load() + 5
		insist(t, func() error {
			if saved.Load() < goal {
				return fmt.Errorf("only %d steps were saved", saved.Load())
			}
			return nil
		})
		m.stop()
		running.Lock()
		m.start(t)
		running.Unlock()
		awaitReady(m.node)
	}
	done()
	load.Wait()
	insist(t, func() error {
		value, err := members[3].node.Get(t.Context(), "count", latest)
		count, _ := strconv.ParseInt(string(value.Bytes), 10, 64)
		if err == nil && (count < saved.Load() || count > saved.Load()+inDoubt.Load()) {
			t.Errorf("the count is %d, after %d saved steps and %d in doubt", count, saved.Load(), inDoubt.Load())
		}
		return err
	})
}
