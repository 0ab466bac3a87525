package admit

import (
	"runtime"
	"sync"
	"time"
)

const (
	// crowdedBytes of strangers make them take turns.
	crowdedBytes = 8 << 20
	// A stranger needs no turn for its first probeBytes.
	probeBytes = 256
	// longestTurn keeps a stranger that does not take its answer from holding up the others.
	longestTurn = 100 * time.Millisecond
)

// turns lets a few strangers at a time have what they sent parsed. One read can start a thousand handlers, and nothing
// counts those until they run. Thousands of connections that were all runnable would also starve consensus and the listener.
type turns chan struct{}

func newTurns() turns { return make(turns, runtime.GOMAXPROCS(0)) }

// await returns nil if the wait is called off.
func (t turns) await(off <-chan struct{}) (end func()) {
	select {
	case t <- struct{}{}:
	case <-off:
		return nil
	}
	runtime.Gosched() // so that the handlers which the last turn has started run first
	leave := sync.OnceFunc(func() { <-t })
	limit := time.AfterFunc(longestTurn, leave)
	return func() {
		limit.Stop()
		leave()
	}
}
