package machine_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

func TestAnAttemptThatWasReplacedHidesNoFailure(t *testing.T) {
	outcomes := []error{machine.ErrReplaced, errors.New("slow down")}
	_, err := machine.Hedge(t.Context(), machine.System(), machine.Hedging{Delay: time.Hour, Tries: 2}, func(_ context.Context, number int) (int, error) {
		return 0, outcomes[number]
	})
	if !errors.Is(err, outcomes[1]) {
		t.Errorf("got %v", err)
	}
}
