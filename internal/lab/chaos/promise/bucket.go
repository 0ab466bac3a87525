package promise

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/model"
)

// HeadKey names the object that carries the fence's term.
const HeadKey = "_keelson/head"

func (c Call) succeeded() bool { return c.Status/100 == 2 }

// checkFence expects the bucket and the log to reject an old term once a newer one is at work.
func checkFence(e evidence, v *Verdict) {
	var gates []Call
	for _, c := range e.Calls {
		v.expect(c.Key == "" || c.Conditional, "%s wrote %s with no condition at %s", c.Node, c.Key, stamp(c.Sent))
		v.expect(!slices.Contains(c.Deletes, HeadKey), "%s deleted the head at %s", c.Node, stamp(c.Sent))
		if c.Key == HeadKey && c.succeeded() {
			gates = append(gates, c)
		}
	}
	slices.SortFunc(gates, func(a, b Call) int { return a.Start.Compare(b.Start) })
	checkGates(gates, v)
	checkOutputs(e, gates, v)
	checkLandings(e, v)
}

// checkGates expects the head's term never to fall.
func checkGates(gates []Call, v *Verdict) {
	var highest Call
	for _, g := range gates {
		v.expect(g.Term >= highest.Term || g.Start.Before(highest.End),
			"%s put term %d in the head at %s, after term %d", g.Node, g.Term, stamp(g.Start), highest.Term)
		if g.Term > highest.Term {
			highest = g
		}
	}
}

// checkOutputs expects no output to enter the bucket once a later term has landed work, which it
// does only after it has sealed the keys of the older jobs. An output's term is taken to be that
// of its node's latest gate.
func checkOutputs(e evidence, gates []Call, v *Verdict) {
	for _, c := range e.Calls {
		if !c.Output || c.Size == 0 || !c.succeeded() {
			continue
		}
		var term uint64
		for _, g := range gates {
			if g.Node == c.Node && g.End.Before(c.Sent) {
				term = g.Term
			}
		}
		fenced := slices.ContainsFunc(e.Runs, func(r Run) bool { return r.Term > term && r.Seen.Before(c.Start) })
		v.expect(!fenced, "%s wrote %s for term %d at %s, after a later term had taken over", c.Node, c.Key, term, stamp(c.Start))
	}
}

// checkLandings expects each run to have passed the gate in its term, and to lie in that term's
// stretch of the log.
func checkLandings(e evidence, v *Verdict) {
	gated := map[uint64]string{}
	for _, c := range e.Calls {
		if c.Key == HeadKey && (c.succeeded() || c.Status == 0) {
			gated[c.Term] = c.Node
		}
	}
	var log []model.Position
	for _, r := range e.Runs {
		v.expect(gated[r.Term] == r.Node, "%s landed a %s at %v, and never passed the gate in that term", r.Node, r.Kind, r.Position)
		log = append(log, r.Position)
	}
	for _, c := range e.Changes {
		if saved, ok := c.Attempts.saved(); ok {
			log = append(log, saved.Position)
		}
	}
	slices.SortFunc(log, func(a, b model.Position) int { return cmp.Compare(a.Index, b.Index) })
	for i := 1; i < len(log); i++ {
		v.expect(log[i].Term >= log[i-1].Term, "%v landed after %v", log[i], log[i-1])
	}
}

// checkObjects expects each live file to be in the bucket, and no object to be deleted while
// its file is live.
func checkObjects(e evidence, v *Verdict) {
	lastLive := e.lastLive()
	for _, c := range e.Calls {
		for _, key := range c.Deletes {
			if seen, listed := lastLive[idOf(key)]; listed {
				v.expect(c.End.After(seen), "%s deleted %s at %s, and it was live at %s", c.Node, key, stamp(c.End), stamp(seen))
			}
		}
	}
	for _, f := range e.Final.Live {
		size, found := e.Final.Objects[f.Key]
		v.expect(found && uint64(size) == f.Bytes, "%s is live with %d bytes, and the bucket holds %d", f.Key, f.Bytes, size)
	}
}

// lastLive returns for each listed file the latest time before which it was certainly not removed.
func (h *History) lastLive() map[model.ID]time.Time {
	last := map[model.ID]time.Time{}
	for _, l := range h.Listings {
		floor := l.floor()
		for _, f := range l.Files {
			if floor.After(last[f.ID]) {
				last[f.ID] = floor
			}
		}
	}
	return last
}

// idOf returns the id of the file that a key belongs to, or the zero id.
func idOf(key string) model.ID {
	name := path.Base(key) + strings.Repeat(" ", ulid.EncodedSize)
	id, err := ulid.ParseStrict(name[:ulid.EncodedSize])
	if err != nil {
		return model.ID{}
	}
	return id
}
