package budget

import (
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// A process that uses up its quota of processor time is stopped whole, consensus too, for the rest of the kernel's
// period. So work begins only while the process as a whole has used less than most of it.
const (
	quotaPeriod  = 100 * time.Millisecond
	quotaPercent = 85
	// A reader has no part in consensus, so a rare stop only delays some answers by milliseconds.
	readerQuotaPercent = 95
	// quotaBurst is how much unused time is saved up. With either percentage of a period, it is no more than a period.
	quotaBurst = 5 * time.Millisecond
	quotaPoll  = time.Millisecond
)

// quota is a token bucket of processor time.
type quota struct {
	cores, percent time.Duration
	cpuTime        func() time.Duration

	credit, used time.Duration
	at           time.Time
}

func newQuota(cfg Config) *quota {
	q := &quota{cores: time.Duration(cfg.Quota), percent: quotaPercent, cpuTime: cfg.CPUTime, used: cfg.CPUTime(), at: time.Now()}
	if cfg.Role == model.Reader {
		q.percent = readerQuotaPercent
	}
	return q
}

// spent reports whether the process has lately used more than its allowance.
func (q *quota) spent() bool {
	if now := time.Now(); now.Sub(q.at) >= quotaPoll {
		used := q.cpuTime()
		q.credit += now.Sub(q.at)*q.cores/100*q.percent - (used - q.used)
		// The kernel forgives a debt at the end of its period.
		q.credit, q.used, q.at = min(max(q.credit, -quotaPeriod*q.cores), quotaBurst*q.cores), used, now
	}
	return q.credit < 0
}
