// Package logs keeps a log that cannot be written from holding up whoever writes to it. A full pipe
// would otherwise stop the Raft loop at its next line.
package logs

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// capacity is how many lines may wait. Later ones are dropped and counted.
	capacity = 4096
	// flushLimit is how long a node that stops waits for its last lines.
	flushLimit = time.Second
)

// Queue passes lines on to a handler, in order and on a goroutine of its own, which runs only while any wait.
type Queue struct {
	target slog.Handler

	mu      sync.Mutex
	waiting []line
	dropped int
	// drained is nil while nothing waits, and is closed when that is so again.
	drained chan struct{}
}

type line struct {
	to     slog.Handler
	record slog.Record
}

// NewQueue returns a queue in front of a logger.
func NewQueue(logger *slog.Logger) *Queue { return &Queue{target: logger.Handler()} }

// Logger returns a logger that never waits.
func (q *Queue) Logger() *slog.Logger { return slog.New(handler{q.target, q}) }

// Flush waits a moment for the lines that have been logged to be written.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushLimit):
		}
	}
}

func (q *Queue) add(l line) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == capacity {
		q.dropped++
		return
	}
	if q.waiting = append(q.waiting, l); q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
}

func (q *Queue) drain() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		for _, l := range lines {
			_ = l.to.Handle(context.Background(), l.record) // A logger ignores this error too.
		}
	}
}

func (q *Queue) take() (lines []line) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if lines, q.waiting = q.waiting, nil; q.dropped > 0 {
		loss := slog.NewRecord(time.Now(), slog.LevelWarn, "log lines were dropped, since nothing was reading the log", 0)
		loss.Add("lines", q.dropped)
		lines, q.dropped = append(lines, line{q.target, loss}), 0
	}
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

type handler struct {
	slog.Handler
	queue *Queue
}

func (h handler) Handle(_ context.Context, record slog.Record) error {
	h.queue.add(line{h.Handler, record.Clone()})
	return nil
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}
