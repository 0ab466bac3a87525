package mirror

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// A DELETE in a standby with versioning leaves the rows in an old version. So what a pass of the sweep has shown is reported only
// once the store has expired every version that was old at its end, as in the cluster's own bucket.

// dateSlack covers the whole seconds in which a store gives its times, and the differences among its servers.
const dateSlack = 5 * time.Second

// versionWait goes through the standby's versions. It stays at a page for as long as that holds up the first pass.
type versionWait struct {
	// passes are oldest first. The pages up to after hold up none of the first few, of which there are free.
	passes []endedPass
	free   int
	after  string
	due    time.Time
}

type endedPass struct {
	swept
	// at is by the standby's clock.
	at time.Time
}

func (s Side) keepsVersions() bool { return s.Versions != nil && s.Versions.KeepsVersions() }

func (w *versionWait) add(pass swept, ended time.Time) {
	w.passes = append(w.passes, endedPass{pass, ended.Add(dateSlack)})
}

// awaitVersions reads pages until one holds up the first pass, or the passes that none holds up can be reported.
func (m *mirror) awaitVersions(ctx context.Context, w *versionWait) {
	for len(w.passes) > 0 && !m.Runtime.Now().Before(w.due) {
		if w.after == "" {
			w.free = len(w.passes)
		}
		oldest, next, err := m.Standby.Versions.OldestDeletion(ctx, "", w.after)
		free := slices.IndexFunc(w.passes[:w.free], func(pass endedPass) bool { return !oldest.IsZero() && !oldest.After(pass.at) })
		if err != nil {
			m.sweeping.warn(ctx, m.Logger, fmt.Sprint("cannot see whether the standby's old versions have expired: ", err))
		}
		if err != nil || free == 0 {
			w.due = m.Runtime.Now().Add(m.held.Load().view.Settings().Horizon / 10)
			return
		}
		if w.after = next; free > 0 {
			w.free = free
		}
		if next == "" {
			m.erased.Store(&w.passes[w.free-1].swept)
			w.passes = w.passes[w.free:]
		}
	}
}
