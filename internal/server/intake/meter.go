// Package intake counts the points that are sent to one node, and finds the senders that keep being refused.
// It is told the time, and its memory is bounded whatever they send.
package intake

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Meter is safe for concurrent use. Its zero value is ready.
type Meter struct {
	mu      sync.Mutex
	totals  totals
	rate    rate
	senders senders

	reported atomic.Pointer[roster.Intake]
}

// Count takes the receipt of one request. The sender must be known, so that no stranger can raise an alarm.
func (m *Meter) Count(sender string, receipt *model.Receipt, now time.Time) {
	var all Points
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, table := range receipt.Tables {
		m.totals.add(table, now)
		all.add(table)
	}
	m.rate.add(all, now)
	m.senders.note(sender, receipt, all, now)
}

// Totals returns the points since the node started, by table. Those of the tables that have no place are under the empty name.
func (m *Meter) Totals(now time.Time) map[string]Points {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.totals.current(now)
}

// Refusals returns one for each sender that keeps being refused, the longest first.
func (m *Meter) Refusals(now time.Time) []Refusal {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.senders.refusals(now)
}

// Report is what the node tells the other members. Consensus calls it, so in place of waiting for a request it repeats its last answer.
func (m *Meter) Report(now time.Time) roster.Intake {
	if m.mu.TryLock() {
		saved, refused := m.rate.perSecond(now)
		m.reported.Store(&roster.Intake{Saved: saved, Refused: refused, Refusal: summarize(m.senders.refusals(now))})
		m.mu.Unlock()
	}
	if last := m.reported.Load(); last != nil {
		return *last
	}
	return roster.Intake{}
}
