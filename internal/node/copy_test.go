package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// A follower can be stopped after it has stored a saved change, and before it has heard that. It has then applied no more
// than its witness names, just like the last writer here.
func TestAWriterRefusesACopyFromBeforeItsStopThatNamesAllThatItApplied(t *testing.T) {
	for name, delay := range map[string]time.Duration{"on a quick bucket": 0, "on a slow bucket": 1100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t)
			c.stop("w1")
			c.stop("w2")
			before := c.witnessed("w3")
			c.await("w3 has witnessed all that it will apply", func() bool { return c.witnessed("w3") >= before+2 })
			early := c.copyBucket()
			c.bucket.swapDelay.Store(int64(delay))
			c.stop("w3")

			n := early.start("w3", model.Writer)
			early.await("it stops or looks for its peers", func() bool {
				return len(n.ended) > 0 || strings.Contains(n.Status().Waiting, "too few")
			})
			if len(n.ended) == 0 {
				t.Fatal("it runs on the copy")
			}
			if err := <-n.ended; err == nil || !strings.Contains(err.Error(), "older copy") {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}
