package relay

import (
	"fmt"
	"net/http"

	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

// clusterHeader names the cluster and epoch that a node's call is meant for. A writer's address may have passed to a
// node of another, which can have the same authority.
const clusterHeader = "Keelson-Meant-For"

// clusterOf is empty for a node that has no state yet.
func clusterOf(node *service.Service) string {
	if members := node.Replica().Roster(); members.Cluster != "" {
		return fmt.Sprintf("%s/%d", members.Cluster, members.Epoch)
	}
	return ""
}

// Within returns a transport whose calls only the node's own cluster takes.
func Within(node *service.Service, next http.RoundTripper) http.RoundTripper {
	return within{node, next}
}

type within struct {
	node *service.Service
	next http.RoundTripper
}

func (w within) RoundTrip(r *http.Request) (*http.Response, error) {
	named := *r // not a clone, since the trailer is filled in later
	named.Header = r.Header.Clone()
	named.Header.Set(clusterHeader, clusterOf(w.node))
	return w.next.RoundTrip(&named)
}

// CheckCluster refuses a call that is meant for another cluster. A node with no state may yet join any, so it takes only reads.
func CheckCluster(node *service.Service, r *http.Request) error {
	meant := r.Header.Get(clusterHeader)
	if meant == "" {
		return nil
	}
	if own := clusterOf(node); own == meant || own == "" && rpc.Reads(r.URL.Path) {
		return nil
	}
	return model.Refuse(model.Unreachable, "the node at %.80q is not of the cluster and epoch %.80q", r.Host, meant)
}
