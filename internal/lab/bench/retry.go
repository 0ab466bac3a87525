package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// Every system gets the same client. It asks the next node at once after an error, or when its
// patience runs out, which then doubles. When all nodes have failed it pauses, the longer the longer
// it has waited. Without both, the retries of one gap can keep a busy cluster down for good.
const (
	eagerPatience = 200 * time.Millisecond
	bulkPatience  = time.Minute // for requests of thousands of files
	minPause      = 5 * time.Millisecond
	maxPause      = 100 * time.Millisecond
	// giveUpAfter bounds a request of the load, far beyond any gap that a system promises.
	giveUpAfter = 30 * time.Second
	// askTimeout bounds a question about a node's state, and awaitLimit the wait for a state.
	askTimeout = 2 * time.Second
	awaitLimit = 5 * time.Minute
)

// tryInTurn calls the nodes, from the first'th on, until one succeeds, one refuses for good, or ctx
// ends. It returns the number of calls that failed.
func tryInTurn(ctx context.Context, nodes []Node, first int, patience time.Duration, call func(context.Context, Node) error) (int, error) {
	began := time.Now()
	for failed := 0; ; failed++ {
		attempt, cancel := context.WithTimeout(ctx, patience)
		err := call(attempt, nodes[(first+failed)%len(nodes)])
		timedOut := attempt.Err() != nil
		cancel()
		if _, refused := errors.AsType[*model.Refusal](err); err == nil || refused || ctx.Err() != nil {
			return failed, err
		}
		if timedOut {
			patience *= 2
		} else if (failed+1)%len(nodes) == 0 {
			machine.Sleep(ctx, min(max(minPause, time.Since(began)/10), maxPause))
		}
	}
}

// await polls a condition until it returns nil.
func await(ctx context.Context, what string, condition func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, awaitLimit)
	defer cancel()
	for {
		err := condition(ctx)
		if err == nil {
			return nil
		}
		if !machine.Sleep(ctx, 10*time.Millisecond) {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
	}
}
