package bench

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// For slowdownTime, each core also runs so many busy loops.
	slowdownTime, loopsPerCore = 30 * time.Second, 12
	// The cluster is to be normal again within normalWithin.
	normalWithin = 10 * time.Second
)

// slowDown takes most of the cores away for a while. It compares what the same load costs before and afterwards.
func (f *farm) slowDown(ctx context.Context, row *Row) error {
	cluster, ok := f.cluster.(*localCluster)
	if !ok {
		return fmt.Errorf("%w: it needs the cluster on this machine", ErrUnsupported)
	}
	length := max(slices.Max(f.Window), slowdownTime)
	watch := func(name string) (writeP99s []time.Duration) {
		writers := cluster.processesOf(model.Writer)
		before := cpuOf(writers...)
		writeP99s = f.writesBySecond(ctx, length)
		row.add("writers_cores_"+name, (cpuOf(writers...)-before).Seconds()/length.Seconds())
		var memory float64
		for _, writer := range writers {
			if used := usageOf(writer); used != nil {
				memory += used.memory
			}
		}
		row.mib("writers_memory_"+name, memory)
		return writeP99s
	}
	machine.Sleep(ctx, length) // Memory grows until the widest window has landed.
	calm := slices.Max(watch("before"))
	if err := crowdCores(ctx); err != nil {
		return err
	}
	var normal time.Duration
	for second, p99 := range append(f.writesBySecond(ctx, normalWithin), watch("after")...) {
		if p99 == 0 || p99 > 2*calm {
			normal = time.Duration(second+1) * time.Second
		}
	}
	row.ms("normal_again", normal)
	return nil
}

// writesBySecond returns the p99 of the writes that are saved in each second, or zero if none is.
func (f *farm) writesBySecond(ctx context.Context, length time.Duration) (p99s []time.Duration) {
	lately := &f.tally.Load().lately
	for range length / time.Second {
		lately.reset()
		machine.Sleep(ctx, time.Second)
		p99s = append(p99s, lately.p99())
	}
	return p99s
}

// crowdCores returns after slowdownTime. Each loop also ends with this process.
func crowdCores(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, slowdownTime)
	defer cancel()
	return machine.Each(machine.System(), make([]int, loopsPerCore*runtime.NumCPU()), func(int, int) error {
		if err := exec.CommandContext(ctx, "sh", "-c", "while kill -0 $PPID; do :; done").Run(); ctx.Err() == nil {
			return fmt.Errorf("a busy loop ended early: %w", err)
		}
		return nil
	})
}
