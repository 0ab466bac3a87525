package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// readerPool is the readers behind a load balancer that checks /readyz. Each has two cores.
type readerPool struct {
	cluster *localCluster
	// cores are all that the benchmark may use.
	cores []uint64
	// ready has how long each new reader took to pass that check, from its start.
	ready samples

	mu      sync.Mutex
	serving []servingReader
	// first and added stay up when they are replaced, so that their costs can still be read.
	first, added []Node
	// freePair is the turn of the two cores that no serving reader has.
	freePair int
}

type servingReader struct {
	*keelsonNode
	pair int
	// since is zero for one of the first.
	since time.Time
}

func newReaderPool(cluster *localCluster, readers []Node, replaces bool) (*readerPool, error) {
	cores, err := ownCores()
	if err != nil {
		return nil, err
	}
	p := &readerPool{cluster: cluster, cores: cores, first: readers, freePair: len(readers)}
	for pair, reader := range readers {
		if err := pin(reader.Process().PID, pairOf(cores, pair)); err != nil {
			return nil, err
		}
		p.serving = append(p.serving, servingReader{keelsonNode: reader.(*keelsonNode), pair: pair})
	}
	const fewestOthers = 2
	theirs := 2 * len(readers)
	if replaces {
		theirs += 2
	}
	if len(cores) >= theirs+fewestOthers {
		return p, p.pinOthers(cores[theirs:])
	}
	return p, nil
}

// pinOthers keeps the load, the bucket and all nodes but the readers to some cores. To check an answer costs about as much
// as to give it, and would otherwise take the readers' time.
func (p *readerPool) pinOthers(cores []uint64) error {
	err := errors.Join(pin(os.Getpid(), cores), pin(p.cluster.processes.Bucket.PID(), cores))
	for _, node := range p.cluster.processes.Running(model.Writer, model.Compactor) {
		err = errors.Join(err, pin(node.PID(), cores))
	}
	return err
}

func (p *readerPool) pick(random *rand.Rand) servingReader {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.serving[random.IntN(len(p.serving))]
}

func (p *readerPool) all() []Node {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Concat(p.first, p.added)
}

// replaceUntil replaces one reader after another, each once at most, and returns at a time. One that is not ready by then never serves.
func (p *readerPool) replaceUntil(ctx context.Context, end time.Time) error {
	bounded, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for place := range p.first {
		if err := p.replace(bounded, place); bounded.Err() != nil {
			break
		} else if err != nil {
			return err
		}
	}
	machine.Sleep(ctx, time.Until(end))
	return ctx.Err()
}

func (p *readerPool) replace(ctx context.Context, place int) error {
	began := time.Now()
	reader, err := p.cluster.AddReader(ctx)
	if err != nil {
		return err
	}
	p.mu.Lock()
	p.added = append(p.added, reader)
	p.mu.Unlock()
	if err := pin(reader.Process().PID, pairOf(p.cores, p.freePair)); err != nil {
		return err
	}
	if err := await(ctx, reader.Name()+" to be ready", reader.(*keelsonNode).ready); err != nil {
		return err
	}
	p.ready.add(time.Since(began))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serving[place], p.freePair = servingReader{reader.(*keelsonNode), p.freePair, time.Now()}, p.serving[place].pair
	return nil
}

func (p *readerPool) close(ctx context.Context) (err error) {
	for _, reader := range p.added {
		err = errors.Join(err, p.cluster.RemoveReader(ctx, reader))
	}
	return errors.Join(err, p.pinOthers(p.cores))
}
