package node

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

const (
	snapshotPurpose = "snapshot"
	// These bound the load that joiners put on one writer.
	maxSnapshotStreams = 4
	snapshotRate       = 128 << 20 // bytes a second, for each stream
	snapshotBurst      = 1 << 20
	snapshotPatience   = 5 * time.Second
)

func (w *writer) serveSnapshot(response http.ResponseWriter, request *http.Request) {
	select {
	case w.snapshotStreams <- struct{}{}:
		defer func() { <-w.snapshotStreams }()
	default:
		http.Error(response, "busy with other snapshots", http.StatusTooManyRequests)
		return
	}
	conn, _, err := w.endpoint.Accept(response, request, model.Writer, model.Reader, model.Compactor)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(w.ctx, conn.Close)()
	ctx, cancel := context.WithTimeout(w.ctx, snapshotPatience)
	defer cancel()
	minIndex, _ := strconv.ParseUint(request.URL.Query().Get("min"), 10, 64)
	if !w.hasState() || w.cfg.Replica.WaitApplied(ctx, minIndex) != nil {
		return
	}
	if snapshot.Write(paced{w.ctx, conn, rate.NewLimiter(snapshotRate, snapshotBurst)}, w.cfg.Replica.View()) == nil {
		_ = conn.Flush() // The receiver sees any failure as a snapshot cut short.
	}
}

// hasState reports whether the replica is this run's. Until then it may hold an earlier epoch's.
func (w *writer) hasState() bool { return w.progress().Commit.Index > 0 }

type paced struct {
	ctx     context.Context
	out     io.Writer
	limiter *rate.Limiter
}

func (p paced) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		n := min(len(data)-written, snapshotBurst)
		if err = p.limiter.WaitN(p.ctx, n); err == nil {
			n, err = p.out.Write(data[written : written+n])
			written += n
		}
	}
	return written, err
}

func fetchSnapshot(ctx context.Context, endpoint peer.Endpoint, from roster.Member, minIndex uint64) (*state.State, error) {
	conn, err := endpoint.Dial(ctx, from, snapshotPurpose+"?min="+strconv.FormatUint(minIndex, 10))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.ReadTimeout = snapshotPatience
	return snapshot.Read(conn)
}
