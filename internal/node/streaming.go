package node

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// These bound the load that joiners put on one writer.
	maxSnapshotStreams = 4
	snapshotRate       = 128 << 20 // bytes a second, for each stream
	snapshotBurst      = 1 << 20
)

func (w *writer) serveSnapshot(call peer.Call) {
	conn, from, err := w.accept(call, model.Writer, model.Reader, model.Compactor)
	if err != nil {
		return
	}
	// Writers are counted apart, or readers that never finish could keep one from catching up.
	runtime, streams := w.cfg.Runtime, &w.snapshotsToLearners
	if from.Role == model.Writer {
		streams = &w.snapshotsToWriters
	}
	conn.converse(w.ctx, func(ctx context.Context) {
		defer streams.Add(-1)
		if streams.Add(1) > maxSnapshotStreams {
			return // The receiver tries again.
		}
		waiting, cancel := runtime.WithTimeout(ctx, timers.SilentSnapshot)
		defer cancel()
		if w.applied() == 0 || w.node.waitApplied(waiting, call.Purpose().MinIndex) != nil {
			return
		}
		view, write := w.cfg.Replica.View(), snapshot.Write
		if most := call.Purpose().MaxBytes; most > 0 && uint64(view.PageableBytes()) > most {
			write = snapshot.WriteWithoutFiles
		}
		if write(&paced{ctx: ctx, runtime: runtime, out: conn}, view) == nil {
			_ = conn.Flush() // The receiver sees any failure as a snapshot cut short.
		}
	})
}

// paced holds a stream to snapshotRate.
type paced struct {
	ctx     context.Context
	runtime machine.Runtime
	out     io.Writer
	// The present burst has room for left more bytes, and the next may begin at next.
	left int
	next time.Time
}

func (p *paced) Write(data []byte) (written int, err error) {
	for written < len(data) {
		if p.left == 0 {
			if err := p.runtime.Sleep(p.ctx, max(0, p.next.Sub(p.runtime.Now()))); err != nil {
				return written, err
			}
			p.left, p.next = snapshotBurst, p.runtime.Now().Add(time.Second*snapshotBurst/snapshotRate)
		}
		n, err := p.out.Write(data[written:min(len(data), written+p.left)])
		if written, p.left = written+n, p.left-n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// fetchSnapshot has a reader do without the files if it has no room for them, which may show only once they are offered.
func (n *Node) fetchSnapshot(ctx context.Context, self peer.Identity, from roster.Member, minIndex uint64) (*state.State, error) {
	purpose := peer.Purpose{Kind: peer.Snapshot, MinIndex: minIndex}
	if n.cfg.Role == model.Reader {
		purpose.MaxBytes = n.pager.MaxBytes()
	}
	if view := n.cfg.Replica.View(); n.cfg.Role == model.Reader && view != nil {
		fetched, err := n.readSnapshot(ctx, self, from, purpose, n.pager.MaxNewBytes())
		if !errors.Is(err, snapshot.ErrTooDifferent) {
			return fetched, err
		}
		purpose.MaxBytes = n.pager.MaxNewBytes()
	}
	return n.readSnapshot(ctx, self, from, purpose, math.MaxUint64)
}

func (n *Node) readSnapshot(ctx context.Context, self peer.Identity, from roster.Member, purpose peer.Purpose, room uint64) (fetched *state.State, err error) {
	conn, err := n.dial(ctx, self, from, purpose)
	if err != nil {
		return nil, err
	}
	conn.converse(ctx, func(context.Context) { fetched, err = snapshot.ReadBeside(conn, n.cfg.Replica.View(), room) }, conn.untilSilent(timers.SilentSnapshot))
	return fetched, err
}
