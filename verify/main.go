// Command verify checks Keelson's promises from outside. Its load and its checks share no code with
// Keelson, and know only what the documentation says.
//
//	verify local -keelson BINARY    start a cluster, and inject faults under load
//	verify remote -urls URL,URL     load a running cluster, whose faults come from elsewhere
//	verify check -record FILE       check the record of an earlier run
//
// It ends with one line of JSON. The exit code is 1 if a promise was broken, and 2 if it could not tell.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/promise/check"
	"github.com/tidewell-grid/keelson/internal/lab/promise/load"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// A remote cluster must remember ids for horizon. Its expiring table keeps points for keep.
const horizon, keep = time.Minute, 20 * time.Second

var errBroken = errors.New("a promise was broken")

type options struct {
	record, events            string
	duration, settle          time.Duration
	rate                      float64
	keelson                   string
	writers                   int
	seed                      uint64
	urls, credentials, bucket string
	grace, skew               time.Duration
	erase                     bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:], os.Stdout)
	stop()
	if errors.Is(err, errBroken) {
		os.Exit(1)
	} else if err != nil {
		log.Print(err)
		os.Exit(2)
	}
}

func run(ctx context.Context, args []string, out io.Writer) error {
	modes := map[string]func(context.Context, options) error{"local": runLocal, "remote": runRemote, "check": func(context.Context, options) error { return nil }}
	if len(args) == 0 || modes[args[0]] == nil {
		return errors.New("usage: verify local|remote|check [-help]")
	}
	o, err := parse(args[0], args[1:])
	if err != nil {
		return err
	}
	if err := modes[args[0]](ctx, o); err != nil {
		return err
	}
	return judge(o, out)
}

