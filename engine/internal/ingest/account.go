package ingest

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A write waits up to memoryPatience for its deposit, so that one slow flush refuses nobody.
	memoryPatience = 700 * time.Millisecond
	// What it has not used of that goes back after depositTime, so a client cannot hold memory by announcing a length.
	depositTime = 100 * time.Millisecond
	// One that has waited for lackTime lacks memory.
	lackTime = 50 * time.Millisecond
	// strideBytes is the charge for a piece of text. A body that gains less, such as a byte now and then, does not advance.
	strideBytes = pieceBytes * (bufferedPerByte + parsedPerByte)
)

var errBufferFull = model.Refuse(model.Overloaded, "this writer's buffer of unsaved points is full")

// account is the memory that one write holds. It opens with a generous deposit, which is waited for while the write
// holds nothing. So an overloaded writer refuses at the door, and seldom a write that it has half received.
type account struct {
	mu   sync.Mutex
	held model.Reservation
	used int64
	// gained is what it has been charged since advanced, when that last came to strideBytes.
	gained   int64
	advanced time.Time
	// size is the most that one write should plan to use.
	size int64
	// expiry ends the deposit.
	expiry *time.Timer
	// lastNeed is that of the requests like it, and ranOut is set once a charge was refused.
	lastNeed *atomic.Int64
	ranOut   bool
}

func openAccount(r *http.Request, memory model.Memory, sizes *deposits) *account {
	deposit, lastNeed := sizes.of(r, memory.Size())
	waiting, cancel := context.WithTimeout(r.Context(), memoryPatience)
	defer cancel()
	held, err := memory.Reserve(waiting, "", deposit)
	if err != nil {
		held = memory.Empty() // It may fit all the same, unless others are waiting.
	}
	a := &account{held: held, size: memory.Size(), lastNeed: lastNeed, advanced: time.Now()}
	a.expiry = tasks.After(depositTime, a.endDeposit)
	return a
}

// charge never waits. Negative bytes are free for a later charge. A write that is past its size when it runs out
// might never have the room, and is told that it needs parts.
func (a *account) charge(bytes int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.held.Grow(max(a.used+bytes-a.held.Bytes(), 0)) {
		if a.ranOut = true; a.used+bytes > a.size {
			return errNeedsParts
		}
		return errBufferFull
	}
	a.used += bytes
	if a.gained += max(bytes, 0); a.gained >= strideBytes {
		a.gained, a.advanced = 0, time.Now()
	}
	return nil
}

// hoards reports whether it uses over so many bytes, and has not advanced for a time.
func (a *account) hoards(bytes int64, still time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used > bytes && time.Since(a.advanced) >= still
}

func (a *account) inUse() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used
}

// endDeposit gives back all that is not in use.
func (a *account) endDeposit() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.held.Shrink(max(a.held.Bytes()-a.used, 0))
}

func (a *account) close() {
	a.expiry.Stop()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ranOut {
		a.lastNeed.Store(max(a.lastNeed.Load(), 2*a.used))
	} else {
		a.lastNeed.Store(a.used)
	}
	a.held.Release()
}
