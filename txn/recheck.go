package txn

import (
	"context"
	"time"
)

// leastPatience is how long writes that are ready wait for the others of their batch.
const leastPatience = 20 * time.Millisecond

// recheck sorts writes that have their place by whether their clients have been seen since. For one that another node
// passed on, only that node can tell. It may be far away or frozen, so once a write is ready, the others get about as
// long again. Those that are then left must take a new place. One whose client has gone is answered.
func recheck(ctx context.Context, members []member) (ready, left []member) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	type answer struct {
		member
		err error
	}
	answers, asked, began := make(chan answer, len(members)), 0, time.Now()
	for _, m := range members {
		if m.client.Recheck == nil {
			ready = append(ready, m)
			continue
		}
		asked++
		go func() { answers <- answer{m, m.ask(asking)} }()
	}
	for timed := false; asked > 0; asked-- {
		if !timed && len(ready) > 0 {
			timed = true
			timer := time.AfterFunc(max(leastPatience, time.Since(began)), giveUp)
			defer timer.Stop()
		}
		switch a := <-answers; {
		case a.err == nil:
			ready = append(ready, a.member)
		case ctx.Err() != nil:
			a.outcome <- ErrTooLate
		case asking.Err() != nil:
			left = append(left, a.member)
		default:
			a.outcome <- ErrAbandoned
		}
	}
	return ready, left
}

// ask has the goroutine that waits for the write call its client's Recheck.
func (w *Write) ask(ctx context.Context) error {
	result := make(chan error, 1)
	select {
	case w.questions <- func() { result <- w.client.Recheck(ctx) }:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
