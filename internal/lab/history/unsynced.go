package history

import (
	"context"
	"errors"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
)

const unsyncedIsLost = "an unsynced write is lost"

// DrawRash returns a history in which every disk is lost just after some of its writes, which have not waited for the archive.
func DrawRash(seed uint64) History {
	d := newDrawer(seed)
	d.setUp()
	d.draw(20 + d.IntN(40))
	d.windUp()
	for i, step := range d.history {
		if points, writes := strings.CutPrefix(step, "write "); writes && d.chance(5) {
			d.history[i] = "rash " + points
		}
	}
	return d.history
}

// loseUnsynced confirms a write, and restores the cluster without it. No maintenance runs meanwhile, so it alone is lost.
func (p *player) loseUnsynced(w words) error {
	_ = p.heal(w)
	if err := p.awaitCheckpoint(); err != nil {
		return err
	}
	p.node.stop()
	p.node = newNode(p.cluster, p.options.Logger)
	if err := inTurn(p.observe, p.cluster.archive); err != nil {
		return err
	}
	archived := p.model.Clone()
	b := p.newBatch(w[0], w[1:]...)
	b.query = "?no_sync=true"
	b.send(p.node.ctx, p.node)
	if err := p.account(b); err != nil && !errors.As(err, new(refusal)) {
		return err
	}
	if err := p.observe(); err != nil {
		return err
	}
	p.node.stop()
	p.cluster.loseUnarchived()
	report, err := p.restoreBy(restore.Request{}, p.cluster.store)
	if p.node = startNode(p.cluster, p.options.Logger); err != nil {
		return err
	}
	archived.Forget(p.model, meaning.Span{From: p.now(), To: p.now()}, 0)
	p.model = archived
	p.reach(unsyncedIsLost, len(report.Unaccounted) > 0)
	clear(p.unerased)
	return p.order("ConfirmClock", fields{"time": p.instant(p.now())})
}

// loseUnarchived forgets the entries that the archive lacks. The ledger names the last, as a sole writer's does.
func (c *cluster) loseUnarchived() {
	c.recorder.Drop()
	members, last := c.replica.Roster(), c.replica.Position()
	ledger := trust.Stored{Ledger: trust.Ledger{Term: last.Term, Saved: last}}
	must(discovery.WriteLedger(context.Background(), machine.System(), c.store, discovery.Cluster{ID: members.Cluster, Epoch: members.Epoch}, ledger))
}
