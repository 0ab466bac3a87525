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
	// A client over HTTP/2 takes two reads for each frame, and needs a turn only after stepsPerTurn reads and requests.
	stepsPerTurn = 32
	// longestTurn keeps a caller that does not take its answer from holding up the others.
	longestTurn = 100 * time.Millisecond
)

// turns lets a few connections at a time have what they sent parsed. One read can start a thousand handlers, and nothing
// counts those until they run. Thousands of connections that were all runnable would also starve consensus and the listener.
type turns chan struct{}

// await returns nil if the wait is called off. The holder goes behind all that can run, even if it did not have to wait.
// Others then find the turns taken and sleep, so requests are begun no faster than the cores get through them.
func (t turns) await(off <-chan struct{}) (end func()) {
	select {
	case t <- struct{}{}:
	case <-off:
		return nil
	}
	runtime.Gosched()
	leave := sync.OnceFunc(func() { <-t })
	limit := time.AfterFunc(longestTurn, leave)
	return func() {
		limit.Stop()
		leave()
	}
}
