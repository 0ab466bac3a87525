package node

import (
	"context"
	"encoding/json"
	"io"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

const maxErrandBytes = 4 << 10

// errand is a call to the bucket on which a bare majority waits: a write of the ledger, or else a read
// of the records. It does not matter who makes it, so a writer that has lost the bucket asks its peers.
//
// Without that: of three writers, C is down. A has the longest log and no bucket, so it cannot win.
// B has the bucket, and cannot get A's vote.
type errand struct {
	Write *trust.Stored `json:"write,omitempty"`
}

type errandResult struct {
	Stands  trust.Stored  `json:"stands"`
	Records trust.Records `json:"records"`
}

// runErrand makes the call, and while this writer's calls fail, has each peer that it hears make it too.
func (w *writer) runErrand(ctx context.Context, e errand) (errandResult, error) {
	own := func(ctx context.Context) (errandResult, error) { return w.doErrand(ctx, e) }
	if !w.bucketFails.Load() {
		return own(ctx)
	}
	ways, near := []func(context.Context) (errandResult, error){own}, w.node.Status().Near
	for _, m := range w.cfg.Replica.Roster().Writers() {
		if report, heard := near[m.ID]; heard && report.Silence < timers.Presence && m.ID != w.self.ID {
			ways = append(ways, func(ctx context.Context) (errandResult, error) { return w.sendErrand(ctx, m, e) })
		}
	}
	return machine.Race(ctx, w.cfg.Runtime, ways...)
}

func (w *writer) doErrand(ctx context.Context, e errand) (r errandResult, err error) {
	if e.Write != nil {
		r.Stands, err = discovery.WriteLedger(ctx, w.records, w.cluster, *e.Write)
	} else { // Each object gets a few tries of its own, or a bucket that fails now and then would never give all.
		r.Records, err = discovery.ReadRecords(ctx, w.cfg.Runtime, newHedgedStore(w.cfg, 3), w.cluster)
	}
	return r, err
}

func (w *writer) sendErrand(ctx context.Context, to roster.Member, e errand) (r errandResult, err error) {
	conn, err := w.node.dial(ctx, w.self, to, peer.Purpose{Kind: peer.Errand})
	if err != nil {
		return r, err
	}
	conn.converse(ctx, func(context.Context) {
		if err = conn.writeJSON(e); err == nil {
			err = conn.readJSON(&r)
		}
	}, conn.untilSilent(timers.SilentBucket))
	return r, err
}

// serveErrand answers only with a result. The sender sees any failure as a closed connection.
func (w *writer) serveErrand(call peer.Call) {
	conn, _, err := w.acceptWriter(call)
	if err != nil {
		return
	}
	conn.converse(w.ctx, func(ctx context.Context) {
		var e errand
		if w.bucketFails.Load() || conn.readJSON(&e) != nil {
			return
		}
		if r, err := w.doErrand(ctx, e); err == nil {
			_ = conn.writeJSON(r)
		}
	}, conn.untilSilent(timers.SilentBucket))
}

func (c *connection) writeJSON(v any) error {
	if err := json.NewEncoder(c).Encode(v); err != nil {
		return err
	}
	return c.Flush()
}

func (c *connection) readJSON(v any) error {
	return json.NewDecoder(io.LimitReader(c, maxErrandBytes)).Decode(v)
}
