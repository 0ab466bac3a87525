package maintenance

import (
	"maps"
	"sync"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// shutKeys holds what the failed attempts to seal a job have achieved: for each key that has an object, whether that was
// there before the seal. Nothing deletes a reserved key, so that stays true. Without it, a job would close only once
// the store had answered for all of its keys in one attempt, which an ailing store may never do.
type shutKeys struct {
	mu    sync.Mutex
	taken map[string]bool
}

func newShutKeys() *shutKeys { return &shutKeys{taken: map[string]bool{}} }

func (s *shutKeys) get(key string) (taken, shut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken, shut = s.taken[key]
	return taken, shut
}

// add also forgets the keys of the jobs that have closed.
func (s *shutKeys) add(shut *shutKeys, reserved func(key string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.taken, func(key string, _ bool) bool { return !reserved(key) })
	maps.Copy(s.taken, shut.taken)
}

func (s *shutKeys) put(key string, taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken[key] = taken
}

// sealKeys seals those of a job's keys that no earlier attempt has. It returns the ones that had an object already.
func (w *worker) sealKeys(job *logpb.Job, seal func(key string) (taken bool, _ error)) (taken []string, err error) {
	achieved := newShutKeys()
	taken, err = w.keysWhere(job.Outputs, func(key string) (bool, error) {
		if taken, shut := w.shut.get(key); shut {
			return taken, nil
		}
		taken, err := seal(key)
		if err == nil {
			achieved.put(key, taken)
		}
		return taken, err
	})
	if err != nil {
		w.shut.add(achieved, w.Replica.View().Jobs().Reserved)
	}
	w.noteTaken(job, taken)
	return taken, err
}
