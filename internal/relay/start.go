package relay

import (
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// startPatience is more than a restarted writer takes to catch up, and leaves a refusal its 2 s.
	startPatience = time.Second
	startPoll     = 10 * time.Millisecond
)

// AwaitStart holds a request that was passed on while this node has yet to catch up for the first time. The node that
// chose it cannot try another once the body has gone.
func AwaitStart(node *service.Service, next http.Handler) http.Handler {
	starting := func() bool {
		_, read := node.Replica().Read(time.Now())
		return read.Staleness == model.UnknownStaleness
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for began := time.Now(); r.Header.Get(rpc.FromHeader) != "" && starting() && time.Since(began) < startPatience; {
			if !machine.Sleep(r.Context(), startPoll) {
				break
			}
		}
		next.ServeHTTP(w, r)
	})
}
