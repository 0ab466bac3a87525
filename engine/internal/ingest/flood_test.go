package ingest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// withCommits makes each take its usual time.
func withCommits(n *fakeNode) {
	n.OnCommit = func(_ model.Change, apply func()) error {
		time.Sleep(commitTakes)
		apply()
		return nil
	}
}

// quietP99 returns that of a light sender's writes, once a flood has had 10 s to show.
func quietP99(t *testing.T, n *fakeNode, text func() string) time.Duration {
	time.Sleep(100 * time.Millisecond)
	n.Post(text())
	time.Sleep(10 * time.Second)
	var quiet waits
	quiet.atRandom(t, n, 2, 20*time.Second, func(*rand.Rand) string { return text() })
	return quiet.quantile(0.99) + uploadTakes + commitTakes
}

func TestAFloodOnANarrowLinkLeavesItToAnotherSender(t *testing.T) {
	need.Long(t)
	const fits, seconds = 50, 30
	run := func(flood int) (p99 time.Duration, loud *agents) {
		synctest.Test(t, func(t *testing.T) {
			n, _ := behindLink(t, fits)
			withCommits(n)
			loud = new(agents)
			loud.offer(t, n, flood, seconds, "loud")
			p99 = quietP99(t, n, func() string { return batchOf("quiet") })
			loud.Wait()
		})
		return p99, loud
	}
	calm, _ := run(fits / 2)
	flooded, loud := run(5 * fits)
	if t.Log(calm, flooded, loud); flooded > calm*3/2 || loud.saved.Load() < fits*20*9/10 {
		t.Errorf("the other sender's p99 has gone from %v to %v, and the flood had %v", calm, flooded, loud)
	}
}

func TestAFloodOfManyTablesTakesOneTurnAtAStoreThatThrottles(t *testing.T) {
	need.Long(t)
	const fits, seconds = 100, 30
	run := func(flood int) (p99 time.Duration, saved int) {
		synctest.Test(t, func(t *testing.T) {
			n, _ := onStore(t, uploadTakes, fits)
			withCommits(n)
			var loud sync.WaitGroup
			loud.Go(func() {
				for i := range flood * seconds {
					r := httptest.NewRequest(http.MethodPost, version2.path, strings.NewReader(fullWrite(fmt.Sprint("loud", i%1000))))
					r.Header.Set("Authorization", "Token loud")
					loud.Go(func() { n.Serve(r) })
					time.Sleep(time.Second / time.Duration(flood))
				}
			})
			p99 = quietP99(t, n, func() string { return fullWrite("quiet") })
			loud.Wait()
			saved = len(n.Files)
		})
		return p99, saved
	}
	calm, _ := run(fits / 2)
	flooded, saved := run(5 * fits)
	if t.Log(calm, flooded, saved); flooded > calm*3/2 || saved < fits*seconds*9/10 {
		t.Errorf("the other sender's p99 has gone from %v to %v, and %d files were saved", calm, flooded, saved)
	}
}
