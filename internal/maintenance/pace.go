package maintenance

import (
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// mergePace keeps a compactor's merges to what it gets done within a lease, since a delete ends a longer one. The
// executor would pick the same again, for ever.
type mergePace struct {
	// most bounds the bytes of a merge's inputs. It is zero until one has taken too long.
	most atomic.Uint64
	// doublings lengthens the lease of a merge that cannot be cut to that size.
	doublings atomic.Uint32
}

// cut returns the first inputs that fit, and two at least.
func (p *mergePace) cut(inputs []model.File) []model.File {
	var size uint64
	for i, file := range inputs {
		if size += file.Bytes; i >= 2 && p.most.Load() != 0 && size > p.most.Load() {
			return inputs[:i]
		}
	}
	return inputs
}

// leaseDoublings returns what the claim of some inputs should ask for.
func (p *mergePace) leaseDoublings(inputs []model.File) uint32 {
	if jobs.TotalBytes(inputs) < p.most.Load() {
		return 0
	}
	return p.doublings.Load()
}

// ended halves the bound after a merge that took all of its lease, and raises it after one that was quick. If it has failed
// so with the fewest inputs, the next gets twice the time.
func (p *mergePace) ended(claim *logpb.Job, inputs []model.File, took time.Duration, landed bool) {
	size := jobs.TotalBytes(inputs)
	switch most := p.most.Load(); {
	case took >= jobs.Lease:
		p.most.Store(size/2 + 1)
	case landed && most != 0 && took < jobs.Lease/4:
		p.most.Store(max(most, 2*size))
	}
	if !landed && len(inputs) <= 2 && took >= jobs.Lease<<min(claim.LeaseDoublings, jobs.MaxLeaseDoublings) {
		p.doublings.Store(min(claim.LeaseDoublings+1, maxSilenceDoublings))
	}
}

// maxSilenceDoublings allows for over a day.
const maxSilenceDoublings = 10

// silenceFor returns how long the executor may show no sign of life in a merge.
func silenceFor(claim *logpb.Job) time.Duration { return jobs.Lease << claim.LeaseDoublings }
