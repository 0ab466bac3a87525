package consensus

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/internal/peer"
	"github.com/tidewell-grid/keelson/internal/roster"
	"github.com/tidewell-grid/keelson/internal/snapshot"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/voter"
	"github.com/tidewell-grid/keelson/model"
)

const (
	snapshotPurpose = "snapshot"
	// maxSnapshotStreams bounds the load that joiners put on one writer.
	maxSnapshotStreams = 4
	snapshotPatience   = 5 * time.Second
)

// Handler serves other nodes. Mount it at peer.PathPrefix.
func (n *Node) Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r := n.run.Load()
		switch purpose := peer.Purpose(request); {
		case r == nil:
			http.Error(w, n.cfg.Name+" is starting", http.StatusServiceUnavailable)
		case purpose == controlLane || purpose == dataLane:
			r.serveLane(w, request)
		case purpose == snapshotPurpose:
			r.serveSnapshot(w, request)
		default:
			http.NotFound(w, request)
		}
	})
}

func (r *run) serveLane(w http.ResponseWriter, request *http.Request) {
	conn, from, err := r.endpoint.Accept(w, request, model.Writer, model.Reader, model.Compactor)
	if err != nil {
		return
	}
	defer conn.Close()
	go keepAlive(r.ctx, conn)
	sender := voter.Sender{Member: from.Member, Boot: from.Boot}
	for {
		m, err := conn.Receive()
		if err != nil {
			break
		}
		r.tell(func(c *voter.Core) { c.Receive(sender, m) })
	}
	// Each lane says so, because the other may still deliver a dead leader's last words.
	r.tell(func(c *voter.Core) { c.Disconnected(sender) })
}

func (r *run) serveSnapshot(w http.ResponseWriter, request *http.Request) {
	select {
	case r.snapshotStreams <- struct{}{}:
		defer func() { <-r.snapshotStreams }()
	default:
		http.Error(w, "busy with other snapshots", http.StatusTooManyRequests)
		return
	}
	conn, _, err := r.endpoint.Accept(w, request, model.Writer, model.Reader, model.Compactor)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(r.ctx, conn.Close)()
	ctx, cancel := context.WithTimeout(r.ctx, snapshotPatience)
	defer cancel()
	minIndex, _ := strconv.ParseUint(request.URL.Query().Get("min"), 10, 64)
	if r.progress().Commit.Index == 0 || r.cfg.Replica.WaitApplied(ctx, minIndex) != nil {
		return
	}
	if snapshot.Write(conn, r.cfg.Replica.View()) == nil {
		_ = conn.Flush() // The receiver sees any failure as a snapshot cut short.
	}
}

func (r *run) fetchSnapshot(from roster.Member, minIndex uint64) (*state.State, error) {
	conn, err := r.endpoint.Dial(r.ctx, from, snapshotPurpose+"?min="+strconv.FormatUint(minIndex, 10))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(r.ctx, conn.Close)()
	conn.ReadTimeout = snapshotPatience
	return snapshot.Read(conn)
}
