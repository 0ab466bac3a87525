package maintenance

import (
	"context"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// sharedEndBytes is the size at which an entry takes no further end, so that clients' changes do not wait
// long behind it.
const sharedEndBytes = 64 << 10

// endsInFlight is how many entries may be on their way. With one, of two jobs that finish a moment apart the second would wait for two commits.
const endsInFlight = 2

// ends lets the jobs that finish while earlier entries are being saved share the next.
type ends struct {
	*leader
	waiting *machine.Queue[*waitingEnd]
}

type waitingEnd struct {
	end *logpb.JobEnd
	// answered is raised once err and closed are set.
	answered machine.Signal
	err      error
	closed   bool
}

func newEnds(l *leader) *ends { return &ends{l, machine.NewQueue[*waitingEnd](l.Runtime, math.MaxInt)} }

// submit commits a job's end. An entry that is shared does not say why it left one out, so that one is
// then sent by itself.
func (e *ends) submit(ctx context.Context, job *logpb.Job, end *logpb.JobEnd) error {
	ofTable := job.Kind == jobs.Rollup || job.Kind == jobs.Delete || job.Kind == jobs.Retention
	if ofTable && !end.Unsealed && job.Term == e.term.Term() {
		w := &waitingEnd{end: end, answered: e.Runtime.NewSignal()}
		e.waiting.Offer(w)
		if err := w.answered.Wait(ctx); err != nil {
			return err
		}
		if w.err != nil || w.closed {
			return w.err
		}
	}
	return e.commitEnd(ctx, end)
}

// run commits what is waiting, until ctx ends.
func (e *ends) run(ctx context.Context) {
	room := e.Runtime.NewSemaphore(endsInFlight)
	var rest []*waitingEnd
	for room.Acquire(ctx) == nil {
		for len(rest) == 0 {
			if e.waiting.Wait(ctx) != nil {
				return
			}
			rest = slices.Clone(e.waiting.Take()) // The queue uses its slice again.
		}
		n := 0
		for size := 0; n < len(rest) && size < sharedEndBytes; n++ {
			size += proto.Size(rest[n].end)
		}
		batch := rest[:n]
		rest = rest[n:]
		e.tasks.Go(func() {
			defer room.Release()
			e.commitAll(ctx, batch)
		})
	}
}

func (e *ends) commitAll(ctx context.Context, batch []*waitingEnd) {
	if w := batch[0]; len(batch) == 1 {
		w.err, w.closed = e.commitEnd(ctx, w.end), true
		w.answered.Raise()
		return
	}
	all := new(logpb.JobsCommand_Ends)
	for _, w := range batch {
		all.Ends = append(all.Ends, w.end)
	}
	view, err := e.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Ends_{Ends: all}})
	for _, w := range batch {
		w.err, w.closed = err, err == nil && view.Jobs().Job(w.end.Id) == nil
		w.answered.Raise()
	}
}
