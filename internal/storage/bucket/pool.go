package bucket

import (
	"net/http"
	"sync"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
)

// pool gives up all of its connections when one brings a server's error. A gateway that has lost its store keeps
// them open, and only a new connection asks the name or the balancer for another gateway.
//
// Requests under way are not disturbed, and the old connections close as they idle.
type pool struct {
	mu      sync.Mutex
	client  *awshttp.BuildableClient
	renewed time.Time
}

func (p *pool) Do(r *http.Request) (*http.Response, error) {
	reply, err := p.current().Do(r)
	if err == nil && reply.StatusCode >= http.StatusInternalServerError {
		p.renew(time.Now())
	}
	return reply, err
}

func (p *pool) current() *awshttp.BuildableClient {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.client
}

// renew waits until the connections that it last gave up have closed. That bounds the descriptors, and the
// handshakes with a store that throttles.
func (p *pool) renew(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.renewed) >= idleTimeout {
		p.client, p.renewed = p.client.WithTransportOptions(), now // The copy has no connections.
	}
}
