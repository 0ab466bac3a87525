package bench

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

// pinWriters gives each writer so many cores of its own. This process, and so all others that it starts, keeps to the
// rest until unpin is called. It needs Linux and taskset.
func pinWriters(config *local.Config, each int) (unpin func() error, err error) {
	taskset, err := exec.LookPath("taskset")
	if err != nil {
		return nil, fmt.Errorf("%w: pinning needs taskset", ErrUnsupported)
	}
	all, err := ownCores()
	if err != nil {
		return nil, err
	}
	if len(all) <= each*config.Writers {
		return nil, fmt.Errorf("%w: %d writers of %d cores leave none of the %d for the load", ErrUnsupported, config.Writers, each, len(all))
	}
	free, rest, coresOf := all[:each*config.Writers], all[each*config.Writers:], map[*local.Process]string{}
	prepare, launch := config.Prepare, config.Launch
	config.Prepare = func(n *local.Node) error {
		if n.Role == model.Writer && len(free) > 0 {
			coresOf[&n.Process], free = coreList(free[:each]), free[each:]
		}
		return prepare(n)
	}
	config.Launch = func(p *local.Process, cmd *exec.Cmd) error {
		if cores := coresOf[p]; cores != "" {
			cmd.Path, cmd.Args = taskset, append([]string{taskset, "-c", cores, cmd.Path}, cmd.Args[1:]...)
		}
		if launch == nil {
			return cmd.Start()
		}
		return launch(p, cmd)
	}
	return func() error { return pin(os.Getpid(), all) }, pin(os.Getpid(), rest)
}

// ownCores returns those on which this process may run.
func ownCores() ([]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}

// pin keeps all threads of a process to some cores.
func pin(pid int, cores []uint64) error {
	return exec.Command("taskset", "-a", "-p", "-c", coreList(cores), strconv.Itoa(pid)).Run()
}

// pairOf gives each turn the next two of some cores.
func pairOf(cores []uint64, turn int) []uint64 {
	return []uint64{cores[2*turn%len(cores)], cores[(2*turn+1)%len(cores)]}
}

func coreList(cores []uint64) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}
