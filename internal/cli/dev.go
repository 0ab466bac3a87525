package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/client"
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
	lifetimes
}

func (d *devCommand) Run(ctx context.Context, console *Console) error {
	config, lock, err := d.Layout.claim(d.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	config.Flags = d.flags()
	cluster, err := local.New(config)
	if err != nil {
		return fmt.Errorf("%w; choose other ports with --port", err)
	}
	defer cluster.Close()

	if err := d.start(ctx, cluster); err != nil && ctx.Err() == nil {
		return err
	}
	if ctx.Err() == nil {
		d.greet(console, cluster)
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
func (d *devCommand) start(ctx context.Context, cluster *local.Cluster) error {
	manifest := filepath.Join(d.Dir, local.ManifestName)
	if err := os.Remove(manifest); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, devStartLimit)
	defer cancel()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	if !d.NoSample {
		if err := seed(ctx, cluster); err != nil {
			return fmt.Errorf("set up the sample: %w", err)
		}
	}
	return cluster.WriteManifest(manifest)
}

func seed(ctx context.Context, cluster *local.Cluster) error {
	writers := local.URLs(cluster.Nodes(model.Writer))
	c, err := client.New(client.Config{URLs: writers})
	if err != nil {
		return err
	}
	defer c.Close()
	return sample.Seed(ctx, c.Maintenance, writers)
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

func (d *devCommand) greet(console *Console, cluster *local.Cluster) {
	processes := newTable(console.Out, "NAME", "URL", "PID")
	processes.row("bucket", cluster.Bucket.URL(), cluster.Bucket.PID())
	for _, n := range cluster.Nodes() {
		processes.row(n.Name, n.URL(), n.PID())
	}
	processes.flush()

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
	for _, n := range cluster.Nodes() {
		go report(&n.Process)
	}
}
