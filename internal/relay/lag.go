package relay

import (
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/internal/node/service"
)

// lagHeader is how a node that passes a request on tells by how much its copy of the cluster's clock is behind.
const lagHeader = "Keelson-Lag"

// usualStaleness puts a node's clock no further behind, since that runs on by itself between the log's ticks.
const usualStaleness = 500 * time.Millisecond

func lagOf(node *service.Service) time.Duration {
	_, read := node.Replica().Read(time.Now())
	return min(max(0, read.Staleness-usualStaleness), maxWait)
}

// Lag returns about how much too early a request's first node has dated it. On a long link that is seconds,
// which would use up a write's deadline.
func Lag(r *http.Request) time.Duration {
	lag, _ := time.ParseDuration(r.Header.Get(lagHeader)) // Without one it has come straight from its client.
	return min(max(0, lag), maxWait)
}
