package bucket

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
)

// Each request under way holds a connection, and a writer that cannot open a file stops. Clients leave a quarter of the
// process's descriptors. These parts of the limit stay within that, with room for the disk and the peers.
const (
	uploadShare = 8
	readShare   = 16
	idleShare   = 64
)

// shareOfFiles returns one part in so many of the process's descriptors.
func shareOfFiles(parts uint64) int {
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for a bad argument.
	return int(max(1, min(files.Cur, math.MaxInt32)/parts))
}

// UploadsAtOnce returns how many uploads of data can be under way.
func UploadsAtOnce() int { return shareOfFiles(uploadShare) }

// slots bounds the requests under way. Those that wait go in turn.
type slots chan struct{}

// take waits for a slot. The cluster's own objects need none, so that no save waits behind data.
func (s slots) take(ctx context.Context, key string) (release func(), err error) {
	if strings.HasPrefix(key, ownPrefix) {
		return func() {}, nil
	}
	select {
	case s <- struct{}{}:
		return func() { <-s }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// readSlots bounds the reads under way. The database's reads and the others each queue by themselves for three
// quarters of all, so that no number of queries holds up maintenance, and no backlog of that holds up a query.
type readSlots struct{ all, database, others slots }

func newReadSlots() readSlots {
	all := shareOfFiles(readShare)
	return readSlots{make(slots, all), make(slots, all-all/4), make(slots, all-all/4)}
}

func (r readSlots) take(ctx context.Context, key string) (release func(), err error) {
	if ctx.Value(copyKey{}) != nil {
		return func() {}, nil
	}
	Queued(ctx).Add(1)
	defer Queued(ctx).Add(-1)
	own := r.others
	if ctx.Value(databaseKey{}) != nil {
		own = r.database
	}
	releaseOwn, err := own.take(ctx, key)
	if err != nil {
		return nil, err
	}
	releaseAll, err := r.all.take(ctx, key)
	if err != nil {
		releaseOwn()
		return nil, err
	}
	return func() {
		releaseAll()
		releaseOwn()
	}, nil
}

type databaseKey struct{}

// ForDatabase returns a context whose reads are the database's own, such as those of its queries.
func ForDatabase(ctx context.Context) context.Context {
	return context.WithValue(ctx, databaseKey{}, true)
}

type copyKey struct{}

// AsCopy returns a context whose read is a copy of one that has been sent, and goes on that one's slot. Lost reads
// would otherwise collect until they held every slot, and no copy could end one. The caller keeps the copies few.
func AsCopy(ctx context.Context) context.Context { return context.WithValue(ctx, copyKey{}, true) }

type queuedKey struct{}

// CountingQueued returns a context whose reads are in a count for as long as they wait to be sent.
func CountingQueued(ctx context.Context, count *atomic.Int64) context.Context {
	return context.WithValue(ctx, queuedKey{}, count)
}

// Queued returns the count that a Store keeps.
func Queued(ctx context.Context) *atomic.Int64 {
	if count, ok := ctx.Value(queuedKey{}).(*atomic.Int64); ok {
		return count
	}
	return new(atomic.Int64)
}
