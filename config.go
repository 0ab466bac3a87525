package keelson

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// NoUndoWindow stands for a Config.UndoWindow of zero.
const NoUndoWindow time.Duration = math.MinInt64

// Config describes a node. Name, Role, Listen, Dir and Bucket are required.
type Config struct {
	// Name is unique within the cluster.
	Name string
	Role model.Role
	// Listen is the one host and port for clients and peers. Port 0 takes a free one. Without
	// Credentials the host must be loopback.
	Listen string
	// ProbeListen, if set, is a second host and port, which serves only /livez and /readyz in plain HTTP. A flood
	// of Listen does not delay those. Keep it from strangers.
	ProbeListen string
	// Advertise is where peers reach the node. The default is Listen, with this machine's name
	// in place of a wildcard.
	Advertise string
	// Zone names the availability zone, or other group of machines that fail together. A reader or compactor
	// prefers to follow a writer in its own, and the status says when the loss of one would stop saves.
	Zone string
	// Dir is the node's data directory.
	Dir string
	// Bucket is s3://BUCKET/PREFIX. Its credentials come from the usual AWS_* settings.
	Bucket string
	// S3Endpoint is the URL of a store other than Amazon S3.
	S3Endpoint string
	// SameStore says that S3Endpoint is a new address of the store that this writer's directory has used, and no copy of it.
	// A writer needs it for its first start at that address.
	SameStore bool
	// BucketQuota is how many bytes the store lets Bucket hold, if it has such a limit. Objects.Upload then fails from nine
	// tenths of it on, so that retention can still make room. A writer lists the bucket to find out.
	BucketQuota int64
	// Credentials is the directory that `keelson init` made for Role. It turns on TLS and access
	// control, and is read again when it changes.
	Credentials string

	// ExpectWriters is how many writers must vote before a new cluster takes changes. The default is 3.
	ExpectWriters int
	// MinSilence is the least time for which a leader must be silent before this writer stands for election. The default
	// is 280 ms, the least is 40 ms, and the most is 1 s. A longer pause can cost an election, and a leader that freezes
	// or loses power is replaced after that time. A crash is seen at once. Give all writers the same value.
	MinSilence time.Duration
	// Convert lets a writer convert a cluster that is below level 6, once every node has been stopped. That cannot be
	// undone. Without it, Run leaves such a directory as it is and returns an error. It has no effect on a newer cluster.
	Convert bool
	// DeleteGrace is how long an object outlives its file, and so the longest that a query may run.
	// IDHorizon is how long an id stays usable. Both default to 15 minutes. The cluster has the
	// longest that any voter was started with.
	DeleteGrace, IDHorizon time.Duration
	// UndoWindow is how long a delete, a drop, a reopen or a change of policy can be undone. No row that it hides is removed
	// meanwhile. It defaults to 72 hours, and NoUndoWindow makes each order final at once. The longest of any voter applies.
	UndoWindow time.Duration
	// ArchiveCommits makes every commit wait for the archive, as if it had asked for model.Archived. Then no confirmed
	// change is lost with the writers' disks. It is off by default, because each commit then takes one or two writes
	// to the bucket, and none is confirmed while that is down. It holds if any voter was started with it.
	// See journal/archive.md for the costs.
	ArchiveCommits bool

	// Cores and Memory, in bytes, are what the whole process may use. The node sizes its work by them, and leaves
	// room for whatever else the process holds. The defaults are the container's limits, or GOMAXPROCS and GOMEMLIMIT.
	// With no limit on memory the node uses up to 6 GiB for work, since the machine may not be its own.
	Cores  int
	Memory int64
	// OwnsRuntime lets the node set the process's GOMAXPROCS, GOMEMLIMIT and GOGC, so that consensus always finds
	// a thread and garbage stays within Memory. Without it, work leaves one of GOMAXPROCS to consensus, if there are over two.
	OwnsRuntime bool

	// Load reports how busy the database is. At 1 or more a writer counts as sick, and hands the lead
	// to a healthy one with at most half the load. It is called often and must not block.
	Load func() float64
	// Logger defaults to slog.Default. It is written to from a goroutine of its own, so one that blocks
	// holds up nothing. Lines are then dropped, and counted.
	Logger *slog.Logger
	// Version is shown in the status and the metrics.
	Version string
}

const defaultWriters = 3

func (c Config) withDefaults() Config {
	c.ExpectWriters = cmp.Or(c.ExpectWriters, defaultWriters)
	c.Zone = strings.ToLower(strings.TrimSpace(c.Zone)) // Two spellings would pass for two zones.
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.Load == nil {
		c.Load = func() float64 { return 0 }
	}
	return c
}

