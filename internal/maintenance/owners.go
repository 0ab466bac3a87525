package maintenance

import (
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

// owners knows the jobs that a task of this node is responsible for.
type owners struct {
	mu sync.Mutex // never held across a call that blocks
	// owned holds their ids, and whether each has stalled.
	owned map[model.ID]bool
}

func (o *owners) own(id []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.owned[model.ID(id)] = false
}

func (o *owners) disown(id []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.owned, model.ID(id))
}

func (o *owners) isOwned(id []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, owned := o.owned[model.ID(id)]
	return owned
}

// markStalled reports whether an owned job had not stalled before.
func (o *owners) markStalled(id []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	stalled, owned := o.owned[model.ID(id)]
	if owned {
		o.owned[model.ID(id)] = true
	}
	return owned && !stalled
}
