package admit

import (
	"cmp"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
)

// connectionBytes is what a connection holds that has sent nothing: a goroutine and its buffers.
const connectionBytes = 32 << 10

// lobby bounds what connections hold beside their admitted requests. It makes room by closing
// some, and never by turning new ones away: whoever filled it would then keep out the peers and the probes.
type lobby struct {
	// They are apart so that a caller with no credential closes no client's connection, and takes none of its turns.
	strangers, regulars           *budget.Part
	strangersTurns, regularsTurns turns
	// refusedTurns are for the strangers that keep sending requests in vain, so that a new connection does not wait behind them.
	refusedTurns turns
	// strangerBytes is the least that a stranger is charged.
	strangerBytes int64
	// open counts the visitors, and busy those with an admitted request.
	open, busy       atomic.Int64
	maxOpen, maxBusy int64
	// closing counts those that were evicted, and still have a descriptor. The lock of closed guards it.
	closing int64
	closed  *sync.Cond

	visitors sync.Map // has a key for each *visitor
	evicting sync.Mutex
}

func newLobby(b *budget.Budget) *lobby {
	cores := b.Cores(budget.Listing).Size()
	l := &lobby{
		strangers: b.Part(budget.Strangers), regulars: b.Part(budget.Regulars),
		strangersTurns: make(turns, cores), regularsTurns: make(turns, 2*cores), refusedTurns: make(turns, 1),
	}
	l.closed = sync.NewCond(new(sync.Mutex))
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for a bad argument.
	l.shareFiles(int64(min(files.Cur, math.MaxInt32)))
	return l
}

// shareFiles keeps a quarter of the process's descriptors for the disk, the bucket and the peers: a writer that cannot
// open a file stops. Strangers may have a quarter, and busy connections half. Idle ones have what those leave.
func (l *lobby) shareFiles(files int64) {
	l.strangerBytes = max(connectionBytes, 4*l.strangers.Limit()/files)
	l.maxOpen, l.maxBusy = files*3/4, files/2
}

// entrance is a listener whose connections are a lobby's visitors.
type entrance struct {
	net.Listener
	lobby *lobby
}

func (e entrance) Accept() (net.Conn, error) {
	e.lobby.awaitDescriptor()
	conn, err := e.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return e.lobby.enter(conn), nil
}

// awaitDescriptor leaves callers in the kernel's backlog while evicted visitors keep the clients over their share.
func (l *lobby) awaitDescriptor() {
	l.closed.L.Lock()
	defer l.closed.L.Unlock()
	for l.closing > 0 && l.open.Load()+l.closing > l.maxOpen {
		l.closed.Wait()
	}
}

// closeSoon does not wait, since Close waits for the reader, which on a busy node would hold up the listener.
func (l *lobby) closeSoon(conn net.Conn) {
	l.countClosing(1)
	go func() {
		defer l.countClosing(-1)
		_ = conn.Close()
	}()
}

func (l *lobby) countClosing(more int64) {
	l.closed.L.Lock()
	defer l.closed.L.Unlock()
	l.closing += more
	l.closed.Broadcast()
}

func (l *lobby) enter(conn net.Conn) *visitor {
	v := &visitor{Conn: conn, lobby: l, evicted: make(chan struct{}), held: budget.Reservation{Part: l.strangers}, since: time.Now()}
	v.host, _, _ = net.SplitHostPort(conn.RemoteAddr().String()) // Those with no address count as one host.
	l.visitors.Store(v, nil)
	v.update(func() { l.open.Add(1) })
	l.makeRoom(func() (int64, int64) { return l.open.Load(), l.maxOpen }, l.regulars, false)
	return v
}

// makeRoom closes visitors that wait in one part of the memory, once a usage has passed its limit. It frees an
// eighth, so that few pay for a sort.
func (l *lobby) makeRoom(usage func() (held, limit int64), among *budget.Part, spareFirst bool) {
	if held, limit := usage(); held <= limit {
		return
	}
	l.evicting.Lock()
	defer l.evicting.Unlock()
	held, limit := usage()
	if held <= limit {
		return
	}
	var stays []stay
	for v := range l.visitors.Range {
		if s, ok := v.(*visitor).stayIn(among); ok {
			stays = append(stays, s)
		}
	}
	if spareFirst {
		stays = unspared(stays, limit/2)
	}
	for _, s := range costliestFirst(stays) {
		if held, _ := usage(); held <= limit-limit/8 {
			return
		}
		s.visitor.evictFrom(among)
	}
}

// stay is what a visitor holds, and how long it has waited.
type stay struct {
	visitor *visitor
	bytes   int64
	waited  time.Duration
	cost    float64
}

// unspared leaves out the first to have come of those that are still within their time, up to so many bytes. In a crowd
// of slow callers each would otherwise be closed just before it was admitted, and would come again.
func unspared(stays []stay, spare int64) (others []stay) {
	slices.SortFunc(stays, func(a, b stay) int { return cmp.Compare(b.waited, a.waited) })
	for _, s := range stays {
		if s.waited < headerTimeout {
			if spare -= s.bytes; spare >= 0 {
				continue
			}
		}
		others = append(others, s)
	}
	return others
}

// costliestFirst goes by bytes times seconds, and adds to each stay the cheaper ones of its host.
// So a host that floods loses its own connections. Behind one address, or among many, a caller that sends little and is quick goes last.
func costliestFirst(stays []stay) []stay {
	byCost := func(a, b stay) int { return cmp.Compare(b.cost, a.cost) }
	for i, s := range stays {
		stays[i].cost = float64(s.bytes) * s.waited.Seconds()
	}
	slices.SortFunc(stays, byCost)
	ofHost := map[string]float64{}
	for i, s := range slices.Backward(stays) {
		ofHost[s.visitor.host] += s.cost
		stays[i].cost = ofHost[s.visitor.host]
	}
	slices.SortFunc(stays, byCost)
	return stays
}
