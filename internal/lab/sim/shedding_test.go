package sim

import (
	"testing"
	"time"
)

// The sample of `keelson dev` sends a shed write again, so its tests would not notice one that was shed for no reason.
// This is its course: a cluster forms, takes changes at once, and runs its first rollups and retentions.
func TestNoWriterOfAHealthyClusterShedsAWrite(t *testing.T) {
	InSeeds(t, 8, func(t *testing.T, seed uint64) {
		s := Unformed(t, Config{Writers: 3, Readers: 1, Compactors: 1, Seed: seed})
		var watch func()
		watch = func() {
			for _, n := range s.Nodes {
				if n.writer != nil && n.Sheds() {
					t.Errorf("%s sheds at %v", n.Name, s.now)
					return
				}
			}
			s.After(time.Millisecond, watch)
		}
		watch()
		s.AwaitReady(s.Nodes...)
		s.withPolicies().keepBusy(nil, 5*time.Second)
	})
}
