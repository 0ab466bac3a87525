package ingest

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// fewConnections allows 128 uploads at once.
const fewConnections = 171

// store takes so long for an upload, and so many a second. Those of table "hung" never end, and those of "denied" fail.
type store struct {
	bucket.Store
	node     *fakeNode
	takes    time.Duration
	limit    *rate.Limiter
	requests atomic.Int64
}

func (s *store) Create(ctx context.Context, key string, body []byte) (string, error) {
	s.requests.Add(1)
	switch {
	case !s.limit.Allow():
		return "", bucket.ErrThrottled
	case strings.Contains(key, "/denied/"):
		return "", bucket.ErrDenied
	case strings.Contains(key, "/hung/"):
		<-ctx.Done()
	}
	if !pause(ctx, s.takes) {
		return "", ctx.Err()
	}
	return "", s.node.Upload(ctx, key, body)
}

// queued is a node's queue, as the engine sees it.
type queued struct{ transfer.Store }

func (q queued) Upload(ctx context.Context, key string, body []byte) error {
	_, err := q.Create(ctx, key, body)
	return err
}

func onStore(t *testing.T, takes time.Duration, perSecond rate.Limit) (*fakeNode, *store) {
	n := newFakeNode()
	s := &store{node: n, takes: takes, limit: rate.NewLimiter(perSecond, int(min(perSecond, 1000)))}
	n.Ingest.queue = newFlushQueue(newFlusher(n, queued{transfer.New(machine.System(), s, fewConnections).As(transfer.Ingest)}, n.Ingest.room))
	n.MustWrite(t, "first f=1\nsecond f=1")
	t.Cleanup(func() { time.Sleep(2 * throttledPause) }) // The last pause must end within the bubble.
	return n, s
}

func linesOfTables(prefix string, tables int) string {
	var text []byte
	for i := range tables {
		text = fmt.Appendf(text, "%s%d f=1\n", prefix, i)
	}
	return string(text)
}

func TestWideWritesTakeTurnsAtFewUploadsOrAreRefusedAtOnce(t *testing.T) {
	const agents = 6
	synctest.Test(t, func(t *testing.T) {
		n, _ := onStore(t, 500*time.Millisecond, rate.Inf)
		var clients sync.WaitGroup
		for agent := range agents {
			clients.Go(func() {
				for end := time.Now().Add(agents * 5 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
					began := time.Now()
					switch answer := n.Post(linesOfTables(fmt.Sprint("m", agent, "-"), 1000)); {
					case answer.Code == http.StatusNoContent:
						return
					case answer.Code != http.StatusTooManyRequests || time.Since(began) > 0:
						t.Errorf("after %v a write got %d: %s", time.Since(began), answer.Code, answer.Body)
						return
					}
				}
				t.Error("a write never got its turn")
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		if began := time.Now(); n.Post("small f=1").Code != http.StatusNoContent || time.Since(began) > 2*time.Second {
			t.Errorf("a small write failed, or took %v", time.Since(began))
		}
		clients.Wait()
	})
}

func TestAnUploadThatHangsHoldsUpNoOtherFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := onStore(t, 500*time.Millisecond, rate.Inf)
		var clients sync.WaitGroup
		for range 4 {
			clients.Go(func() { n.Post("hung f=1\n" + linesOfTables("m", parallelUploads)) })
			time.Sleep(maxPause)
		}
		n.MustWrite(t, linesOfTables("m", 1000))
		clients.Wait()
	})
}

func TestATableWhoseUploadsFailOrHangCostsOnlyItsOwnWrites(t *testing.T) {
	for _, faulty := range []string{"denied", "hung"} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := onStore(t, 30*time.Millisecond, rate.Inf)
			lost, sharing, apart := parsed(t, n, faulty+" f=1 1\nshared f=1 1"), parsed(t, n, "shared f=2 2\nown f=2 2"), parsed(t, n, "other f=4 4")
			began := time.Now()
			go n.Ingest.queue.flush([]write{lost, sharing, apart})
			if sharing.wait() != nil || apart.wait() != nil || time.Since(began) > 3*time.Second {
				t.Errorf("beside a table that is %s, a write failed or took %v", faulty, time.Since(began))
			}
			if err := lost.wait(); err == nil || n.Total(t, "shared", "f").Sum != 2 || n.Total(t, "own", "f").Sum != 2 {
				t.Errorf("the write to a table that is %s got %v, or a sum is wrong", faulty, err)
			}
			uploads := map[string]int{}
			for key := range n.Objects {
				uploads[strings.Split(key, "/")[2]]++
			}
			if uploads["own"] != 1 || uploads["other"] != 1 {
				t.Errorf("the uploads of each table are %v", uploads)
			}
		})
	}
}

// offered is what came of a steady load.
type offered struct {
	saved, refused, wrong atomic.Int64
}

// offer sends so many writes a second for so long. A write is wrong unless it is saved before Telegraf gives up, or refused at once.
func offer(n *fakeNode, perSecond, seconds int, lines func(i int) string) *offered {
	got := new(offered)
	var clients sync.WaitGroup
	for i := range perSecond * seconds {
		clients.Go(func() {
			began := time.Now()
			switch code, took := n.Post(lines(i)).Code, time.Since(began); {
			case code == http.StatusNoContent && took < 5*time.Second:
				got.saved.Add(1)
			case code == http.StatusTooManyRequests && took < time.Second:
				got.refused.Add(1)
			default:
				got.wrong.Add(1)
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	clients.Wait()
	return got
}

func TestFlushesGrowRarerOnlyOnAStoreThatThrottles(t *testing.T) {
	const tables, seconds = 20, 40
	for limit, flushes := range map[rate.Limit][2]int{rate.Inf: {2 * seconds, 2*seconds + 5}, 20: {seconds * 8 / 10, seconds + 5}} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := onStore(t, 30*time.Millisecond, limit)
			sameTables := func(int) string { return linesOfTables("m", tables) }
			offer(n, 10, 10, sameTables) // The writer has yet to learn the limit.
			before := len(n.Files)
			got := offer(n, 10, seconds, sameTables)
			if made := (len(n.Files) - before) / tables; got.saved.Load() < 10*seconds*98/100 || got.wrong.Load() > 0 || made < flushes[0] || made > flushes[1] {
				t.Errorf("at %v uploads a second, %d writes were saved in %d flushes, and %d failed", limit, got.saved.Load(), made, got.wrong.Load())
			}
		})
	}
}

func TestAtTwiceTheStoresLimitWhatFitsIsSavedAndTheRestIsRefusedAtOnce(t *testing.T) {
	const limit, tables, seconds = 50, 5, 30
	synctest.Test(t, func(t *testing.T) {
		n, s := onStore(t, 30*time.Millisecond, limit)
		ownTables := func(i int) string { return linesOfTables(fmt.Sprint("m", i%400, "-"), tables) }
		got := offer(n, 2*limit/tables, seconds, ownTables)
		fits, cost := int64(limit/tables*seconds), float64(s.requests.Load())/float64(got.saved.Load()*tables)
		if got.saved.Load() < fits*9/10 || got.wrong.Load() > 0 || cost > 1.2 {
			t.Errorf("%d of the %d that fit were saved, %d refused and %d neither, at %.2f requests a file", got.saved.Load(), fits, got.refused.Load(), got.wrong.Load(), cost)
		}
		if after := offer(n, limit/tables/2, 10, ownTables); after.refused.Load()+after.wrong.Load() > 0 {
			t.Errorf("once the overload had ended, %d were refused and %d failed", after.refused.Load(), after.wrong.Load())
		}
	})
}
