package query

import (
	"context"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// mostStreams may run or wait at once.
	mostStreams = 64
	// usualPartBytes is the memory of a part of a few series.
	usualPartBytes = 32 << 20
)

var errManyStreams = model.Refuse(model.Overloaded, "this node already has %d large exports", mostStreams)

// BeginStream waits until the node has room for one more answer of any length, and reserves about so many bytes for its encoding.
// A stream that lacked those midway would lose all of its work. So it waits before it begins, for as long as its client does.
func (s *Snapshot) BeginStream(ctx context.Context, bytes int64) (reserved int64, end func(), _ error) {
	s.EndTurn()
	s.seat.quit() // Streams have a line of their own.
	streams, memory := s.service.streams.left, s.service.memory
	if !streams.TryAcquire(1) {
		return 0, nil, errManyStreams
	}
	leave, err := s.service.streamMemory.take(ctx, bytes+min(memory.Size()/16, usualPartBytes))
	if err != nil {
		streams.Release(1)
		return 0, nil, err
	}
	held, err := memory.Reserve(ctx, "", min(bytes, memory.Size()/2))
	if err != nil {
		leave()
		streams.Release(1)
		return 0, nil, err
	}
	reserved = held.Bytes()
	s.streams.Store(true)
	s.service.encoding.Add(reserved)
	return reserved, func() {
		s.service.encoding.Add(-reserved)
		held.Release()
		leave()
		streams.Release(1)
	}, nil
}

// memoryForReads is what the streams leave of the queries' memory. A read that asked for more would wait for a stream to end, even for its own.
func (s *Service) memoryForReads() int64 {
	size := s.memory.Size()
	return max(size-s.encoding.Load(), size/2)
}
