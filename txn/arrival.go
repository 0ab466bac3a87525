package txn

import (
	"context"
	"time"
)

type arrivalKey struct{}

// Arrival returns when the oldest write of a Build arrived, by this machine's clock. It reports false unless the context
// is that of a Build. Uploads are signed for that time, so a node that wakes from a long pause can store none of their rows.
func Arrival(ctx context.Context) (time.Time, bool) {
	arrived, found := ctx.Value(arrivalKey{}).(time.Time)
	return arrived, found
}

func withArrival(ctx context.Context, log Log, members []member) context.Context {
	here, now := time.Now(), log.Now() // In this order, a pause between the two only makes the writes older.
	var waited time.Duration
	for _, m := range members {
		waited = max(waited, now.Sub(m.client.Arrived))
	}
	return context.WithValue(ctx, arrivalKey{}, here.Add(-waited))
}