func (c Config) validate() error {
	host, _, err := net.SplitHostPort(c.Listen)
	switch {
	case err != nil:
		return fmt.Errorf("the listen address %q is not HOST:PORT", c.Listen)
	case c.Credentials == "" && !access.IsLoopback(host):
		return fmt.Errorf("refusing to listen on %s without credentials: listen on 127.0.0.1, or make credentials with `keelson init`", c.Listen)
	case c.Dir == "":
		return errors.New("no data directory is given")
	case c.Cores < 0:
		return errors.New("the number of cores cannot be negative")
	case c.BucketQuota < 0:
		return errors.New("the bucket's quota cannot be negative")
	case c.Memory != 0 && c.Memory < budget.LeastMemory:
		return fmt.Errorf("a node needs at least %d MiB of memory, and is given %d bytes", budget.LeastMemory>>20, c.Memory)
	case c.DeleteGrace < 0 || c.IDHorizon < 0:
		return errors.New("the delete grace and the id horizon cannot be negative")
	case c.UndoWindow < 0 && c.UndoWindow != NoUndoWindow:
		return errors.New("the undo window cannot be negative")
	case c.MinSilence != 0 && (c.MinSilence < timers.MinSilence || c.MinSilence > timers.RaisedSilence):
		return fmt.Errorf("the least silence before an election must be from %v to %v, and is %v", timers.MinSilence, timers.RaisedSilence, c.MinSilence)
	}
	if _, _, err := net.SplitHostPort(c.ProbeListen); c.ProbeListen != "" && err != nil {
		return fmt.Errorf("the address for probes, %q, is not HOST:PORT", c.ProbeListen)
	}
	if c.Advertise != "" {
		if host, port, err := net.SplitHostPort(c.Advertise); err != nil || isWildcard(host) || port == "0" {
			return fmt.Errorf("the advertised address %q is not a HOST:PORT that a peer can dial", c.Advertise)
		}
	}
	address := cmp.Or(c.Advertise, c.Listen)
	return cmp.Or(roster.Member{ID: 1, Name: c.Name, Role: c.Role, Address: address}.Validate(), peer.CheckAddress(address), roster.ValidateZone(c.Zone))
}

// newBudget sizes the node's cores and memory.
func (c Config) newBudget() (*budget.Budget, error) {
	limits, err := budget.LimitsOf(c.Cores, c.Memory)
	if err != nil {
		return nil, err
	}
	if c.OwnsRuntime {
		limits.Own()
	}
	c.Logger.Info("limits", "cores", limits.Cores, "memory_mib", limits.Memory>>20, "memory_is_shared", limits.Shared)
	return budget.New(limits.Config(c.Role)), nil
}

// member describes the node on a real machine. Its address and network are known only once it listens.
func (c Config) member(store *bucket.S3, transfers transfer.Store, held *replica.Replica) node.Config {
	fullDir, _ := filepath.Abs(c.Dir) // Without it, a restore must be given the directory.
	return node.Config{
		Name: c.Name, Role: c.Role, Zone: c.Zone, Dir: c.Dir, FullDir: fullDir, ExpectWriters: c.ExpectWriters, MinSilence: c.MinSilence, Convert: c.Convert,
		Build:    roster.Build{Version: c.Version, Level: uint32(level.Newest)},
		Settings: roster.Settings{Horizon: c.IDHorizon, Grace: c.DeleteGrace, ArchiveCommits: c.ArchiveCommits, UndoWindow: max(0, cmp.Or(c.UndoWindow, roster.DefaultUndoWindow))},
		Replica:  held, Load: c.Load, CPUTime: machine.CPUTime, Uptime: machine.Uptime, Locate: machine.Locate, Logger: c.Logger,
		Runtime: machine.System(), Disk: disk.OS{}, Bucket: transfers, Versions: store, Place: store.Place(), SameStore: c.SameStore, BucketFaults: store.Faults,
	}
}

// loadCredentials returns nil if there are none.
func (c Config) loadCredentials() (*identity.Credentials, error) {
	if c.Credentials == "" {
		return nil, nil
	}
	credentials, err := identity.Load(c.Credentials)
	if err != nil {
		return nil, err
	}
	if role := credentials.Holder().Role; role != c.Role {
		return nil, fmt.Errorf("%s holds a %s's credential, and this node is a %s", c.Credentials, cmp.Or(role, "client"), c.Role)
	}
	return credentials, nil
}

// address returns where peers reach a node that has bound this port.
func (c Config) address(port int) (string, error) {
	if c.Advertise != "" {
		return c.Advertise, nil
	}
	host, _, err := net.SplitHostPort(c.Listen)
	if isWildcard(host) {
		host, err = os.Hostname()
	}
	return net.JoinHostPort(host, strconv.Itoa(port)), err
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
