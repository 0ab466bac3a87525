package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
)

type chaosCommand struct {
	Scenario   string        `arg:"" optional:"" enum:"random,reader-churn,overload,stale-leader" default:"random" help:"One of: ${enum}."`
	Duration   time.Duration `default:"1m" help:"How long to inject faults."`
	Seed       *uint64       `help:"Draws the faults. The default is random."`
	Writers    int           `default:"5" help:"Writers in the cluster."`
	Readers    int           `default:"2" help:"Readers, besides those that come and go."`
	Compactors int           `default:"1" help:"Compactors."`
	Dir        string        `type:"path" help:"A new directory in which to keep data and logs. The default is temporary, and kept only if a promise is broken."`
	Binary     string        `type:"existingfile" help:"The keelson program to test. The default is this one."`
	Slack      time.Duration `default:"250ms" help:"Added to each promised time, for this machine's own delays."`
}

// Validate is called by kong.
func (c *chaosCommand) Validate() error {
	if c.Writers < 3 || c.Readers < 1 || c.Compactors < 0 {
		return errors.New("the faults need at least 3 writers and 1 reader")
	}
	if used, _ := os.ReadDir(c.Dir); len(used) > 0 {
		return fmt.Errorf("--dir %s is not empty, and a run wipes and damages what is in it", c.Dir)
	}
	return nil
}

func (c *chaosCommand) Run(ctx context.Context, console *Console) (err error) {
	config := chaos.Config{
		Binary: c.Binary, Dir: c.Dir, Writers: c.Writers, Readers: c.Readers, Compactors: c.Compactors,
		Seed: uint64(rand.Uint32()), Slack: c.Slack, Narration: console.Err,
	}
	if c.Seed != nil {
		config.Seed = *c.Seed
	}
	config.Features = chaos.DrawFeatures(config.Seed)
	if c.Dir == "" {
		if config.Dir, err = os.MkdirTemp("", "keelson-chaos-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || ctx.Err() != nil {
				err = errors.Join(err, os.RemoveAll(config.Dir))
			}
		}()
	}
	fmt.Fprintf(console.Err, "Playing %s with --seed %d in %s\n", c.Scenario, config.Seed, config.Dir)
	if !fault.DiskFaults {
		fmt.Fprintln(console.Err, "Slow and failing disks and the loss of unsynced writes need Linux, and are left out.")
	}
	stage, err := chaos.Start(ctx, config)
	if err != nil {
		return err
	}
	chaos.Scenarios[c.Scenario](stage, c.Duration)
	report := stage.Finish()

	fmt.Fprintln(console.Err)
	verdicts := newTable(console.Err, "PROMISE", "CHECKS", "VIOLATIONS")
	for _, v := range report.Verdicts {
		verdicts.row(v.Promise, v.Checked, v.Violations)
	}
	verdicts.flush()
	return errors.Join(json.NewEncoder(console.Out).Encode(report), report.Err())
}
