package txn_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// ahead is a log whose clock is an hour ahead of this machine's.
type ahead struct{ *register }

func (ahead) Now() time.Time { return time.Now().Add(time.Hour) }

func TestABuildKnowsByItsOwnClockWhenItsWriteArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, want := ahead{&register{before: func(string) { time.Sleep(time.Second) }}}, time.Now()
		write := txn.Begin(log, txn.Client{Context: t.Context(), Arrived: log.Now()})
		var got time.Time
		err := write.Commit(func(ctx context.Context, draft txn.Draft) (model.Change, error) {
			got, _ = txn.Arrival(ctx)
			return setting("value")(ctx, draft)
		})
		if err != nil || !got.Equal(want) {
			t.Errorf("got %v and %v, want %v", got, err, want)
		}
	})
}
