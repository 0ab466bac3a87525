package keelson

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/model"
)

// warming is how a reader that has caught up fills its caches. It does without the hints of a reader that does not answer
// in hintsWithin, and stays unready for the longest time at most.
type warming struct {
	Warmer
	hintsWithin, longest time.Duration
}

// Warmer fills a new reader's caches with what the other readers are asked for.
type Warmer interface {
	// Hints says, in up to 256 KiB, what this node's caches are used for. It is empty if there is nothing to tell.
	// Only the cluster's nodes can fetch it.
	Hints() []byte
	// Warm follows the hints of another reader, and returns when it is done or ctx ends. That reader may run
	// another build, or be in the wrong hands, so a hint must be able to waste work and nothing more.
	Warm(ctx context.Context, hints []byte)
}

// WarmUp keeps a new reader from passing /readyz until it has followed another's hints, or for 10 s after it has
// caught up. It does nothing on a node of another role. Call it once, before Run.
func (n *Node) WarmUp(warmer Warmer) {
	if n.config.Role != model.Reader {
		return
	}
	n.warming = &warming{Warmer: warmer, hintsWithin: time.Second, longest: 10 * time.Second}
	n.service.SetCold(true)
	n.server.HandleHints(warmer.Hints)
}

// warmUp ends the wait at its deadline, even if the warmer takes longer to return.
func (n *Node) warmUp(ctx context.Context) {
	defer n.service.SetCold(false)
	if n.service.AwaitCaughtUp(ctx) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, n.warming.longest)
	defer cancel()
	context.AfterFunc(ctx, func() { n.service.SetCold(false) })
	began := time.Now()
	hints := n.server.FetchHints(ctx, n.warming.hintsWithin)
	if len(hints) == 0 {
		return
	}
	err := guard.CallOf("the warmer", func() error {
		n.warming.Warm(ctx, hints)
		return nil
	})
	if err != nil {
		n.config.Logger.Warn("could not warm the caches", "error", err)
		return
	}
	n.config.Logger.Info("warmed the caches", "took", time.Since(began).Round(time.Millisecond), "whole", ctx.Err() == nil)
}
