package e2e_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestClientsAreToldThatEveryWritersDiskIsFull(t *testing.T) {
	t.Parallel()
	need.Long(t)
	disks := map[string]*fault.Disk{"writer-1": {}, "writer-2": {}, "writer-3": {}}
	setDisks := func(state fault.DiskState) {
		for _, disk := range disks {
			disk.Set(state)
		}
	}
	c := start(t, local.Config{Writers: 3, Readers: 1, Launch: func(p *local.Process, cmd *exec.Cmd) error {
		if disk := disks[p.Name]; disk != nil {
			return disk.Start(cmd, p.Data)
		}
		return cmd.Start()
	}})
	c.write("wind", readings(hoursAgo(1), 1))
	setDisks(fault.DiskState{Errno: syscall.ENOSPC})
	commit := func(ctx context.Context, n *local.Node) error {
		_, err := api.NewCatalogServiceClient(c.HTTP, n.URL()).Commit(ctx, connect.NewRequest(api.CommitRequestOf(adding(foreignFile("sun", time.Now())))))
		return err
	}
	write := func(ctx context.Context, n *local.Node) error { return c.postLines(ctx, n, "wind power=1") }
	namesTheDisks := func(err error) error {
		if err == nil || !strings.Contains(err.Error(), "full or stalled disk: writer-") {
			return fmt.Errorf("the client is told: %w", err)
		}
		return nil
	}
	for _, n := range c.Nodes() {
		c.eventually(n.Name+" has found that out", func(ctx context.Context) error { return namesTheDisks(commit(ctx, n)) })
	}
	// Other refusals take over as the outage goes on.
	for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(time.Second) {
		for _, n := range c.Nodes() {
			for _, call := range []func(context.Context, *local.Node) error{commit, write} {
				if err := namesTheDisks(call(c.ctx(), n)); err != nil {
					t.Errorf("%s, after %v: %v", n.Name, time.Since(began), err)
				}
			}
		}
	}
	setDisks(fault.DiskState{})
	c.write("wind", readings(hoursAgo(1), 1))
}
