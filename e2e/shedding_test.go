package e2e_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

// A test may send maxRepeats writes again, repeatPause apart. That outlasts a few hiccups of a busy machine.
const (
	maxRepeats  = 20
	repeatPause = 100 * time.Millisecond
)

// machineStarves is set while this process, which runs no node, is paused so much that a writer in its place would shed.
var machineStarves atomic.Bool

// watchMachine keeps machineStarves up to date from its first call on.
var watchMachine = sync.OnceFunc(func() {
	go func() {
		var meter lead.Meter
		for last := time.Now(); ; {
			time.Sleep(timers.Tick)
			elapsed := time.Since(last)
			last = last.Add(elapsed)
			meter.Tick(lead.Sample{Elapsed: elapsed, Awake: min(elapsed, timers.Hiccup)})
			machineStarves.Store(meter.Starved())
		}
	}()
})

// outwaiting sends a write again if it is shed, as the 429 asks of a client. A writer sheds whenever it is short
// of CPU, which the other tests on this machine can cause. One that sheds often fails the test, unless
// the machine starves this process too just then: it must then shed.
type outwaiting struct {
	*http.Client
	cluster cluster
}

func (c cluster) outwaiting(client *http.Client) outwaiting {
	watchMachine()
	return outwaiting{client, c}
}

func (o outwaiting) Do(request *http.Request) (*http.Response, error) {
	if request.Body == nil || o.cluster.shed == nil {
		return o.Client.Do(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	for ; ; time.Sleep(repeatPause) {
		attempt := request.Clone(request.Context())
		attempt.Body = io.NopCloser(bytes.NewReader(body))
		response, err := o.Client.Do(attempt)
		if err != nil || response.StatusCode != http.StatusTooManyRequests {
			return response, err
		}
		answer, err := io.ReadAll(response.Body)
		response.Body.Close()
		if response.Body = io.NopCloser(bytes.NewReader(answer)); err != nil || !bytes.Contains(answer, []byte("this writer is overloaded")) {
			return response, err
		}
		if machineStarves.Load() {
			o.cluster.t.Log("a write was shed on a machine that starves its processes, and is sent again")
			continue
		}
		repeats := o.cluster.shed.Add(1)
		if repeats > maxRepeats {
			o.cluster.t.Errorf("the writers have shed %d writes, and %d are allowed", repeats, maxRepeats)
			return response, nil
		}
		o.cluster.t.Logf("write %d of this test was shed, and is sent again", repeats)
	}
}
