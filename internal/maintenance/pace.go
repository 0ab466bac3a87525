package maintenance

import (
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// mergePace keeps a compactor's merges to what it gets done within a lease. The executor would pick one that
// has outlasted its lease again, for ever.
type mergePace struct {
	// most bounds the bytes of a merge's inputs. It is zero until one has taken too long.
	most atomic.Uint64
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

// ended halves the bound after a merge that took all of its lease, and raises it after one that was quick.
func (p *mergePace) ended(inputs []model.File, took time.Duration, landed bool) {
	var size uint64
	for _, file := range inputs {
		size += file.Bytes
	}
	switch most := p.most.Load(); {
	case took >= jobs.Lease:
		p.most.Store(size/2 + 1)
	case landed && most != 0 && took < jobs.Lease/4:
		p.most.Store(max(most, 2*size))
	}
}
