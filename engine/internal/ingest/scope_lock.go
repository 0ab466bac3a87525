package ingest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// Requests that count a scope's tables side by side would each find the same room. So only one at a time, in the whole
// cluster, may begin tables of a scope with a limit. It holds the scope's lock from its count until its outcome is known.
//
// The lock is one of the database's own values, which holds the time at which it was taken. The log saves no write later than
// txn.Timeout after its arrival, so a lock that is older guards nothing, and one whose writer has died ends by itself.
const (
	lockLife = txn.Timeout + time.Second
	lockPoll = 20 * time.Millisecond
)

var errScopeBusy = model.Refuse(model.Overloaded, "nothing was written: another request is beginning tables of the token's scope")

// scopeLocks lines up a writer's own requests, so that only one for each scope asks the cluster. The zero value is ready.
type scopeLocks struct {
	// turns holds a channel with room for one, by the key of a lock.
	turns sync.Map
}

// take calls count, and returns nil if that finds no need for the lock. Otherwise count has last been called under the lock.
func (l *scopeLocks) take(ctx context.Context, catalog host.Catalog, scope model.Scope, count func() (needed bool, _ error)) (unlock func(outcome error), _ error) {
	waiting, cancel := context.WithTimeout(ctx, txn.Patience)
	defer cancel()
	key := fmt.Sprintf("engine/new-tables/%x", sha256.Sum256(fmt.Appendf(nil, "%q", scope.Tables)))
	entry, _ := l.turns.LoadOrStore(key, make(chan struct{}, 1))
	turn := entry.(chan struct{})
	select {
	case turn <- struct{}{}:
	case <-waiting.Done():
		return nil, errScopeBusy
	}
	var version uint64
	release := func() {
		if version != 0 {
			ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), txn.Patience)
			defer cancel()
			_, _ = catalog.CompareAndSet(ending, key, version, nil) // If that fails, the lock ends with its life.
		}
		<-turn
	}
	needed, err := count()
	if needed && err == nil && catalog.Level() >= host.ValuesLevel {
		if version, err = lockCluster(waiting, catalog, key); err == nil {
			needed, err = count()
		}
	}
	if !needed || err != nil {
		release()
		return nil, err
	}
	return func(outcome error) {
		if errors.Is(outcome, txn.ErrInDoubt) {
			tasks.After(lockLife, release)
		} else {
			release()
		}
	}, nil
}

// lockCluster returns the version of the value that it has set.
func lockCluster(ctx context.Context, catalog host.Catalog, key string) (uint64, error) {
	for {
		held, err := catalog.Get(ctx, key, model.Freshness{})
		taken, _ := time.Parse(time.RFC3339Nano, string(held.Bytes)) // With no value, that is long ago.
		if now := catalog.Now(); err == nil && now.Sub(taken).Abs() > lockLife {
			var version uint64
			if version, err = catalog.CompareAndSet(ctx, key, held.Version, now.AppendFormat(nil, time.RFC3339Nano)); err == nil {
				return version, nil
			}
		}
		if err != nil && model.ReasonOf(err) != model.Conflict { // No reason of the value's is one to drop the points for.
			return 0, fmt.Errorf("nothing was written: this writer cannot take its turn to begin tables of the token's scope: %s", err.Error())
		}
		select {
		case <-time.After(lockPoll):
		case <-ctx.Done():
			return 0, errScopeBusy
		}
	}
}
