package node

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// helpers are the writers that could run an errand for this one.
type helpers struct {
	mu sync.Mutex
	// order has the address from which each last connected, since the roster's may be older. The one that failed last is last.
	order []roster.Member
	// The writes of the ledger have failed since failing, unless that is zero. They go to a helper until neededUntil.
	failing, neededUntil time.Time
}

func (h *helpers) met(m roster.Member) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.order = slices.DeleteFunc(h.order, func(known roster.Member) bool { return known.ID == m.ID })
	h.order = append(h.order[max(0, len(h.order)+1-2*roster.MaxWriters):], m)
}

func (h *helpers) failed(id uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.order, func(m roster.Member) bool { return m.ID == id }); i >= 0 {
		h.order = slices.Concat(h.order[:i], h.order[i+1:], h.order[i:i+1])
	}
}

// heard returns those that are there, in the order in which to ask them.
func (h *helpers) heard(near map[uint64]roster.Report) []roster.Member {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(h.order), func(m roster.Member) bool {
		report, known := near[m.ID]
		return !known || report.Silence >= timers.Presence
	})
}

// wrote takes the result of a write of the ledger. A store that is busy for a moment is so for every writer.
func (h *helpers) wrote(now time.Time, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil {
		h.failing = time.Time{}
		return
	}
	if h.failing.IsZero() {
		h.failing = now
	}
	if !errors.Is(err, trust.ErrBusy) || now.Sub(h.failing) >= timers.BusyLedger {
		h.neededUntil = now.Add(timers.SilentBucket)
	}
}

func (h *helpers) needed(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Before(h.neededUntil)
}
