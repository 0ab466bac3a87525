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

// beyond is what a query's reservation has grown by. As one reservation, a query that runs alone may pass its part's ceiling.
type beyond struct {
	model.Reservation
	first int64
}

func (b beyond) Bytes() int64 { return b.Reservation.Bytes() - b.first }

// answerSize counts an answer as it is built.
type answerSize struct {
	// held is nil if any answer has room.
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
