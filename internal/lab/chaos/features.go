package chaos

import (
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/promise/load"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// defaultUndoWindow is what the manual says that nodes have unless they are told otherwise. A run with it tells them nothing.
const defaultUndoWindow = 72 * time.Hour

// Features are what a run has of the product, beside the catalog, the points and their maintenance.
type Features struct {
	// UndoWindow is the cluster's. Clients undo half of their deletes, unless it is zero.
	UndoWindow time.Duration
	// Veils lets the first retention be undone too, so that it only hides points for that long.
	Veils bool
	// Standby adds a second bucket and its mirror.
	Standby bool
	// Ballast makes windows so large that they are folded, added to and made ahead.
	Ballast bool
}

// DrawFeatures gives every seed ballast, half of them a standby, and half the default undo window.
func DrawFeatures(seed uint64) Features {
	r := rand.New(rand.NewPCG(seed, 1<<32))
	window := pick(r, []time.Duration{defaultUndoWindow, defaultUndoWindow, 5 * time.Second, 0})
	return Features{UndoWindow: window, Veils: r.IntN(2) == 0, Standby: r.IntN(2) == 0, Ballast: true}
}

func (f Features) flags() []string {
	if f.UndoWindow == defaultUndoWindow {
		return nil
	}
	return []string{"--undo-window", f.UndoWindow.String()}
}

// layOutStandby returns the load's way to its bucket, or nil if the run has none. That bucket stands for another region, so
// it does not share the machine's disk.
func (s *Stage) layOutStandby() (*load.Bucket, error) {
	if !s.config.Standby {
		return nil, nil //nolint:nilnil // as for the load's other bucket
	}
	standby, err := s.NewStandby()
	if err != nil {
		return nil, err
	}
	s.Rig.Disk(standby.Bucket.Name).Detached = true
	return bucketAt(standby.Store), nil
}

// FailMirror kills or freezes the mirror for a time.
func (s *Stage) FailMirror(freeze bool, length time.Duration) {
	mirror := s.Standby.Mirror
	if freeze {
		s.say("the mirror is frozen for %v", length.Round(time.Millisecond))
		mirror.Freeze()
		defer mirror.Thaw()
	} else {
		s.say("the mirror is down for %v", length.Round(time.Millisecond))
		mirror.Kill()
		defer func() { s.must(mirror.Start()) }()
	}
	s.Sleep(length)
}

// holdTiers holds up the next uploads of the lasting table's tiers, each for a time of its own, from the lowest on. A tier that
// has been made ahead then waits while the one below it is made again.
func (s *Stage) holdTiers(lengths ...time.Duration) {
	defer s.Announce("slow uploads of tiers", record.Kept)()
	var holds sync.WaitGroup
	defer holds.Wait()
	table := tables.Lasting
	for _, length := range lengths {
		table = record.RollupOf(table)
		folder := "/" + table + "/"
		hold := s.Rig.Bucket.Inject(fault.BucketFault{Effect: fault.Hold, Match: func(r fault.Request) bool {
			return IsOutput(r) && strings.Contains(r.Key, folder)
		}})
		holds.Go(func() { s.Sleep(length); hold.Lift() })
	}
}

// RaceTiers lets the next top window fall due together with those below it, which takes a lull in late points. Its uploads are
// then slow, and one late point comes while the lowest is on its way.
func (s *Stage) RaceTiers() {
	const lull = 3 * time.Second
	end := record.Floor(s.recorder.Now()+lull, record.TopWindow) + record.TopWindow
	s.Sleep(end - lull - s.recorder.Now())
	defer s.Load.Lull()()
	s.Sleep(end - s.recorder.Now())
	low := load.RollupDelay + between(s.random, 0, time.Second)
	var late sync.WaitGroup
	defer late.Wait()
	late.Go(func() {
		s.Sleep(between(s.random, load.RollupDelay, 2*low))
		s.Load.Offer(tables.Lasting, record.Block{Last: record.Series - 1, From: end - record.Slot, To: end - record.Slot})
	})
	s.holdTiers(low, 0, low+between(s.random, 0, 2*time.Second))
}
