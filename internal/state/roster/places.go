package roster

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxLearners leaves the writers their places, and as many again while they are being replaced.
	maxLearners = MaxMembers - 2*MaxWriters
	// MaxPerOrigin is twice the largest fleet that is tested, which may all come through one proxy.
	MaxPerOrigin = 2000
)

// Origin stands for a role, the name in a learner's certificate and the host that its connection comes from.
// Learners choose their own names and ids, so nothing else tells one from another.
type Origin uint64

// OriginOf returns the origin of a role's learners that have one peer.Identity.Source.
func OriginOf(role model.Role, source string) Origin {
	return Origin(xxhash.Sum64String(string(role) + "@" + source))
}

// Places shares the roster's places for readers and compactors among their origins. However many
// ids some origins make up, a learner from elsewhere gets a place. The zero value has none taken.
type Places struct {
	// held has the ids of each origin, oldest first.
	held  map[Origin][]uint64
	taken int
}

// Take gives a place to an id that has none. If all are taken, it evicts the newest learner of the
// origin that has most, unless that would leave it with fewer than this one.
func (p *Places) Take(id uint64, from Origin) (evicted uint64, ok bool) {
	own := len(p.held[from])
	if own >= MaxPerOrigin {
		return 0, false
	}
	if p.taken >= maxLearners {
		largest := p.largest()
		ids := p.held[largest]
		if len(ids) <= own+1 {
			return 0, false
		}
		evicted = ids[len(ids)-1]
		p.Free(evicted, largest)
	}
	if p.held == nil {
		p.held = map[Origin][]uint64{}
	}
	p.held[from], p.taken = append(p.held[from], id), p.taken+1
	return evicted, true
}

// Free gives back a place that Take gave.
func (p *Places) Free(id uint64, from Origin) {
	p.held[from], p.taken = slices.DeleteFunc(p.held[from], func(held uint64) bool { return held == id }), p.taken-1
	if len(p.held[from]) == 0 {
		delete(p.held, from)
	}
}

// largest breaks ties by the origin, so that it does not depend on the map's order.
func (p *Places) largest() (largest Origin) {
	most := 0
	for origin, ids := range p.held {
		if len(ids) > most || len(ids) == most && origin > largest {
			largest, most = origin, len(ids)
		}
	}
	return largest
}
