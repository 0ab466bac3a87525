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
	// Until its pauses are down to busyPause, it gains one for each firstBytesPerFile. Those few files save the most waiting.
	busyPause         = 100 * time.Millisecond
	firstBytesPerFile = 2 << 20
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
	// bytes have come since the last flush.
	bytes  int
	slowed bool
}

func (p *pace) arrive(now time.Time, bytes int) {
	p.arrived, p.bytes = now, p.bytes+bytes
}

// flush returns the pause that follows a flush of so many tables.
func (p *pace) flush(now time.Time, tables int) time.Duration {
	waited := now.Sub(p.flushed)
	if p.slowed && now.Sub(p.arrived) > waited/2 {
		p.spent -= idleRefund * longPause
	}
	waited = min(max(waited, shortPause), maxSpare*longPause)
	gained, cost := gain(waited, p.bytes), time.Duration(tables)*longPause
	p.spent = min(max(p.spent-gained, 0)+cost, (maxSpare+1)*longPause)
	if p.flushed, p.bytes, p.slowed = now, 0, p.spent >= maxSpare*longPause; p.slowed {
		// The pause gains the cost back at the present rate. Were long and short ones to alternate, most writes would fall in the long.
		return min(time.Duration(float64(cost)*float64(waited)/float64(gained)), maxPause)
	}
	return min(time.Duration(tables)*shortPause, maxPause)
}

// gain returns what a writer has gained in a time in which so many bytes came, as a longPause for each file.
func gain(waited time.Duration, bytes int) time.Duration {
	byBytes, atBusyPause := longPause*time.Duration(bytes), time.Duration(float64(waited)*float64(longPause)/float64(busyPause))
	return max(waited+byBytes/bytesPerFile, min(waited+byBytes/firstBytesPerFile, atBusyPause))
}
