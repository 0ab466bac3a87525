package ingest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// A write that waits for nothing takes an upload and a commit with its archive.
const uploadTakes, commitTakes = 50 * time.Millisecond, 80 * time.Millisecond

func onUsualStore(t *testing.T) *fakeNode {
	n, _ := behindFarStore(t, uploadTakes, uploadTakes+1)
	n.OnCommit = func(_ model.Change, apply func()) error {
		time.Sleep(commitTakes)
		apply()
		return nil
	}
	return n
}

// waits holds how long each write has waited for its flush to begin.
type waits struct {
	sync.WaitGroup
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) post(t *testing.T, n *fakeNode, text string) {
	began := time.Now()
	if reply := n.Post(text); reply.Code != http.StatusNoContent {
		t.Error(reply.Body)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, time.Since(began)-uploadTakes-commitTakes)
}

// atRandom sends so many writes a second, whatever becomes of the others.
func (w *waits) atRandom(t *testing.T, n *fakeNode, perSecond float64, length time.Duration, text func(*rand.Rand) string) {
	random := rand.New(rand.NewPCG(1, 2))
	w.Go(func() {
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second))) {
			text := text(random)
			w.Go(func() { w.post(t, n, text) })
		}
	})
}

func (w *waits) quantile(share float64) time.Duration {
	w.Wait()
	slices.Sort(w.all)
	return w.all[int(share*float64(len(w.all)-1))]
}

func fullWrite(table string) string { return table + " f=1 1" + strings.Repeat(" ", fileBytes) }

func TestAPauseIsSpentWhereItSavesFiles(t *testing.T) {
	need.Long(t)
	const seconds = 60
	oneOf := func(tables int) func(*rand.Rand) string {
		return func(random *rand.Rand) string { return fmt.Sprintf("m%d f=1 1", random.IntN(tables)) }
	}
	for name, c := range map[string]struct {
		perSecond float64
		text      func(*rand.Rand) string
		// These are the most files a second, and the longest median wait.
		files  float64
		median time.Duration
	}{
		"a busy table":            {30, func(*rand.Rand) string { return fullWrite("m") }, 10, 60 * time.Millisecond},
		"one small table":         {100, oneOf(1), 10.1, 60 * time.Millisecond},
		"20 small tables":         {40, oneOf(20), 27, 300 * time.Millisecond},
		"200 small tables":        {40, oneOf(200), 40, 20 * time.Millisecond},
		"ten tables in each post": {20, func(*rand.Rand) string { return linesOfTables("m", 10) }, 20.5, 300 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := onUsualStore(t)
			var w waits
			w.atRandom(t, n, c.perSecond, seconds*time.Second, c.text)
			if median, files := w.quantile(0.5), float64(len(n.Files))/seconds; median > c.median || files > c.files {
				t.Errorf("%s: %.1f files a second, and a median wait of %v", name, files, median)
			}
		})
	}
}

func TestSmallTablesHoldUpNeitherABusyOneNorAnAgentThatWaitsForEachAnswer(t *testing.T) {
	const length = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		n := onUsualStore(t)
		var small, busy, agent waits
		small.atRandom(t, n, 5, length, func(*rand.Rand) string { return linesOfTables("host", 10) })
		busy.atRandom(t, n, 20, length, func(*rand.Rand) string { return fullWrite("wind") })
		for end := time.Now().Add(length); time.Now().Before(end); {
			agent.post(t, n, "site f=1 1")
		}
		if small.Wait(); busy.quantile(1) > paces[full].least || agent.quantile(1) > paces[lone].least {
			t.Errorf("the busy table has waited for up to %v, and the agent for %v", busy.quantile(1), agent.quantile(1))
		}
	})
}

func TestOnlyAWriteThatSaysSoIsAnsweredBeforeItIsArchived(t *testing.T) {
	const archiveTakes = time.Second
	synctest.Test(t, func(t *testing.T) {
		n := onUsualStore(t)
		n.AtLevel = host.UnsyncedLevel
		n.OnCommit = func(change model.Change, apply func()) error {
			if apply(); change.Durability != model.Replicated {
				time.Sleep(archiveTakes)
			}
			return nil
		}
		var clients sync.WaitGroup
		for i := range 20 {
			clients.Go(func() {
				began, query := time.Now(), []string{"no_sync=true", "no_sync=false", "no_sync=True", ""}[i%4]
				reply := n.PostTo(version3.path+"?"+query, fmt.Sprint("m f=1 ", i))
				if waited := time.Since(began) >= archiveTakes; reply.Code != http.StatusNoContent || waited != (i%2 == 1) {
					t.Errorf("%q: %d after %v", query, reply.Code, time.Since(began))
				}
			})
		}
		clients.Wait()
		if reply := n.PostTo(version3.path+"?no_sync=perhaps", "m f=1 99"); reply.Code != http.StatusBadRequest || n.Total(t, "m", "f").Count != 20 {
			t.Errorf("%d %s", reply.Code, reply.Body)
		}
	})
}
