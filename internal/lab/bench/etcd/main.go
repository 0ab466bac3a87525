// Command etcd measures etcd as the file catalog, with the load, the client and the checks of
// `keelson bench`. It is a module of its own, so that etcd's dependencies stay out of the product.
//
//	go -C internal/lab/bench/etcd run . --etcd "$PWD/etcd" --keelson "$PWD/keelson" crash freeze transfer
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewell-grid/keelson/internal/lab/bench"
)

type command struct {
	bench.Options `embed:""`

	Etcd     string   `default:"etcd" placeholder:"PROGRAM" help:"The etcd to measure, of version 3.6 or later."`
	Keelson  []string `type:"existingfile" placeholder:"PROGRAM" help:"Measure these keelson programs first, in the same run, with --small-readers."`
	Timeouts []string `default:"default,tuned,fastest" enum:"default,tuned,fastest" help:"etcd's heartbeat and election timeouts: default (100 and 1,000 ms), tuned (30 and 300 ms) or fastest (10 and 100 ms)."`

	Voters   []string `and:"given" placeholder:"HOST:PORT" help:"Measure only the running etcd that has these voters."`
	Learners []string `and:"given" placeholder:"HOST:PORT" help:"Its learners."`

	Watchers      bool          `help:"Make the readers watch the voters instead of being learners."`
	BatchEvery    time.Duration `default:"10ms" help:"With --batch: how long changes gather for one transaction, which goes to the leader."`
	VoterPrefix   string        `default:"env GOGC=400 GOMAXPROCS=4" help:"What each voter's command line starts with."`
	LearnerPrefix string        `default:"nice env GOGC=400 GOMAXPROCS=2" help:"What each learner's command line starts with."`
}

func main() {
	var c command
	parsed := kong.Parse(&c, kong.Vars{"scenarios": bench.ScenarioHelp()})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := c.measure(ctx)
	stop()
	parsed.FatalIfErrorf(err)
}

func (c *command) systems() (systems []bench.System, err error) {
	if len(c.Voters) > 0 {
		return []bench.System{given{&cluster{system: &system{command: c}}}}, nil
	}
	server, err := exec.LookPath(c.Etcd)
	if err != nil {
		return nil, fmt.Errorf("name an etcd program with --etcd: %w", err)
	}
	for _, binary := range c.Keelson {
		systems = append(systems, bench.Local{Binary: binary, BucketBinary: c.Keelson[0], SmallReaders: true})
	}
	for _, timeouts := range c.Timeouts {
		systems = append(systems, &system{c, server, timeouts})
	}
	return systems, nil
}

// measure prints one line of JSON for each system.
func (c *command) measure(ctx context.Context) error {
	systems, err := c.systems()
	if err != nil {
		return err
	}
	var errs []error
	for _, s := range systems {
		report, err := bench.Run(ctx, s, c.Options, os.Stderr)
		errs = append(errs, err, json.NewEncoder(os.Stdout).Encode(report))
	}
	return errors.Join(errs...)
}
