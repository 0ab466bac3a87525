// Package rig runs a cluster of real processes with the documented commands, and injects faults into it.
package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/tidewell-grid/keelson/verify/load"
	"github.com/tidewell-grid/keelson/verify/record"
)

// Grace is the cluster's --delete-grace.
const Grace = 8 * time.Second

const (
	patience = 2 * time.Minute // for a process to start, stop or recover
	ports    = 32
	readers  = 3
	visitors = 4 // readers that come and go
)

// process is an entry of cluster.json.
type process struct {
	Name, Role, URL, Data, Log string
	Pid                        int // zero while it is not running
	Argv                       []string
}

// Cluster is a run of `keelson dev`, and the processes that were started beside it.
type Cluster struct {
	Env    map[string]string
	Bucket *process
	Nodes  []*process

	dev      *exec.Cmd
	writers  []*process
	visitors []*process
}

// Start runs a new cluster in dir, and waits until it is ready.
func Start(ctx context.Context, binary, dir string, writers int) (*Cluster, error) {
	port := freePorts()
	c := &Cluster{dev: exec.Command(binary, "dev", "--no-sample", "--dir", dir, "--port", strconv.Itoa(port),
		"--writers", strconv.Itoa(writers), "--readers", strconv.Itoa(readers),
		"--delete-grace", Grace.String(), "--id-horizon", record.Horizon.String())}
	if err := spawn(c.dev, dir+".log"); err != nil {
		return nil, err
	}
	fail := load.Await(ctx, patience, func(context.Context) *record.Failure {
		text, _ := os.ReadFile(filepath.Join(dir, "cluster.json"))
		if json.Unmarshal(text, c) != nil {
			return &record.Failure{}
		}
		return nil
	})
	if fail != nil {
		c.Stop()
		return nil, fmt.Errorf("the cluster did not start: see %s.log", dir)
	}
	c.writers = c.withRole("writer")
	for i := range visitors {
		name, address := fmt.Sprint("visitor-", i), fmt.Sprint("127.0.0.1:", port+ports-1-i)
		data := filepath.Join(dir, name)
		c.visitors = append(c.visitors, &process{Name: name, URL: "http://" + address, Data: data, Log: data + ".log", Argv: []string{
			binary, "serve", "--role", "reader", "--name", name, "--listen", address, "--data", data,
			"--bucket", "s3://" + c.Bucket.Name, "--s3-endpoint", c.Bucket.URL,
		}})
	}
	return c, nil
}

// freePorts returns the first of a run of unused ports below the ephemeral range.
func freePorts() int {
	for {
		first, free := 10000+ports*rand.N(300), 0
		for port := first; port < first+ports; port++ {
			if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil && listener.Close() == nil {
				free++
			}
		}
		if free == ports {
			return first
		}
	}
}

// URLs returns the address of every node, running or not.
func (c *Cluster) URLs() (urls []string) {
	for _, p := range slices.Concat(c.Nodes, c.visitors) {
		urls = append(urls, p.URL)
	}
	return urls
}

// Store returns the way into the cluster's bucket.
func (c *Cluster) Store() *load.Bucket {
	return &load.Bucket{URL: c.Bucket.URL + "/" + c.Bucket.Name, Region: c.Env["AWS_REGION"], Key: c.Env["AWS_ACCESS_KEY_ID"], Secret: c.Env["AWS_SECRET_ACCESS_KEY"]}
}

// Stop ends every process.
func (c *Cluster) Stop() {
	end(syscall.SIGKILL, slices.Concat(c.Nodes, c.visitors)...)
	if c.Bucket != nil {
		end(syscall.SIGKILL, c.Bucket)
	}
	end(syscall.SIGTERM, &process{Pid: c.dev.Process.Pid})
}

func (c *Cluster) withRole(role string) []*process {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(p *process) bool { return p.Role != role })
}

// start runs those of the processes that are not running.
func (c *Cluster) start(processes ...*process) error {
	for _, p := range processes {
		if p.Pid != 0 {
			continue
		}
		command := exec.Command(p.Argv[0], p.Argv[1:]...)
		for name, value := range c.Env {
			command.Env = append(command.Env, name+"="+value)
		}
		if err := spawn(command, p.Log); err != nil {
			return err
		}
		p.Pid = command.Process.Pid
	}
	return nil
}

func spawn(command *exec.Cmd, logPath string) error {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	go command.Wait() //nolint:errcheck // it only reaps the process
	return nil
}

func signal(sig syscall.Signal, processes ...*process) {
	for _, p := range processes {
		if p.Pid != 0 {
			syscall.Kill(p.Pid, sig) //nolint:errcheck // a process that died by itself shows as not recovering
		}
	}
}

// end signals the processes and waits until they have gone.
func end(sig syscall.Signal, processes ...*process) {
	signal(sig, processes...)
	for _, p := range processes {
		for deadline := time.Now().Add(patience); p.Pid != 0; time.Sleep(5 * time.Millisecond) {
			if errors.Is(syscall.Kill(p.Pid, 0), syscall.ESRCH) {
				p.Pid = 0
			} else if time.Now().After(deadline) {
				signal(syscall.SIGKILL, p)
			}
		}
	}
}
