package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// maxErrandBytes fits the landing of the largest merge.
const maxErrandBytes = 1 << 20

var errNoHelper = errors.New("no other writer is left to ask")

// errand is a call to the bucket on which a bare majority waits: a write of the ledger, or else a read
// of the records. It does not matter who makes it, so a writer that has lost the bucket asks its peers.
//
// Without that: of three writers, C is down. A has the longest log and no bucket, so it cannot win.
// B has the bucket, and cannot get A's vote.
type errand struct {
	Write *trust.Stored `json:"write,omitempty"`
	// Look asks for only the ledger among the records.
	Look bool `json:"look,omitempty"`
	// Epoch makes either read fail unless the claim is read too, and still names the epoch. An ended epoch's
	// records may remain, and the peer that reads them may have run on through the restore.
	Epoch bool `json:"epoch,omitempty"`
	// Landing is a compactor's command. It asks, in place of either, that its merge be confirmed.
	Landing []byte `json:"landing,omitempty"`
}

type errandResult struct {
	Confirmed bool          `json:"confirmed,omitempty"`
	Stands    trust.Stored  `json:"stands"`
	Records   trust.Records `json:"records"`
}

// limit is how long a peer may take over the errand. A read of the records includes a listing.
func (e errand) limit() time.Duration {
	switch {
	case e.Landing != nil:
		return jobs.Lease
	case e.Write != nil || e.Look:
		return timers.SilentBucket
	}
	return timers.SlowestBucket
}

// runErrand makes the call, and asks another peer each time that no answer comes. While this writer's
// calls fail it asks one peer first. A bucket that fails for all then gets twice the requests, whatever
// the cluster's size.
func (w *writer) runErrand(ctx context.Context, e errand) (errandResult, error) {
	ownTurn, hedging := 0, machine.Hedging{Delay: timers.MaxHedge}
	if w.bucketFails.Load() || w.helpers.needed(w.cfg.Runtime.Now()) {
		ownTurn, hedging = 1, machine.Hedging{Delay: timers.Presence, Tries: 2}
	}
	var own atomic.Pointer[error]
	var calling atomic.Bool
	var asked sync.Map
	result, err := machine.Hedge(ctx, w.cfg.Runtime, hedging, func(ctx context.Context, turn int) (r errandResult, err error) {
		for _, m := range w.helpers.heard(w.node.Status().Near) {
			if turn == ownTurn {
				break
			}
			if _, before := asked.Swap(m.ID, true); !before {
				if r, err = w.sendErrand(ctx, m, e); err != nil {
					w.helpers.failed(m.ID)
					asked.Delete(m.ID) // It may be the only one, while this writer's own call hangs.
				}
				return r, err
			}
		}
		// With no peer left it tries again itself, or one that stays silent would hold the call up.
		if turn < ownTurn || calling.Swap(true) {
			return r, errNoHelper
		}
		defer calling.Store(false)
		r, err = w.doErrand(ctx, e)
		own.Store(&err)
		return r, err
	})
	if reason := own.Load(); err != nil && reason != nil { // A peer does not say why.
		err = cmp.Or(*reason, err)
	}
	return result, err
}

func (w *writer) doErrand(ctx context.Context, e errand) (r errandResult, err error) {
	switch {
	case e.Landing != nil:
		err = w.node.maintainer.runner.Confirm(ctx, compactorLog{w.node}, e.Landing)
		r.Confirmed = err == nil
	case e.Write != nil:
		r.Stands, err = discovery.WriteLedger(ctx, w.cfg.Runtime, w.node.records.Eager(), w.cluster, *e.Write)
	default:
		var unconfirmed error
		group := w.cfg.Runtime.NewGroup()
		if e.Epoch || !e.Look && !w.node.confirmed() {
			group.Go(func() { unconfirmed = w.node.seeEpoch(ctx, w.id) })
		}
		r.Records, err = w.readOwnRecords(ctx, e.Look)
		group.Wait()
		err = cmp.Or(err, unconfirmed)
	}
	return r, err
}

func (w *writer) readOwnRecords(ctx context.Context, onlyLedger bool) (trust.Records, error) {
	if onlyLedger {
		stored, err := discovery.ReadLedger(ctx, w.records, w.cluster)
		return trust.Records{Ledger: stored.Ledger}, err
	}
	// Each object gets a few tries of its own, or a bucket that fails now and then would never give all.
	return discovery.ReadRecords(ctx, w.cfg.Runtime, w.node.records.Trying(3), w.cluster, w.cfg.Replica.Roster().Writers()...)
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
	}, conn.untilSilent(e.limit()))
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
		if conn.readJSON(&e) != nil {
			return
		}
		if r, err := w.doErrand(ctx, e); err == nil {
			_ = conn.writeJSON(r)
		}
	}, conn.untilSilent(jobs.Lease))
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
