package copies

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

// copySink uploads each output as it is finished. So it holds one only while the executor has the memory for that.
type copySink struct {
	upload func(model.Output) (model.File, error)

	mu sync.Mutex
	// outputs have no bodies.
	outputs []model.Output
	copies  []model.File
	// failure is that of an upload, whatever the executor made of it.
	failure error
}

func (s *copySink) Create() (model.OutputWriter, error) { return &copyOutput{sink: s}, nil }

type copyOutput struct {
	sink *copySink
	// pieces are joined once: a buffer that doubled would take up to three times their bytes.
	pieces [][]byte
}

func (o *copyOutput) Write(p []byte) (int, error) {
	o.pieces = append(o.pieces, bytes.Clone(p))
	return len(p), nil
}

func (o *copyOutput) Finish(output model.Output) error {
	output.Body, output.Meta = slices.Concat(append(o.pieces, output.Body)...), bytes.Clone(output.Meta)
	o.pieces = nil
	s := o.sink
	copied, err := s.upload(output)
	output.Body = nil
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outputs, s.copies, s.failure = append(s.outputs, output), append(s.copies, copied), cmp.Or(s.failure, err)
	return err
}
