package cli

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/bench"
)

type benchCommand struct {
	bench.Options `embed:""`

	URL          []string `placeholder:"URL" xor:"binary,dir,port,flags,small" help:"Measure the running cluster that has these nodes. The run leaves tables named bench_* in it."`
	Binary       string   `type:"existingfile" xor:"binary" help:"Start the nodes from this keelson program instead of the running one."`
	Dir          string   `type:"existingdir" xor:"dir" help:"Keep the data and logs of each cluster in a new directory here."`
	Port         int      `xor:"port" help:"Listen on this port and those after it, instead of on free ones."`
	NodeFlag     []string `sep:"none" xor:"flags" placeholder:"FLAG" help:"Give every node this flag, as in --node-flag=--id-horizon=1m."`
	SmallReaders bool     `xor:"small" help:"Give each reader two cores and a low priority, so that many do not starve the writers."`
	access
}

func (c *benchCommand) Run(ctx context.Context, console *Console) error {
	var system bench.System = bench.Local{Binary: c.Binary, Dir: c.Dir, Port: c.Port, Flags: c.NodeFlag, SmallReaders: c.SmallReaders}
	if len(c.URL) > 0 {
		given := bench.Given{URLs: c.URL, Access: bench.Access{Token: strings.TrimSpace(c.Token)}}
		if c.Credentials != "" {
			credentials, err := identity.Load(c.Credentials)
			if err != nil {
				return usageError("--credentials: %w", err)
			}
			given.TLS = credentials.ClientTLS()
		}
		system = given
	}
	report, err := bench.Run(ctx, system, c.Options, console.Err)
	return errors.Join(err, json.NewEncoder(console.Out).Encode(report))
}
