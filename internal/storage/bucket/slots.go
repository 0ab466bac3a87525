package bucket

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// Each request under way holds a connection, and a writer that cannot open a file stops. Clients leave a quarter of the
// process's descriptors. These parts of the limit stay within that, with room for the disk and the peers.
const (
	uploadShare = 8
	readShare   = 16
	copyShare   = 64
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
// So do trials: behind its own work a leader would lose each one, to a follower that would fare no better.
type readSlots struct {
	all, database, trials, others slots
	// folders keeps the others' reads of one folder to half of all, so a table whose reads hang holds up no other.
	folders *folderSlots
	// queried lets only as many of a folder's reads into the database's queue as that serves at once, so folders take turns.
	queried *folderSlots
	// spare is for copies, beyond all.
	spare slots
}

func newReadSlots() readSlots {
	all := shareOfFiles(readShare)
	most := all - all/4
	return readSlots{
		all: make(slots, all), database: make(slots, most), trials: make(slots, most), others: make(slots, most),
		folders: newFolderSlots(all - all/2), queried: newFolderSlots(most), spare: make(slots, shareOfFiles(copyShare)),
	}
}

// run makes a read once it has a slot.
func (r readSlots) run(ctx context.Context, key string, read func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copies, this := copiesOf(ctx), &request{cancel: cancel}
	if !copies.join(this, r.spare) {
		if this.release, err = r.take(ctx, key); err != nil { // With a limit on this wait, a long queue would fail all at once.
			return fmt.Errorf("wait for other reads: %w", err)
		}
		copies.add(this)
	}
	defer func() {
		if copies.end(this) && errors.Is(err, context.Canceled) {
			err = machine.ErrReplaced
		}
	}()
	return read(ctx)
}

func (r readSlots) take(ctx context.Context, key string) (release func(), err error) {
	Queued(ctx).Add(1)
	defer Queued(ctx).Add(-1)
	switch {
	case ctx.Value(databaseKey{}) != nil:
		return takeEach(ctx, key, r.queried, r.database, r.all)
	case ctx.Value(trialKey{}) != nil:
		return takeEach(ctx, key, r.trials, r.all)
	}
	return takeEach(ctx, key, r.folders, r.others, r.all)
}

type queue interface {
	take(ctx context.Context, key string) (release func(), err error)
}

// takeEach waits for a slot of each queue in turn, and holds all or none.
func takeEach(ctx context.Context, key string, queues ...queue) (release func(), err error) {
	var releases []func()
	release = func() {
		for _, one := range releases {
			one()
		}
	}
	for _, q := range queues {
		one, err := q.take(ctx, key)
		if err != nil {
			release()
			return nil, err
		}
		releases = append(releases, one)
	}
	return release, nil
}

// folderSlots has slots for each folder in which a request waits or is under way.
type folderSlots struct {
	each  int
	mu    sync.Mutex
	inUse map[string]*folder
}

func newFolderSlots(each int) *folderSlots {
	return &folderSlots{each: each, inUse: map[string]*folder{}}
}

type folder struct {
	slots
	users int
}

func (f *folderSlots) take(ctx context.Context, key string) (release func(), err error) {
	name := path.Dir(key)
	releaseSlot, err := f.use(name, 1).take(ctx, key)
	if err != nil {
		f.use(name, -1)
		return nil, err
	}
	return func() {
		releaseSlot()
		f.use(name, -1)
	}, nil
}

// use changes the count of a folder's users, and forgets one that has none.
func (f *folderSlots) use(name string, change int) slots {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.inUse[name] == nil {
		f.inUse[name] = &folder{slots: make(slots, f.each)}
	}
	used := f.inUse[name]
	if used.users += change; used.users == 0 {
		delete(f.inUse, name)
	}
	return used.slots
}

type trialKey struct{}

// ForTrial returns a context whose reads only rehearse maintenance.
func ForTrial(ctx context.Context) context.Context { return context.WithValue(ctx, trialKey{}, true) }

type databaseKey struct{}

// ForDatabase returns a context whose reads are the database's own, such as those of its queries.
func ForDatabase(ctx context.Context) context.Context {
	return context.WithValue(ctx, databaseKey{}, true)
}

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
