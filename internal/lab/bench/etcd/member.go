package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidewell-grid/keelson/internal/lab/bench"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
)

// selfSigned accepts the certificates that our own members make up on loopback.
var selfSigned = &tls.Config{InsecureSkipVerify: true}

// member is one etcd process.
type member struct {
	*cluster
	name, dir                           string
	clientAddress, peerAddress, peerURL string
	releasePorts                        func()
	learner                             bool
	id                                  atomic.Uint64
	disk                                fault.Disk
	conn                                *grpc.ClientConn
	process                             atomic.Pointer[exec.Cmd]
}

func (c *cluster) newMember(learner bool) (m *member, err error) {
	c.named++
	m = &member{cluster: c, name: fmt.Sprint("member-", c.named), learner: learner}
	m.dir = filepath.Join(c.dir, m.name)
	m.disk.Set(c.healthyDisk)
	ports, release, err := local.ReservePorts(3)
	if err != nil {
		return nil, err
	}
	address := func(i int) string { return fmt.Sprint("127.0.0.1:", ports[i]) }
	m.clientAddress, m.peerAddress, m.releasePorts = address(0), address(1), release
	advertised := address(2)
	if !c.setup.Realistic {
		advertised = m.peerAddress
	} else {
		c.network.Front(m.name, advertised, m.peerAddress)
	}
	m.peerURL = c.url(advertised)
	if m.conn, err = m.dial(); err != nil {
		return nil, err
	}
	c.members = append(c.members, m)
	return m, os.Mkdir(m.dir, 0o700)
}

// dial returns a connection that adds no retries, and comes back as eagerly as Keelson's does.
func (m *member) dial() (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if m.setup.Realistic {
		security = credentials.NewTLS(selfSigned)
	}
	const pause = 5 * time.Millisecond
	return grpc.NewClient("passthrough:///"+m.clientAddress,
		grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: pause, Multiplier: 1, MaxDelay: pause}, MinConnectTimeout: 2 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
}

func (m *member) Name() string { return m.name }

func (m *member) Process() bench.Process {
	if cmd := m.process.Load(); cmd != nil {
		return bench.Process{PID: cmd.Process.Pid, Dir: m.dir}
	}
	return bench.Process{}
}

func (m *member) start() error {
	log, err := os.OpenFile(filepath.Join(m.dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	argv := m.commandLine(m)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env, cmd.Stderr = []string{"PATH=" + os.Getenv("PATH")}, log // no stray ETCD_* or proxy settings
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if m.slowDisks {
		err = m.disk.Start(cmd, m.dir)
	} else {
		err = cmd.Start()
	}
	if err == nil {
		m.process.Store(cmd)
	}
	return err
}

func (m *member) signal(s syscall.Signal) error { return m.process.Load().Process.Signal(s) }

// restart starts a member again once a signal has ended it.
func (m *member) restart() error {
	_ = m.process.Load().Wait()
	return m.start()
}

func (m *member) stop() {
	m.disk.Set(fault.DiskState{})
	if cmd := m.process.Load(); cmd != nil {
		_ = cmd.Process.Kill() // Fails only if it has ended.
		_ = cmd.Wait()
	}
	m.conn.Close()
	m.releasePorts()
}

func (m *member) answersPeers(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.url(m.peerAddress)+"/version", nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: selfSigned, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
