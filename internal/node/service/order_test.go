package service_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// scripted fails its first proposals, and saves the next at index 7.
type scripted struct {
	service.Consensus
	failures  []error
	tolerance int
}

func (s *scripted) Status() roster.Status { return roster.Status{Leader: "w1", Tolerance: s.tolerance} }

func (s *scripted) Propose(context.Context, []byte) (at model.Position, err error) {
	if len(s.failures) == 0 {
		return model.Position{Index: 7, Term: 1}, nil
	}
	err, s.failures = s.failures[0], s.failures[1:]
	return at, err
}

func TestAReservationInDoubtIsMadeOnceMore(t *testing.T) {
	doubt, refusal := errors.New("the outcome is unknown"), model.Refuse(model.NoMajority, "no leader")
	for name, c := range map[string]struct {
		log  scripted
		want uint64
	}{
		"the majority was silent for a moment": {scripted{failures: []error{doubt}}, 7},
		"it has just gone":                     {scripted{failures: []error{doubt}, tolerance: -1}, 0},
		"it was gone":                          {scripted{failures: []error{refusal}}, 0},
		"nothing is answered":                  {scripted{failures: []error{doubt, doubt}}, 0},
	} {
		index, err := service.New(service.Config{Replica: replica.New(), Consensus: &c.log}).Reserve(t.Context())
		if _, refused := errors.AsType[*model.Refusal](err); index != c.want || refused != (c.want == 0) {
			t.Errorf("%s: got %d, %v; want %d", name, index, err, c.want)
		}
	}
}
