package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/sample"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// devStartLimit is how long a local cluster may take to become ready.
const devStartLimit = 2 * time.Minute

type devCommand struct {
	Layout   devLayout `embed:""`
	Dir      string    `default:"keelson-dev" type:"path" env:"KEELSON_DIR" help:"Where the data and logs go. An existing cluster there is resumed."`
	NoSample bool      `help:"Do not feed sample turbine data and policies."`
	Convert  bool      `help:"Convert a cluster there that is too old to serve, for good."`
	Standby  bool      `help:"Also run a second bucket as a standby, on the port after the nodes', and its mirror."`
	lifetimes
}

func (d *devCommand) Run(ctx context.Context, console *Console) error {
	config, lock, err := d.Layout.claim(d.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	config.Flags = d.flags()
	if d.Convert {
		config.Flags = append(config.Flags, "--convert")
	}
	cluster, err := local.New(config)
	if err != nil {
		return fmt.Errorf("%w; choose other ports with --port", err)
	}
	defer cluster.Close()
	if d.Standby {
		if _, err := cluster.NewStandby(); err != nil {
			return fmt.Errorf("%w; choose other ports with --port", err)
		}
	}

	outcome, err := d.start(ctx, cluster)
	if err != nil && ctx.Err() == nil {
		return err
	}
	if ctx.Err() == nil {
		d.greet(console, cluster, outcome)
		reportDeaths(ctx, console, cluster)
		d.feed(ctx, console, cluster)
	}
	<-ctx.Done()
	fmt.Fprintln(console.Err, "Stopping.")
	if err := cluster.Stop(); err != nil {
		fmt.Fprintln(console.Err, err)
	}
	return nil
}

// start runs the cluster. The manifest's presence means "ready", so an old one goes first.
func (d *devCommand) start(ctx context.Context, cluster *local.Cluster) (outcome *sample.Outcome, err error) {
	manifest := filepath.Join(d.Dir, local.ManifestName)
	if err := os.Remove(manifest); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, devStartLimit)
	defer cancel()
	if err := cluster.Start(ctx); err != nil {
		return nil, err
	}
	if d.Standby {
		if err := cluster.StartStandby(ctx); err != nil {
			return nil, fmt.Errorf("start the standby: %w", err)
		}
	}
	if !d.NoSample {
		if outcome, err = seed(ctx, cluster); err != nil {
			return nil, fmt.Errorf("set up the sample: %w", err)
		}
	}
	return outcome, cluster.WriteManifest(manifest)
}

func seed(ctx context.Context, cluster *local.Cluster) (*sample.Outcome, error) {
	writers := local.URLs(cluster.Nodes(model.Writer))
	c, err := client.New(client.Config{URLs: writers})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return sample.Seed(ctx, c, writers)
}

func (d *devCommand) feed(ctx context.Context, console *Console, cluster *local.Cluster) {
	if d.NoSample {
		return
	}
	sample.Feed(ctx, local.URLs(cluster.Nodes(model.Writer)), func(err error) {
		if err != nil {
			fmt.Fprintln(console.Err, "No writer takes the sample data:", err)
		} else {
			fmt.Fprintln(console.Err, "Sample data flows again.")
		}
	})
}

func (d *devCommand) greet(console *Console, cluster *local.Cluster, outcome *sample.Outcome) {
	processes := newTable(console.Out, "NAME", "URL", "PID")
	processes.row("bucket", cluster.Bucket.URL(), cluster.Bucket.PID())
	for _, n := range cluster.Nodes() {
		processes.row(n.Name, n.URL(), n.PID())
	}
	if s := cluster.Standby; s != nil {
		processes.row(s.Bucket.Name, s.Bucket.URL(), s.Bucket.PID())
		processes.row(s.Mirror.Name, "", s.Mirror.PID())
	}
	processes.flush()
	if outcome != nil {
		showSample(console, outcome)
	}

	first := cluster.Nodes()[0].URL()
	fmt.Fprintf(console.Out, "\nReady. Logs and %s are in %s. Ctrl-C stops the cluster.\n", local.ManifestName, d.Dir)
	fmt.Fprintf(console.Out, "Open %s, or in another terminal:\n\n", first)
	if !strings.HasPrefix(defaultURLs, first) {
		fmt.Fprintf(console.Out, "  export KEELSON_URL=%s\n", strings.Join(local.URLs(cluster.Nodes()), ","))
	}
	fmt.Fprintln(console.Out, "  keelson status")
	if !d.NoSample {
		fmt.Fprintf(console.Out, "  keelson query %s %s --every 1m\n", turbines.Table(0), turbines.Fields[0])
	}
	if cluster.Standby != nil {
		d.showPromotion(console, cluster)
	}
}

func (d *devCommand) showPromotion(console *Console, cluster *local.Cluster) {
	store := cluster.Standby.Store
	place := []string{"--bucket", store.Location(), "--s3-endpoint", store.URL}
	writer := []string{"serve", "--role", "writer", "--name", "north-1", "--listen", cluster.Nodes()[0].Listen, "--data", filepath.Join(d.Dir, "north-1")}
	killed := []string{strconv.Itoa(cluster.Bucket.PID())}
	for _, n := range cluster.Nodes() {
		killed = append(killed, strconv.Itoa(n.PID()))
	}
	fmt.Fprintf(console.Out, "  keelson standby\n\nTo lose the first region, and go on in the second:\n\n  kill -9 %s\n", strings.Join(killed, " "))
	fmt.Fprintf(console.Out, "  export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_REGION=%s\n", store.AccessKey, store.SecretKey, store.Region)
	fmt.Fprintf(console.Out, "  %s\n", hint.Command(slices.Concat([]string{"promote"}, place, []string{"--lose-the-rest", "--expect-writers", "1"})...))
	fmt.Fprintf(console.Out, "  %s\n", hint.Command(slices.Concat(writer, place)...))
}

func showSample(console *Console, o *sample.Outcome) {
	fmt.Fprintf(console.Out, "\nThe sample was rolled up twice, its oldest raw data expired, and turbine %s was erased from every tier.\n", o.Erased)
	fmt.Fprintf(console.Out, "The other turbines' %s, from %s until %s:\n\n", turbines.Fields[0], o.From.UTC().Format(time.RFC3339), o.To.UTC().Format(time.RFC3339))
	totals := newTable(console.Out, "TABLE", "POINTS", "SUM")
	for _, t := range append([]sample.Total{o.Sent}, o.Tables...) {
		totals.row(cmp.Or(t.Table, "(as sent)"), t.Points, strconv.FormatFloat(t.Sum, 'f', -1, 64))
	}
	totals.flush()
}

// reportDeaths says when a node ends before the cluster does. It stays dead.
func reportDeaths(ctx context.Context, console *Console, cluster *local.Cluster) {
	report := func(p *local.Process) {
		how := "exit status 0"
		if err := p.Wait(); err != nil {
			how = err.Error()
		}
		if ctx.Err() == nil {
			fmt.Fprintf(console.Err, "%s ended (%s). Its argv and env in %s start it again.\n", p.Name, how, local.ManifestName)
		}
	}
	go report(cluster.Bucket)
	for _, p := range cluster.Standby.Processes() {
		go report(p)
	}
	for _, n := range cluster.Nodes() {
		go report(&n.Process)
	}
}
