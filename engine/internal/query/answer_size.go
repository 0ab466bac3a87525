package query

import (
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxAnswerText bounds the tags and names in an answer, as often as it repeats them.
	maxAnswerText = 64 << 20
	// An answer's memory is taken in steps, of which the first is part of every query's own.
	answerStep = 1 << 20
)

// answerSize counts an answer as it is built.
type answerSize struct {
	// held is nil if the query has reserved what any answer takes.
	held         model.Reservation
	memory, text int64
}

// grow returns model.ErrTooLarge if the answer has no room.
func (s *answerSize) grow(memory, text int, advice string) error {
	if s.memory, s.text = s.memory+int64(memory), s.text+int64(text); s.text > maxAnswerText {
		return model.Refuse(model.Invalid, "the answer has over %d MiB of tags and names: %s", maxAnswerText>>20, advice)
	}
	for s.held != nil && s.memory > s.held.Bytes()+answerStep {
		if !s.held.Grow(answerStep) {
			return model.ErrTooLarge
		}
	}
	return nil
}