func parse(mode string, args []string) (o options, err error) {
	flags := flag.NewFlagSet(mode, flag.ExitOnError)
	flags.StringVar(&o.record, "record", "record.jsonl.gz", "the record's `file`")
	flags.StringVar(&o.events, "events", "", "a `file` of lines \"UNIX-SECONDS up|down|unsure\" about the majority, read after the run")
	if mode != "check" {
		flags.DurationVar(&o.duration, "duration", 3*time.Minute, "how long the load lasts")
		flags.DurationVar(&o.settle, "settle", 3*time.Minute, "how long the cluster may then take to catch up")
		flags.Float64Var(&o.rate, "rate", 1, "a factor on the load, which is about 500 requests a second")
	}
	switch mode {
	case "local":
		flags.StringVar(&o.keelson, "keelson", "keelson", "the `program` to check")
		flags.IntVar(&o.writers, "writers", 3, "3, 5 or 7")
		flags.Uint64Var(&o.seed, "seed", 1, "draws the faults")
	case "remote":
		flags.StringVar(&o.urls, "urls", "", "the nodes, separated by commas; their --id-horizon must be a minute or more")
		flags.StringVar(&o.credentials, "credentials", "", "the admin `directory` from keelson init")
		flags.StringVar(&o.bucket, "bucket", "", "the `URL` ENDPOINT/BUCKET/PREFIX, with keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
		flags.DurationVar(&o.grace, "grace", 0, "the writers' --delete-grace; needed with -bucket")
		flags.BoolVar(&o.erase, "erase", true, "make each order final at once; earlier releases need false")
		flags.DurationVar(&o.skew, "skew", 0, "how far a majority of the writers' clocks may be ahead of this machine's")
	}
	switch err = flags.Parse(args); {
	case flags.NArg() > 0:
		err = fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case mode != "check" && o.rate <= 0:
		err = errors.New("-rate must be positive")
	case mode == "local" && o.writers != 3 && o.writers != 5 && o.writers != 7:
		err = errors.New("-writers must be 3, 5 or 7")
	case mode == "remote" && (o.urls == "" || o.bucket != "" && o.grace <= 0):
		err = errors.New("remote needs -urls, and -grace with -bucket")
	}
	return o, err
}

// runLocal leaves the nodes' logs beside the record.
func runLocal(ctx context.Context, o options) error {
	dir, err := os.MkdirTemp(filepath.Dir(o.record), "cluster-")
	if err != nil {
		return err
	}
	log.Printf("the cluster is in %s", dir)
	stage, err := chaos.Start(ctx, chaos.Config{
		Binary: o.keelson, Dir: dir, Writers: o.writers, Readers: 3, Compactors: 1,
		Features: chaos.DrawFeatures(o.seed), Seed: o.seed, Rate: o.rate, Patience: o.settle, Narration: os.Stderr,
	})
	if err != nil {
		return err
	}
	stage.Random(o.duration)
	err = stage.End()
	return save(ctx, o, stage.Record(), err)
}

func runRemote(ctx context.Context, o options) error {
	var bucket *load.Bucket
	if o.bucket != "" {
		bucket = &load.Bucket{URL: o.bucket, Region: cmp.Or(os.Getenv("AWS_REGION"), "us-east-1"), Key: os.Getenv("AWS_ACCESS_KEY_ID"), Secret: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	}
	urls := strings.FieldsFunc(o.urls, func(r rune) bool { return r == ',' || r == ' ' })
	for i, url := range urls {
		if !strings.HasPrefix(url, "http://") && !strings.HasPrefix(url, "https://") {
			return fmt.Errorf("%q does not start with http:// or https://", url)
		}
		urls[i] = strings.TrimSuffix(url, "/")
	}
	client, err := load.NewClient(o.credentials)
	if err != nil {
		return err
	}
	setup := load.Tables("verify_" + strings.ToLower(rand.Text()[:6]) + "_") // which no earlier run has used
	setup.Horizon, setup.Grace, setup.Skew = horizon, o.grace, o.skew
	recorder := record.NewRecorder(setup, nil)
	l := load.New(ctx, load.Config{Client: client, Bucket: bucket, Record: recorder, Rate: o.rate, Keep: keep, Settle: o.settle, Erase: o.erase}, urls)
	// A record that cannot be saved is better found out now.
	if err := recorder.Snapshot().Save(o.record); err != nil {
		return err
	}
	if err := l.Prepare(); err != nil {
		return err
	}
	log.Printf("load for %v", o.duration)
	loading, cancel := context.WithTimeout(ctx, o.duration)
	defer cancel()
	l.Run(loading)
	log.Print("waiting for maintenance to catch up")
	err = l.Finish()
	return save(ctx, o, recorder.Snapshot(), err)
}

// save keeps the record of a run. A cluster that got stuck is left for the checks to judge; any
// other early end means that they cannot tell.
func save(ctx context.Context, o options, r *record.Record, early error) error {
	if slices.ContainsFunc(r.Ops, func(op *record.Op) bool { return op.Kind == record.Stuck }) {
		early = nil
	}
	return errors.Join(r.Save(o.record), cmp.Or(ctx.Err(), early))
}

func judge(o options, out io.Writer) error {
	r, err := record.Read(o.record)
	if err == nil && o.events != "" {
		err = r.AddEvents(o.events)
	}
	if err != nil {
		return err
	}
	report := check.All(r)
	fmt.Fprintf(out, "%-50s %12s %7s\n", "PROMISE", "OBSERVATIONS", "BROKEN")
	for _, v := range report.Promises {
		fmt.Fprintf(out, "%-50s %12d %7d\n", v.Promise, v.Observations, v.Broken)
		for _, example := range v.Examples {
			fmt.Fprintf(out, "    %s\n", example)
		}
	}
	switch err := json.NewEncoder(out).Encode(report); {
	case err != nil:
		return err
	case report.Broken > 0:
		return errBroken
	case report.Events[record.Abandoned] > 0:
		return errors.New("the run was abandoned before its closing reads")
	}
	return nil
}
