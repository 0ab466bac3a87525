// Package local runs a bucket and Keelson nodes as real processes on loopback. It knows the
// binary only by its command line and public interface, so it can run an older one.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/model"
)

// Config describes a cluster. Only Dir and Writers are required.
type Config struct {
	// Binary is the keelson program that nodes run. The default is this program.
	Binary string
	// BucketBinary is the keelson program that serves the bucket. The default is Binary.
	BucketBinary string
	// BucketFlags are added to its command.
	BucketFlags []string
	// Dir holds a data directory and a log for each process. A cluster resumes from what is there.
	Dir string

	Writers, Readers, Compactors int
	// Port is the bucket's port; each node takes the next one. Zero picks free ports.
	Port int
	// Flags are given to every node.
	Flags []string
	// NoUndoWindow makes every order final at once, unless Flags give a window. Earlier releases can run with it.
	NoUndoWindow bool
	// TLS gives the nodes credentials from a new authority. The bucket stays on plain HTTP.
	TLS bool
	// Store, if set, is used in place of a bucket process.
	Store *Store

	// Prepare adjusts each node once, before its first start.
	Prepare func(*Node) error
	// Launch, if set, is called in place of cmd.Start at every start of a process, the bucket's
	// included. It must not call the process's methods.
	Launch func(p *Process, cmd *exec.Cmd) error
}

// Node is a process that runs `keelson serve`.
type Node struct {
	Process
	Role model.Role
	// Binary is the keelson program that it runs.
	Binary string
	// Advertise, if set, is the host and port at which its peers reach it.
	Advertise string
	// S3Endpoint is the URL at which it reaches the bucket.
	S3Endpoint string
}

// Cluster is a bucket and its nodes. Close it to end them; on Linux they also end with this
// process, however it ends.
type Cluster struct {
	// Store says how to reach the bucket directly.
	Store Store
	// Bucket is nil if Config.Store was set.
	Bucket *Process
	// Standby is nil until NewStandby.
	Standby *Standby
	// HTTP reaches the nodes with an administrator's rights.
	HTTP *http.Client

	config Config
	admin  *identity.Credentials
	ports  ports
	closed atomic.Bool

	mu    sync.Mutex
	nodes []*Node
}

// Start runs a new cluster and waits until it is ready.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := c.Start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// New lays a cluster out and reserves its ports, but starts nothing.
func New(config Config) (*Cluster, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	config.Binary = cmp.Or(config.Binary, self)
	if config.Launch == nil {
		config.Launch = func(_ *Process, cmd *exec.Cmd) error { return cmd.Start() }
	}
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, ports: ports{next: config.Port}}
	if err := c.layOut(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// NextPort returns the Config.Port of a further cluster: the port after this one's last, or zero if this one picks free ports.
func (c *Cluster) NextPort() int {
	c.ports.mu.Lock()
	defer c.ports.mu.Unlock()
	return c.ports.next
}

func (c *Cluster) layOut() error {
	if err := errors.Join(c.layOutCredentials(), c.layOutStore()); err != nil {
		return err
	}
	for _, role := range slices.Concat(
		slices.Repeat([]model.Role{model.Writer}, c.config.Writers),
		slices.Repeat([]model.Role{model.Reader}, c.config.Readers),
		slices.Repeat([]model.Role{model.Compactor}, c.config.Compactors),
	) {
		if _, err := c.NewNode(role); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) place(p *Process, name string, command func() []string) (err error) {
	p.Name, p.cluster, p.command = name, c, command
	p.Data = filepath.Join(c.config.Dir, name)
	p.Log = p.Data + ".log"
	p.Listen, err = c.ports.reserve()
	return err
}

// Start runs the bucket and every node that is not running, and waits until all are ready.
func (c *Cluster) Start(ctx context.Context) error {
	if c.Bucket != nil && !c.Bucket.Running() {
		if err := c.StartBucket(ctx); err != nil {
			return err
		}
	}
	for _, n := range c.Nodes() {
		if !n.Running() {
			if err := n.Start(); err != nil {
				return err
			}
		}
	}
	return c.WaitReady(ctx)
}

// NewNode lays out the next node of a role, such as reader-3, and does not start it.
func (c *Cluster) NewNode(role model.Role) (*Node, error) {
	n := &Node{Role: role, Binary: c.config.Binary, S3Endpoint: c.Store.URL}
	n.Flags, n.secure = slices.Clone(c.config.Flags), c.config.TLS
	if err := c.enrol(n); err != nil {
		return nil, err
	}
	if c.config.Prepare != nil {
		return n, c.config.Prepare(n)
	}
	return n, nil
}

func (c *Cluster) enrol(n *Node) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	name := fmt.Sprintf("%s-%d", n.Role, len(withRoles(c.nodes, n.Role))+1)
	if err := c.place(&n.Process, name, n.serveCommand); err != nil {
		return err
	}
	c.nodes = append(c.nodes, n)
	return nil
}

func (n *Node) serveCommand() []string {
	argv := []string{
		n.Binary, "serve", "--role", string(n.Role), "--name", n.Name, "--listen", n.Listen, "--data", n.Data,
		"--bucket", n.cluster.Store.Location(), "--s3-endpoint", n.S3Endpoint,
	}
	if n.Role == model.Writer {
		argv = append(argv, "--expect-writers", strconv.Itoa(n.cluster.config.Writers))
	}
	if n.secure {
		argv = append(argv, "--credentials", n.cluster.Credentials(string(n.Role)))
	}
	if n.Advertise != "" {
		argv = append(argv, "--advertise", n.Advertise)
	}
	return argv
}

// Add starts the next node of a role, and does not wait for it to be ready.
func (c *Cluster) Add(role model.Role) (*Node, error) {
	n, err := c.NewNode(role)
	if err != nil {
		return nil, err
	}
	return n, n.Start()
}

// Nodes returns the nodes that have one of the roles, or all, running or not, oldest first.
func (c *Cluster) Nodes(roles ...model.Role) []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return withRoles(c.nodes, roles...)
}

