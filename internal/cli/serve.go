package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/engine"
	"github.com/tidewell-grid/keelson/engine/influx"
	"github.com/tidewell-grid/keelson/model"
	_ "github.com/tidewell-grid/keelson/pebblelog" // For --convert from level 1.
)

// place holds the flags that say where a cluster's bucket is.
type place struct {
	Bucket     string `required:"" env:"KEELSON_BUCKET" placeholder:"s3://BUCKET/PREFIX" help:"The cluster's place in object storage. Keys come from the usual AWS_* settings."`
	S3Endpoint string `name:"s3-endpoint" env:"KEELSON_S3_ENDPOINT" placeholder:"URL" help:"A store other than Amazon S3."`
}

type serveCommand struct {
	Role        string `required:"" env:"KEELSON_ROLE" placeholder:"ROLE" help:"writer, reader or compactor. A data directory keeps its role for good."`
	Name        string `env:"KEELSON_NAME" help:"Unique within the cluster. The default is the host's name."`
	Listen      string `required:"" env:"KEELSON_LISTEN" placeholder:"HOST:PORT" help:"The one address for clients and peers. Off loopback it needs --credentials."`
	Advertise   string `env:"KEELSON_ADVERTISE" placeholder:"HOST:PORT" help:"Where peers reach this node. The default is --listen, with the host's name for a wildcard."`
	ProbeListen string `env:"KEELSON_PROBE_LISTEN" placeholder:"HOST:PORT" help:"A second address, which serves only /livez and /readyz in plain HTTP. A flood of --listen does not delay those."`
	Zone        string `env:"KEELSON_ZONE" help:"The availability zone, or other group of machines that fail together."`
	Data        string `required:"" env:"KEELSON_DATA" type:"path" placeholder:"DIR" help:"The data directory."`
	place
	SameStore     bool          `env:"KEELSON_SAME_STORE" help:"Say that --s3-endpoint is a new address of the store that this writer has used, and no copy of it."`
	Credentials   string        `env:"KEELSON_CREDENTIALS" type:"path" placeholder:"DIR" help:"The directory that keelson init made for this role. It turns on TLS and access control."`
	ExpectWriters int           `env:"KEELSON_EXPECT_WRITERS" default:"3" help:"How many writers must vote before a new cluster takes changes."`
	MinSilence    time.Duration `env:"KEELSON_MIN_SILENCE" placeholder:"DURATION" help:"The least time for which a leader must be silent before this writer stands for election, from 40ms to 1s. The default is 280ms."`
	Cores         int           `env:"KEELSON_CORES" placeholder:"N" help:"How many cores the process may use. The default is its container's limit, or else all."`
	Memory        byteSize      `env:"KEELSON_MEMORY" placeholder:"SIZE" help:"How much memory the process may use, such as 8GiB. The default is its container's limit, or else 6 GiB more than its catalog takes, and on a writer up to three eighths of a larger machine."`
	BucketQuota   byteSize      `env:"KEELSON_BUCKET_QUOTA" placeholder:"SIZE" help:"What the store lets --bucket hold, such as 500GiB. A writer then refuses points from nine tenths of it on, so that retention can still make room."`
	Convert       bool          `env:"KEELSON_CONVERT" help:"Convert a cluster that is too old to serve, for good. Stop every node first. It has no effect on a newer cluster."`
	lifetimes
	logging
}

func (c *serveCommand) Run(ctx context.Context, console *Console) (err error) {
	if c.Name == "" {
		if c.Name, err = os.Hostname(); err != nil {
			return err
		}
	}
	node, err := keelson.Open(ctx, keelson.Config{
		Name: c.Name, Role: model.Role(strings.ToLower(c.Role)), Listen: c.Listen, ProbeListen: c.ProbeListen, Advertise: c.Advertise, Zone: c.Zone, Dir: c.Data,
		Bucket: c.Bucket, S3Endpoint: c.S3Endpoint, SameStore: c.SameStore, BucketQuota: int64(c.BucketQuota), Credentials: c.Credentials,
		ExpectWriters: c.ExpectWriters, Convert: c.Convert, DeleteGrace: c.DeleteGrace, IDHorizon: c.IDHorizon, UndoWindow: c.undoWindow(), ArchiveCommits: c.ArchiveCommits,
		MinSilence: c.MinSilence, Cores: c.Cores, Memory: int64(c.Memory), OwnsRuntime: true,
		Logger: c.logger(console), Version: release(),
	})
	if err != nil {
		return err
	}
	return node.Run(ctx, engine.Attach(node, influx.On(node)))
}

// byteSize is a flag's number of bytes, as people, Kubernetes and Go write it: 8GiB, 8Gi, 8 GB or 8589934592.
type byteSize int64

// UnmarshalText implements encoding.TextUnmarshaler. An empty variable means the default.
func (s *byteSize) UnmarshalText(text []byte) error {
	bytes, err := humanize.ParseBytes(cmp.Or(strings.TrimSpace(string(text)), "0"))
	if err != nil || bytes > math.MaxInt64 {
		return fmt.Errorf("%q is not a size, such as 8GiB or 512MiB", text)
	}
	*s = byteSize(bytes)
	return nil
}
