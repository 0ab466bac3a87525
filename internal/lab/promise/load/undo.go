package load

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// regretWithin is the longest that a client waits before it undoes a delete. A short undo window has ended by then.
const regretWithin = 8 * time.Second

// regret undoes a saved delete, at once or once maintenance has been at work without its points, and looks for those.
// It also tries to undo a delete that was final at once.
func (l *Load) regret(ctx context.Context, mistake *record.Op) {
	if !sleep(ctx, rand.N(pick([]time.Duration{time.Second, regretWithin}))) {
		return
	}
	undo := record.Op{Kind: record.Undo, Table: mistake.Table, Target: mistake.Index}
	if op := persist(ctx, l.ordering(undo, "Undo", message{"indexes": []uint64{mistake.Index}})); op.OK() {
		l.lookAt(mistake.Block, op)
	}
}

// outlastsTheRun reports whether the undo window is too long to wait for.
func (l *Load) outlastsTheRun() bool { return l.Record.UndoWindow > l.Settle/2 }

// erase makes an order final, if the end of its window is not worth waiting for. The caller sees whether its rows then go.
func (l *Load) erase(ctx context.Context, order uint64) {
	if l.outlastsTheRun() {
		_ = l.Client.Call(ctx, l.anyWriter(), "MaintenanceService/Erase", message{"id": newID(), "index": order}, new(position))
	}
}
