package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/tidewell-grid/keelson/engine"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// mirrorCallLimit ends a call whose bytes have stopped for so long, so that the mirror says what holds it up.
const mirrorCallLimit = 2 * time.Minute

type mirrorCommand struct {
	place
	Profile      string `env:"KEELSON_PROFILE" placeholder:"NAME" help:"The AWS profile that has the keys and the region of --bucket, in place of the usual AWS_* settings."`
	To           string `required:"" env:"KEELSON_TO" placeholder:"s3://BUCKET/PREFIX" help:"The standby, or with --once any place that is empty or holds an earlier copy."`
	ToS3Endpoint string `name:"to-s3-endpoint" env:"KEELSON_TO_S3_ENDPOINT" placeholder:"URL" help:"The store of --to. The default is --s3-endpoint."`
	ToProfile    string `env:"KEELSON_TO_PROFILE" placeholder:"NAME" help:"The AWS profile that has the keys and the region of --to, in place of the usual AWS_* settings."`
	Once         bool   `help:"Make one copy with all the data, and exit. It needs no keelson standby add, and no later delete reaches it."`
	logging
}

func (mirrorCommand) Help() string {
	return "It needs only the two buckets, and the cluster never waits for it. It goes on from where it was stopped, and two may run at once."
}

func (c *mirrorCommand) Run(ctx context.Context, console *Console) error {
	cfg := mirror.Config{Runtime: machine.System(), Format: engine.Format{}, NewSpool: newSpool, Logger: c.logger(console)}
	var err error
	cfg.Primary, err = openSide(ctx, bucket.Config{URL: c.Bucket, Endpoint: c.S3Endpoint, Profile: c.Profile}, mirrorCallLimit)
	if err != nil {
		return err
	}
	cfg.Standby, err = openSide(ctx, bucket.Config{URL: c.To, Endpoint: cmp.Or(c.ToS3Endpoint, c.S3Endpoint), Profile: c.ToProfile}, mirrorCallLimit)
	if err != nil {
		return err
	}
	debug.SetGCPercent(mirror.GCPercent)
	if c.Once {
		return copyOnce(ctx, console, cfg)
	}
	switch err := mirror.Run(ctx, cfg); {
	case errors.Is(err, mirror.ErrPromoted):
		cfg.Logger.Info("the standby has been promoted, so the mirror ends")
	case ctx.Err() == nil:
		return err
	}
	return nil
}

func copyOnce(ctx context.Context, console *Console, cfg mirror.Config) error {
	copied, err := mirror.Once(ctx, cfg)
	if err != nil {
		return fmt.Errorf("the copy did not finish, and is safe to run again: %w", err)
	}
	fmt.Fprintf(console.Out, "%v holds cluster %s up to index %d, at %s, with %s.\n",
		cfg.Standby.Place.Location, copied.ID, copied.Index, copied.Time.Format(time.RFC3339), count(copied.Files, "file"))
	printAbsent(console.Out, copied.Absent)
	fmt.Fprintln(console.Out, "`keelson promote` makes a cluster of it. No later delete reaches it, so it is yours to erase.")
	return nil
}

// newSpool takes the file's name away at once, so that no row outlasts the process.
func newSpool() (mirror.Spool, error) {
	file, err := os.CreateTemp("", "keelson-mirror-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // It serves all the same.
	return file, nil
}

func openSide(ctx context.Context, cfg bucket.Config, callLimit time.Duration) (mirror.Side, error) {
	store, err := bucket.Open(ctx, cfg)
	if err != nil {
		return mirror.Side{}, err
	}
	queued := transfer.New(machine.System(), store, bucket.Connections()).As(transfer.Archive).WhileMoving(callLimit)
	return mirror.Side{Store: queued, Place: store.Place(), Versions: store}, nil
}
