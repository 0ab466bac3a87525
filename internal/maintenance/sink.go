package maintenance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// heldBytes is how much of a call's outputs is kept until it returns. So a small job writes nothing
// before all of it has succeeded, and a large one holds little.
const heldBytes = 8 << 20

// maxUnfinishedBytes bounds the outputs that a call has begun, each of which is held until it is whole.
const maxUnfinishedBytes = 2 << 30

// Small writes to an output are gathered into pieces of pieceBytes.
const pieceBytes = 1 << 20

var (
	errCallEnded = errors.New("the call to the executor has ended")
	errTooMuch   = fmt.Errorf("its unfinished outputs take over %d GiB", maxUnfinishedBytes>>30)
)

// sink is the model.Sink of one call to the executor. It gives each output one of the job's keys.
type sink struct {
	shard string
	// send is that of the call.
	send func(object, model.Output) bool
	// upload sends outputs while the call goes on.
	upload func([]object) error

	unfinished atomic.Int64
	// overflowed is set once a write was refused.
	overflowed atomic.Bool

	mu   sync.Mutex
	keys []string
	made made
	held int
	// unsent counts the uploads that are under way or have failed.
	unsent int
	// closed is set once the call has returned or was abandoned.
	closed bool
}

// made is what a call has put out.
type made struct {
	outputs []model.Output // without their bodies
	records []*logpb.JobResult_Output
	// uploads holds the outputs that are still to be sent, and streamed is set if any other may have been.
	uploads  []object
	streamed bool
}

// add arranges for the outputs to be uploaded and registered. The stripe tag is that of their task.
func (e *effects) add(m made, stripeTag string) {
	for i, output := range m.outputs {
		m.records[i].Striping = spans.StripingProto(model.Striping{Tag: stripeTag, Stripes: output.Stripes})
	}
	e.uploads, e.result.Outputs = append(e.uploads, m.uploads...), append(e.result.Outputs, m.records...)
}

func (w *worker) newSink(ctx context.Context, c call, step *step) *sink {
	return &sink{shard: c.shard, keys: c.keys, send: c.send, upload: func(objects []object) error {
		step.allow(stallAfter + w.progress.uploadTime(sizeOf(objects)))
		defer step.advance(0)
		step.requests.Add(1)
		defer step.requests.Add(-1)
		if err := w.gate(ctx, c.job.Index); err != nil {
			return err
		}
		return w.uploadAll(ctx, c.job, objects)
	}}
}

func (s *sink) Create() (model.OutputWriter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.keys) == 0 {
		return nil, errors.New("the task has more outputs than its budget allows")
	}
	out := &outputWriter{sink: s, key: s.keys[0]}
	s.keys = s.keys[1:]
	return out, nil
}

type outputWriter struct {
	sink *sink
	key  string
	// pieces are joined once: a buffer that doubled would take up to three times their bytes.
	pieces [][]byte
	bytes  int64
}

func (o *outputWriter) Write(p []byte) (int, error) {
	if o.sink.unfinished.Add(int64(len(p))) > maxUnfinishedBytes {
		o.sink.overflowed.Store(true)
		return 0, errTooMuch
	}
	if last := len(o.pieces) - 1; last >= 0 && len(o.pieces[last])+len(p) <= pieceBytes {
		o.pieces[last] = append(o.pieces[last], p...)
	} else {
		o.pieces = append(o.pieces, bytes.Clone(p))
	}
	o.bytes += int64(len(p))
	return len(p), nil
}

func (o *outputWriter) Finish(output model.Output) error {
	if o.sink.overflowed.Load() { // A piece is missing, whatever the executor made of that.
		return errTooMuch
	}
	output.Body, output.Meta = slices.Concat(append(o.pieces, output.Body)...), bytes.Clone(output.Meta)
	o.sink.unfinished.Add(-o.bytes)
	o.pieces, o.bytes = nil, 0
	if len(output.Body) == 0 {
		return fmt.Errorf("output %s is empty", o.key) // it would pass for a seal
	}
	due, err := o.sink.take(o.key, output)
	if len(due) == 0 {
		return err
	}
	if err := o.sink.upload(due); err != nil {
		return err
	}
	o.sink.mu.Lock()
	defer o.sink.mu.Unlock()
	o.sink.unsent--
	return nil
}

// take returns the objects that must be uploaded now.
func (s *sink) take(key string, output model.Output) (due []object, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, errCallEnded
	}
	m, o := &s.made, object{key: key, body: output.Body, shard: s.shard}
	if s.send != nil && s.send(o, output) {
		m.streamed = true
	} else {
		m.uploads, s.held = append(m.uploads, o), s.held+len(output.Body)
	}
	m.records = append(m.records, &logpb.JobResult_Output{
		Key: key, Shard: s.shard, MinTime: output.Span.Min, MaxTime: output.Span.Max,
		Rows: output.Rows, Bytes: uint64(len(output.Body)), Meta: output.Meta,
	})
	output.Body = nil
	m.outputs = append(m.outputs, output)
	if s.held > heldBytes && len(s.keys) > 0 {
		due, m.uploads, m.streamed, s.held = m.uploads, nil, true, 0
		s.unsent++
	}
	return due, nil
}

// close takes no further output. It fails unless each one has been uploaded or is held, whatever the
// executor made of the error.
func (s *sink) close() (made, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed = true; s.unsent > 0 {
		return s.made, errors.New("the executor returned although an output was not uploaded")
	}
	return s.made, nil
}
