package query

import (
	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxAnswerText bounds the tags and names in an answer, as often as it repeats them.
	maxAnswerText = 64 << 20
	// An answer's memory is taken in steps, of which the first is part of every query's own.
	roomStep = 1 << 20
)

// room is the memory that a small query holds for its answer. It never waits for more, since queries that
// each held a part would wait for each other. A large query has none: it has reserved what any answer takes.
type room struct {
	memory *semaphore.Weighted
	taken  int64
}

// fit returns model.ErrTooLarge unless an answer of so many bytes has room.
func (r *room) fit(bytes int64) error {
	for r != nil && bytes > r.taken+roomStep {
		if !r.memory.TryAcquire(roomStep) {
			return model.ErrTooLarge
		}
		r.taken += roomStep
	}
	return nil
}

func (r *room) release() { r.memory.Release(r.taken) }

// answerSize counts an answer as it is built.
type answerSize struct {
	room         *room
	memory, text int64
}

func (s *answerSize) grow(memory, text int, advice string) error {
	if s.memory, s.text = s.memory+int64(memory), s.text+int64(text); s.text > maxAnswerText {
		return model.Refuse(model.Invalid, "the answer has over %d MiB of tags and names: %s", maxAnswerText>>20, advice)
	}
	return s.room.fit(s.memory)
}
