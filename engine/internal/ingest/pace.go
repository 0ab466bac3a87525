package ingest

import "time"

const (
	// A flush makes a file for each of its tables, and earns a pause for each before the next one
	// starts. So an idle writer saves at once. The pause is short while the writer has files to spare.
	shortPause = 20 * time.Millisecond
	longPause  = 250 * time.Millisecond
	maxPause   = 500 * time.Millisecond

	// A writer gains a file to spare with each longPause and each bytesPerFile of line protocol, up to
	// maxSpare. That bounds its bill: the bucket charges for each file, however small.
	bytesPerFile = 8 << 20
	maxSpare     = 200
	// Clients that wait for each answer before they write again all arrive early in a pause, and the rest
	// of it only holds them up. Such a pause earns idleRefund files.
	idleRefund = 8
)

// pace decides how long a writer gathers writes.
type pace struct {
	// spent is how far the writer is below maxSpare, in the time that it takes to gain that back.
	spent time.Duration
	// The last flush began at flushed, and the last write came at arrived.
	flushed, arrived time.Time
	slowed           bool
}

func (p *pace) arrive(now time.Time, bytes int) {
	p.arrived, p.spent = now, p.spent-longPause*time.Duration(bytes)/bytesPerFile
}

// flush returns the pause that follows a flush of so many tables.
func (p *pace) flush(now time.Time, tables int) time.Duration {
	waited := now.Sub(p.flushed)
	if p.slowed && now.Sub(p.arrived) > waited/2 {
		p.spent -= idleRefund * longPause
	}
	p.spent = max(p.spent-min(waited, maxSpare*longPause), 0) + time.Duration(tables)*longPause
	p.flushed, p.slowed, p.spent = now, p.spent >= maxSpare*longPause, min(p.spent, (maxSpare+1)*longPause)
	if p.slowed {
		return min(time.Duration(tables)*longPause, maxPause)
	}
	return min(time.Duration(tables)*shortPause, maxPause)
}
