package fault

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	// revivalPoll is how often the front of a dead node looks for its return, at first.
	revivalPoll = 5 * time.Millisecond
	// A link holds at most chunksInFlight reads of chunkSize before it pushes back.
	chunkSize, chunksInFlight = 32 << 10, 256
	// tlsHandshake is the first byte of every TLS connection.
	tlsHandshake = 0x16
)

// front stands before one node. It listens only while the node does, because peers take a
// refused connection as evidence of a crash.
type front struct {
	network         *Network
	node            string
	address, target string
}

// Front puts a proxy at the address that a node advertises, whenever the node listens at target.
func (n *Network) Front(node, address, target string) {
	f := &front{network: n, node: node, address: address, target: target}
	n.fronts.Go(func() {
		for listener := f.awaitRevival(); listener != nil; listener = f.awaitRevival() {
			f.accept(listener)
		}
	})
}

func (f *front) accept(listener net.Listener) {
	defer context.AfterFunc(f.network.ctx, func() { listener.Close() })()
	for {
		client, err := listener.Accept()
		if err != nil {
			listener.Close()
			return
		}
		go f.relay(client, listener)
	}
}

// awaitRevival listens once the node does. It returns nil if the network was closed.
func (f *front) awaitRevival() net.Listener {
	for died := time.Now(); ; {
		if !machine.Sleep(f.network.ctx, min(revivalPoll+time.Since(died)/100, time.Second)) {
			return nil
		}
		if !f.alive() {
			continue
		}
		if listener, err := net.Listen("tcp", f.address); err == nil {
			return listener
		}
	}
}

func (f *front) alive() bool {
	probe, err := net.Dial("tcp", f.target)
	if err == nil {
		probe.Close()
	}
	return err == nil
}

func (f *front) relay(client net.Conn, listener net.Listener) {
	defer client.Close()
	server, err := net.Dial("tcp", f.target)
	if err != nil {
		listener.Close()
		return
	}
	defer server.Close()
	defer context.AfterFunc(f.network.ctx, func() { client.Close(); server.Close() })()

	// The node's end is read from the start, so that its death shows on an idle connection too.
	var opening bytes.Buffer
	var from string
	named := sync.OnceFunc(func() { from = source(io.TeeReader(client, &opening)) })
	replies := readChunks(server, func() {
		if !f.alive() {
			listener.Close()
		}
		_ = client.SetReadDeadline(time.Now().Add(revivalPoll))
		named()
		_ = client.SetReadDeadline(time.Time{})
	})
	named()
	go f.network.deliver(Link{from, f.node}, readChunks(io.MultiReader(&opening, client), func() {}), server)
	f.network.deliver(Link{f.node, from}, replies, client)
}

// source reads the name of the dialling node from the start of a connection.
func source(connection io.Reader) string {
	reader := bufio.NewReader(connection)
	if first, err := reader.Peek(1); err != nil || first[0] == tlsHandshake {
		return ""
	}
	request, err := http.ReadRequest(reader)
	if err != nil {
		return ""
	}
	return request.Header.Get("Keelson-From")
}

// chunk is data in flight on a link. The last chunk of a connection is empty.
type chunk struct {
	data []byte
	sent time.Time
}

// readChunks reads until the connection ends, and calls ended before it passes the end on.
func readChunks(connection io.Reader, ended func()) <-chan chunk {
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkSize)
		for {
			n, err := connection.Read(buffer)
			if n > 0 {
				chunks <- chunk{bytes.Clone(buffer[:n]), time.Now()}
			}
			if err != nil {
				ended()
				chunks <- chunk{sent: time.Now()}
				return
			}
		}
	}()
	return chunks
}

// deliver writes each chunk when it is due, and then closes the connection.
func (n *Network) deliver(link Link, chunks <-chan chunk, to net.Conn) {
	defer to.Close()
	var free time.Time // when the connection has carried the chunks so far
	for c := range chunks {
		if c.sent.After(free) {
			free = c.sent
		}
		free = free.Add(n.transmission(link, len(c.data)))
		if n.await(link, free) {
			_, _ = to.Write(c.data) // the opposite direction reports a broken connection
		}
	}
}
