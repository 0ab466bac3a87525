package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// A store may check a condition when a request arrives, and write later with no second look. It is then
// right for one request at a time, and lets an old term back into the head. Only requests that overlap
// show that, so each condition is raced on several keys, with bodies that take a while to store.
const (
	racesOfEach = 3
	racers      = 2
	raceBytes   = 32 << 10
	// bodyDelay makes the racers overlap at a store that checks before it reads the body, however quick it is.
	bodyDelay = 50 * time.Millisecond
)

// raceKeys returns the keys for which creates race, and then those for which swaps do.
func (p probe) raceKeys() (keys []string) {
	for i := range 2 * racesOfEach {
		keys = append(keys, fmt.Sprint(p.prefix, "race-", i))
	}
	return keys
}

func (p probe) checkRaces(ctx context.Context) error {
	var races []func() error
	for i, key := range p.raceKeys() {
		races = append(races, func() error {
			if i < racesOfEach {
				return p.race(ctx, key, "", "If-None-Match: *")
			}
			etag, err := p.createFresh(ctx, key, "start")
			if err != nil {
				return err
			}
			return p.race(ctx, key, etag, "If-Match and the same ETag")
		})
	}
	verdict := verdictFirst(p.runtime, races)
	if !errors.Is(verdict, ErrUnfit) {
		return verdict
	}
	// If a later probe has cleared this one away as abandoned, a late racer has rightly won again.
	if _, _, err := p.Get(ctx, p.prefix+plainKey); err != nil {
		return fmt.Errorf("the probe's objects may have been cleared away: %w", err)
	}
	return verdict
}

// race sends writes at once, of which the condition lets one win at most. It passes only with a
// winner and a loser, and a store that takes one write a second throttles the losers.
func (p probe) race(ctx context.Context, key, etag, condition string) error {
	answers := make([]error, racers)
	_ = machine.Each(p.runtime, answers, func(i int, _ error) error {
		_, answers[i] = p.write(ctx, key, strings.Repeat(fmt.Sprint(i), raceBytes), etag, lateBody)
		return nil
	})
	var won, lost int
	var failure error
	for _, err := range answers {
		switch {
		case err == nil:
			won++
		case errors.Is(err, ErrPrecondition), errors.Is(err, ErrConflict), errors.Is(err, ErrThrottled):
			lost++
		}
		if err != nil {
			failure = err
		}
	}
	switch {
	case won > 1:
		return unfit("two overlapping PUTs with %s both succeeded, so its conditions are not atomic", condition)
	case won == 0 || lost == 0:
		return failure
	}
	return nil
}

// delaysBodies sends a racer's headers ahead of its body.
type delaysBodies struct{ s3.HTTPClient }

func (c delaysBodies) Do(r *http.Request) (*http.Response, error) {
	r.Body = delayedBody{r.Body, sync.OnceFunc(func() { machine.Sleep(r.Context(), bodyDelay) })}
	return c.HTTPClient.Do(r)
}

type delayedBody struct {
	io.ReadCloser
	wait func()
}

func (b delayedBody) Read(p []byte) (int, error) {
	b.wait()
	return b.ReadCloser.Read(p)
}
