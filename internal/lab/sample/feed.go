package sample

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	// Every turbine reports once in each period.
	period = time.Second
	// maxBacklog bounds what is sent after the machine has slept.
	maxBacklog = time.Minute
	// writeTimeout moves on from a frozen writer.
	writeTimeout = 10 * time.Second
	// shedPause is the wait before a write that was shed is sent again.
	shedPause = 250 * time.Millisecond
)

// Feed sends the present until ctx ends. It calls report when writes start to fail, and with nil
// when they work again. Readings that no writer takes are dropped.
func Feed(ctx context.Context, writers []string, report func(error)) {
	failing := false
	for last := time.Now().Add(-period); machine.Sleep(ctx, period); {
		now := time.Now().Round(0) // Without its monotonic reading, it counts the time asleep.
		err := send(ctx, writers, lines(readings(now.Add(-min(now.Sub(last), maxBacklog)), now, sold)))
		last = now
		if ctx.Err() == nil && failing != (err != nil) {
			failing = !failing
			report(err)
		}
	}
}

// readings yields what the first so many turbines report from one time until before another.
func readings(from, to time.Time, reporting int) iter.Seq[turbines.Reading] {
	return func(yield func(turbines.Reading) bool) {
		for at := from.Add(period - 1).Truncate(period); at.Before(to); at = at.Add(period) {
			first := uint64(at.UnixNano()/int64(period)) * uint64(fleet.Turbines)
			for turbine := range reporting {
				if !yield(fleet.Reading(first+uint64(turbine), at.UnixNano())) {
					return
				}
			}
		}
	}
}

func lines(readings iter.Seq[turbines.Reading]) (text []byte) {
	for r := range readings {
		text = r.AppendLine(text)
	}
	return text
}

// errShed is a writer's answer that it has saved nothing, and that the write should be sent again.
var errShed = errors.New("the writer sheds load")

// insist is send for lines that must not be dropped. It waits for writers that shed load, until ctx ends.
func insist(ctx context.Context, writers []string, lines []byte) error {
	for {
		err := send(ctx, writers, lines)
		if !errors.Is(err, errShed) || !machine.Sleep(ctx, shedPause) {
			return err
		}
	}
}

// send tries the writers in a random order until one takes the lines.
func send(ctx context.Context, writers []string, lines []byte) (err error) {
	for _, i := range rand.Perm(len(writers)) {
		if err = write(ctx, writers[i], lines); err == nil {
			break
		}
	}
	return err
}

func write(ctx context.Context, writer string, lines []byte) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, writer+"/api/v2/write", bytes.NewReader(lines))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNoContent {
		return nil
	}
	reason, _ := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusTooManyRequests {
		return fmt.Errorf("%w: %s", errShed, bytes.TrimSpace(reason))
	}
	return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reason))
}