func withRoles(nodes []*Node, roles ...model.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool {
		return len(roles) > 0 && !slices.Contains(roles, n.Role)
	})
}

// Running returns those of Nodes that are running.
func (c *Cluster) Running(roles ...model.Role) []*Node {
	return slices.DeleteFunc(c.Nodes(roles...), func(n *Node) bool { return !n.Running() })
}

// Node returns the node with that name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// URLs returns the URL of each node.
func URLs(nodes []*Node) []string {
	urls := make([]string, len(nodes))
	for i, n := range nodes {
		urls[i] = n.URL()
	}
	return urls
}

// Environ returns the environment of a child: this process's, with the store's settings in place
// of any that would point it at another bucket or cluster.
func (c *Cluster) Environ() []string {
	env := slices.DeleteFunc(os.Environ(), func(pair string) bool {
		return strings.HasPrefix(pair, "AWS_") || strings.HasPrefix(pair, "KEELSON_")
	})
	for key, value := range c.Store.Env() {
		env = append(env, key+"="+value)
	}
	if c.config.NoUndoWindow {
		env = append(env, "KEELSON_UNDO_WINDOW=0s")
	}
	return env
}

// Stop ends the nodes and then the bucket, each by SIGTERM, and fails unless all ended cleanly.
// Start brings them back.
func (c *Cluster) Stop() error {
	errs := []error{c.Standby.stop()}
	for _, roles := range [][]model.Role{{model.Reader, model.Compactor}, {model.Writer}} {
		var stopping errgroup.Group
		for _, n := range c.Nodes(roles...) {
			stopping.Go(n.Stop)
		}
		errs = append(errs, stopping.Wait())
	}
	if c.Bucket != nil {
		errs = append(errs, c.Bucket.Stop())
	}
	return errors.Join(errs...)
}

// Close kills what still runs and releases the ports. It leaves the directory.
func (c *Cluster) Close() {
	c.closed.Store(true)
	var killing sync.WaitGroup
	for _, n := range c.Nodes() {
		killing.Go(n.Kill)
	}
	for _, p := range c.Standby.Processes() {
		killing.Go(p.Kill)
	}
	killing.Wait()
	if c.Bucket != nil {
		c.Bucket.Kill()
	}
	c.HTTP.CloseIdleConnections()
	c.ports.release()
}
