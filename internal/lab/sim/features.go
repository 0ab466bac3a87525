package sim

import (
	"math/rand/v2"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// features are what a seed has of the product beside consensus and plain maintenance. They are drawn from a stream of their
// own, so a seed that draws none runs as if there were none to draw.
type features struct {
	undoWindow time.Duration
	// tiers is as in Config.
	tiers bool
	// standby asks for a second storm, through which mirrors copy the cluster.
	standby bool
}

func drawFeatures(seed uint64) features {
	dice := rand.New(rand.NewPCG(seed, 1))
	windows := []time.Duration{0, 2 * time.Second, 20 * time.Second, roster.DefaultUndoWindow, roster.DefaultUndoWindow}
	return features{undoWindow: windows[dice.IntN(len(windows))], tiers: dice.IntN(3) > 0, standby: dice.IntN(4) == 0}
}
