package executor

import (
	"fmt"

	"github.com/tidewell-grid/keelson/model"
)

// boundedSink fails a rewrite whose outputs would end the process. Each is held until it is whole, and an adopted
// file may hold once in a dictionary what its copy spells out for every row.
type boundedSink struct {
	model.Sink
	unfinished, most int64
}

// boundOutputs allows four times what was reserved for, and outputs that take about half of a writer's room in any case.
func boundOutputs(sink model.Sink, memory model.Memory, reserved uint64) *boundedSink {
	return &boundedSink{Sink: sink, most: max(4*int64(reserved), 3*memory.Size()) / storedCopies}
}

func (s *boundedSink) Create() (model.OutputWriter, error) {
	output, err := s.Sink.Create()
	return &boundedOutput{OutputWriter: output, sink: s}, err
}

type boundedOutput struct {
	model.OutputWriter
	sink    *boundedSink
	written int64
}

func (o *boundedOutput) Write(data []byte) (int, error) {
	o.written += int64(len(data))
	o.sink.unfinished += int64(len(data))
	if o.sink.unfinished > o.sink.most {
		return 0, fmt.Errorf("%w, and one output takes over %d MiB: if this lasts, give this node more memory", model.ErrCopyTooLarge, o.sink.most>>20)
	}
	return o.OutputWriter.Write(data)
}

func (o *boundedOutput) Finish(rest model.Output) error {
	o.sink.unfinished -= o.written
	return o.OutputWriter.Finish(rest)
}
