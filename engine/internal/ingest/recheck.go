package ingest

import (
	"context"
	"time"
)

// leastPatience is how long writes that are ready wait for the others of their flush.
const leastPatience = 20 * time.Millisecond

// recheck sorts writes that have their place by whether their clients have been seen since. For one that another node
// passed on, only that node can tell. It may be far away or frozen, so once a write is ready, the others get about as
// long again. Those that are then left must take a new place. One whose client has gone is answered.
func recheck(ctx context.Context, writes []write) (ready, left []write) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	type answer struct {
		write
		err error
	}
	answers, asked, began := make(chan answer, len(writes)), 0, time.Now()
	for _, w := range writes {
		if w.recheck == nil {
			ready = append(ready, w)
			continue
		}
		asked++
		go func() { answers <- answer{w, w.recheck(asking)} }()
	}
	for timed := false; asked > 0; asked-- {
		if !timed && len(ready) > 0 {
			timed = true
			timer := time.AfterFunc(max(leastPatience, time.Since(began)), giveUp)
			defer timer.Stop()
		}
		switch a := <-answers; {
		case a.err == nil:
			ready = append(ready, a.write)
		case ctx.Err() != nil:
			a.answer(errTooLate)
		case asking.Err() != nil:
			left = append(left, a.write)
		default:
			a.answer(errAbandoned)
		}
	}
	return ready, left
}

// onHandler returns a stand-in for a call that only a request's own goroutine may make. That runs the errands.
func onHandler(errands chan<- func(), call func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		result := make(chan error, 1)
		select {
		case errands <- func() { result <- call(ctx) }:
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
}
