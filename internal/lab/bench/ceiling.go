package bench

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// The ceiling's batches have so many changes, and so many are under way.
const ceilingBatch, ceilingInFlight = 256, 24

// Batcher is a Node that takes many changes in one request.
type Batcher interface {
	// Prepare builds a request. Sending it gives the index of each change, and may be repeated.
	Prepare(changes []model.Change) (send func(context.Context) ([]uint64, error), _ error)
}

// preparedBatch is a request, with all that the ledger is later told of it.
type preparedBatch struct {
	send    func(context.Context) ([]uint64, error)
	effects []effect
	indexes []uint64
}

// ceiling sends one-file changes to the leader as fast as it saves them. The usual load costs more than the cluster
// does, so this one builds its requests before the clock starts, and tells the ledger after it has stopped.
func (r *run) ceiling(ctx context.Context) error {
	leader, _, err := r.leader(ctx)
	if err != nil {
		return err
	}
	batches, err := r.prepareBatches(leader)
	if err != nil {
		return err
	}
	runtime.GC()
	var took samples
	var retried atomic.Int64
	began := time.Now()
	sending, sendingCtx := errgroup.WithContext(ctx)
	sending.SetLimit(ceilingInFlight)
	for _, b := range batches {
		sending.Go(func() error {
			sent := time.Now()
			retries, err := tryInTurn(sendingCtx, []Node{leader}, 0, bulkPatience, func(ctx context.Context, _ Node) (err error) {
				b.indexes, err = b.send(ctx)
				return err
			})
			took.add(time.Since(sent))
			retried.Add(int64(retries))
			return err
		})
	}
	if err := sending.Wait(); err != nil {
		return err
	}
	row := Row{Scenario: "ceiling"}
	row.add("changes_per_s", float64(len(batches)*ceilingBatch)/time.Since(began).Seconds())
	row.latency("batch", &took)
	row.trouble("retried", retried.Load())
	r.publish(row)
	for _, b := range batches {
		for i, e := range b.effects {
			r.ledger.saved(e, b.indexes[i])
		}
	}
	return nil
}

func (r *run) prepareBatches(leader Node) (batches []*preparedBatch, err error) {
	batcher, ok := leader.(Batcher)
	if !ok {
		return nil, ErrUnsupported
	}
	for len(batches)*ceilingBatch < r.Changes && err == nil {
		b, changes := &preparedBatch{}, make([]model.Change, ceilingBatch)
		for i := range changes {
			changes[i], _ = r.traffic.next(time.Now(), Pace{Rate: r.Rate, oneFile: true}, r.reach)
			b.effects = append(b.effects, r.ledger.sending(changes[i]))
		}
		b.send, err = batcher.Prepare(changes)
		batches = append(batches, b)
	}
	return batches, err
}

func (n *keelsonNode) Prepare(changes []model.Change) (func(context.Context) ([]uint64, error), error) {
	var request api.CommitBatchRequest
	for _, change := range changes {
		request.Changes = append(request.Changes, api.CommitRequestOf(change))
	}
	return func(ctx context.Context) (indexes []uint64, _ error) {
		reply, err := n.catalog.CommitBatch(ctx, connect.NewRequest(&request))
		if err != nil {
			return nil, finalIfRefused(err)
		}
		for _, result := range reply.Msg.Results {
			at, err := result.Model()
			if err != nil {
				return nil, finalIfRefused(err)
			}
			indexes = append(indexes, at.Index)
		}
		return indexes, nil
	}, nil
}
