package model

import (
	"bytes"
	"sync"
)

// Outputs is a Sink that keeps whole outputs in memory. The zero value is empty.
type Outputs struct {
	mu       sync.Mutex
	finished []Output
}

// Create implements Sink.
func (o *Outputs) Create() (OutputWriter, error) { return &heldOutput{sink: o}, nil }

// All returns the outputs in the order in which they were finished.
func (o *Outputs) All() []Output {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.finished
}

type heldOutput struct {
	bytes.Buffer
	sink *Outputs
}

func (h *heldOutput) Finish(output Output) error {
	output.Body, output.Meta = append(h.Bytes(), output.Body...), bytes.Clone(output.Meta)
	h.sink.mu.Lock()
	defer h.sink.mu.Unlock()
	h.sink.finished = append(h.sink.finished, output)
	return nil
}
