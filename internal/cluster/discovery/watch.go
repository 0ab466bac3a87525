package discovery

import (
	"maps"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Users tells which writers use this bucket, from one look at the witnesses after another. A copy of
// a bucket holds the original's witnesses, with addresses that answer. But they name another place,
// and they stand still, while a running writer rewrites its own every second, unless it rests.
//
// A Users never changes. The zero value knows of none.
type Users struct {
	last map[uint64]Witness
	// shown holds the address at which each user was shown. A clone of a writer's directory has the
	// same id, and must not vouch for the original.
	shown map[uint64]string
}

// After returns what is known after another look at the bucket in the given place.
func (u Users) After(witnesses []Witness, place string) Users {
	next := Users{last: map[uint64]Witness{}, shown: map[uint64]string{}}
	maps.Copy(next.shown, u.shown)
	for _, w := range witnesses {
		if before, seen := u.last[w.Writer]; w.Bucket == place || seen && w != before {
			next.shown[w.Writer] = w.Address
		}
		next.last[w.Writer] = w
	}
	return next
}

// Has reports whether a writer is known to use this bucket.
func (u Users) Has(m roster.Member) bool {
	address, ok := u.shown[m.ID]
	return ok && address == m.Address
}

// Pace tells whether a cluster is saving changes, from one look at its witnesses after another.
type Pace struct {
	looked bool
	newest model.Position
	// passed holds the processes that have gone beyond all that was witnessed before.
	passed map[uint64]bool
}

// Saving takes a look, and reports whether one process has now twice gone beyond every earlier witness.
// Once proves nothing: a writer that restarts applies the end of its log, which no witness had named.
func (p *Pace) Saving(witnesses []Witness) (saving bool) {
	before, looked := p.newest, p.looked
	if !looked {
		p.looked, p.passed = true, map[uint64]bool{}
	}
	for _, w := range witnesses {
		if looked && trust.Newer(w.Commit, before) {
			saving, p.passed[w.Boot] = saving || p.passed[w.Boot], true
		}
		p.newest = trust.Newest(p.newest, w.Commit)
	}
	return saving
}
