// Package sample gives `keelson dev` something to work on: a small wind farm's readings, sent as
// any client would send them, and policies whose effects show within a minute or two.
package sample

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Every turbine reports once in each period.
	period = time.Second
	// history is how far back the first write reaches, so that there are windows to roll up at once.
	history = 9 * time.Minute

	keepRaw      = 10 * time.Minute
	keepRollups  = 24 * time.Hour
	rollupWindow = time.Minute
	rollupDelay  = 5 * time.Second

	// writeTimeout moves on from a frozen writer.
	writeTimeout = 10 * time.Second
)

var fleet = turbines.Fleet{Seed: 1, Turbines: 40, Tables: 2}

// Seed sets the policies and sends the recent past. Where an earlier run has set them it does
// nothing, so that what the user has changed or deleted since stays that way.
func Seed(ctx context.Context, policies api.MaintenanceServiceClient, writers []string) error {
	err := setPolicies(ctx, policies)
	if connect.CodeOf(err) == connect.CodeAborted {
		return nil
	} else if err != nil {
		return err
	}
	now := time.Now()
	return send(ctx, writers, readings(now.Add(-history), now))
}

// setPolicies gives each table a rollup and a retention, and is aborted by one that exists.
func setPolicies(ctx context.Context, policies api.MaintenanceServiceClient) error {
	for i := range fleet.Tables {
		raw := turbines.Table(i)
		rolledUp := raw + "_1m"
		if _, err := policies.SetRollup(ctx, connect.NewRequest(&api.SetRollupRequest{
			Id: model.NewID().String(), IfIndex: new(uint64), Table: raw, Into: rolledUp,
			Window: durationpb.New(rollupWindow), Delay: durationpb.New(rollupDelay),
		})); err != nil {
			return err
		}
		for table, keep := range map[string]time.Duration{raw: keepRaw, rolledUp: keepRollups} {
			if _, err := policies.SetRetention(ctx, connect.NewRequest(&api.SetRetentionRequest{
				Id: model.NewID().String(), IfIndex: new(uint64), Table: table, Keep: durationpb.New(keep),
			})); err != nil {
				return err
			}
		}
	}
	return nil
}

// Feed sends the present until ctx ends. It calls report when writes start to fail, and with nil
// when they work again. Readings that no writer takes are dropped.
func Feed(ctx context.Context, writers []string, report func(error)) {
	failing := false
	for last := time.Now().Add(-period); machine.Sleep(ctx, period); {
		now := time.Now()
		err := send(ctx, writers, readings(last, now))
		last = now
		if ctx.Err() == nil && failing != (err != nil) {
			failing = !failing
			report(err)
		}
	}
}

// readings returns the line protocol for each whole period in (from, to], up to history of them.
func readings(from, to time.Time) []byte {
	var lines []byte
	first := max(from.UnixNano(), to.Add(-history).UnixNano())/int64(period) + 1
	for tick := first; tick*int64(period) <= to.UnixNano(); tick++ {
		for turbine := range fleet.Turbines {
			lines = fleet.Reading(uint64(tick)*uint64(fleet.Turbines)+uint64(turbine), tick*int64(period)).AppendLine(lines)
		}
	}
	return lines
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
	if response.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reason))
	}
	return nil
}
