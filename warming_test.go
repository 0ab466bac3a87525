package keelson_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// heldWarmer shows the hints that it is given, and then waits to be released, whatever its context says.
type heldWarmer struct {
	hints   string
	given   chan string
	release chan struct{}
}

func newHeldWarmer(hints string) heldWarmer {
	return heldWarmer{hints, make(chan string, 1), make(chan struct{})}
}

func (w heldWarmer) Hints() []byte { return []byte(w.hints) }

func (w heldWarmer) Warm(_ context.Context, hints []byte) {
	w.given <- string(hints)
	<-w.release
}

// warmingCluster has a writer, and a reader that has hints. It uses TLS.
type warmingCluster struct {
	t           *testing.T
	config      keelson.Config
	credentials string
	first       *keelson.Node
}

func startWarmingCluster(t *testing.T) *warmingCluster {
	c := &warmingCluster{t: t, config: loneWriter(), credentials: t.TempDir()}
	check(identity.Init(c.credentials, nil, time.Hour))
	awaitReady(c.start("writer", model.Writer, newHeldWarmer("a writer's")))
	c.first = c.start("first", model.Reader, newHeldWarmer("the first reader's"))
	awaitReady(c.first) // Its warmer would never return, so it was not called.
	return c
}

func (c *warmingCluster) start(name string, role model.Role, warmer heldWarmer, prepare ...func(*keelson.Node)) *keelson.Node {
	c.config.Name, c.config.Role, c.config.Dir, c.config.Credentials = name, role, newDir(), filepath.Join(c.credentials, string(role))
	node, err := keelson.Open(c.t.Context(), c.config)
	check(err)
	node.WarmUp(warmer)
	for _, step := range prepare {
		step(node)
	}
	c.t.Cleanup(run(node))
	return node
}

// startHeld starts a reader that waits for hints as long as it may warm, and returns once its warmer has them.
func (c *warmingCluster) startHeld(warming time.Duration) (_ *keelson.Node, warmer heldWarmer) {
	warmer = newHeldWarmer("")
	reader := c.start("second", model.Reader, warmer, func(n *keelson.Node) { n.WaitForHints(warming, warming) })
	ready := make(chan error, 1)
	go func() { ready <- reader.AwaitReady(c.t.Context()) }()
	select {
	case hints := <-warmer.given:
		if hints != "the first reader's" {
			c.t.Errorf("it follows the hints %q", hints)
		}
	case err := <-ready:
		c.t.Fatalf("it stopped waiting before it had hints: %v", err)
	}
	return reader, warmer
}

func TestANewReaderIsReadyOnlyOnceItHasFollowedAnothersHints(t *testing.T) {
	need.Long(t)
	t.Parallel()
	second, warmer := startWarmingCluster(t).startHeld(time.Hour)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := second.AwaitReady(ended); err == nil || !strings.Contains(err.Error(), "warming") {
		t.Errorf("while it warms, it waits for: %v", err)
	}
	close(warmer.release)
	awaitReady(second)
}

func TestANewReaderIsReadyInTheEndThoughItsWarmerNeverReturns(t *testing.T) {
	need.Long(t)
	t.Parallel()
	second, warmer := startWarmingCluster(t).startHeld(10 * time.Second)
	defer close(warmer.release)
	awaitReady(second)
}

func TestAClientCannotFetchAReadersHints(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := startWarmingCluster(t)
	authority, err := identity.OpenAuthority(filepath.Join(c.credentials, identity.AuthorityDir))
	check(err)
	token, err := authority.Token(identity.Holder{Name: "someone", Rights: []model.Right{model.ReadRight, model.IngestRight}}, 30*time.Minute)
	check(err)
	root, err := os.ReadFile(filepath.Join(c.credentials, "reader", "ca.crt"))
	check(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(root)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.first.URL()+"/keelson/hints", nil)
	check(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}).RoundTrip(request)
	check(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Errorf("it gets %s", response.Status)
	}
}
