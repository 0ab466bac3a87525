package identity

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

func TestTheFirstCallAfterARenewalShowsTheNewCertificate(t *testing.T) {
	c := newCluster(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.TLS.PeerCertificates[0].Subject.CommonName)
	}))
	server.EnableHTTP2, server.TLS = true, c.load("writer").ServerTLS()
	server.StartTLS()
	defer server.Close()
	reader := c.load("reader")
	client := &http.Client{Transport: reader.Transport(func(config *tls.Config) Transport {
		return &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	})}
	defer client.CloseIdleConnections()
	for _, name := range []string{"reader", "renewed"} {
		c.expect(c.Issue(c.path("reader"), Holder{Name: name, Role: model.Reader}, nil, time.Minute), "")
		c.expect(reader.Reload(), "")
		response, err := client.Get(server.URL)
		c.expect(err, "")
		if shown := string(must(io.ReadAll(response.Body))); shown != name {
			t.Errorf("the call showed %q, want %q", shown, name)
		}
		response.Body.Close()
	}
}
