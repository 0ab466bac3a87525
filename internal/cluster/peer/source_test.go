package peer

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func TestInventedReadersKeepNoOtherBehindTheirProxyOut(t *testing.T) {
	behindProxy := func(name string) roster.Origin {
		shown := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: name}}}}
		return roster.OriginOf(model.Reader, sourceOf(&http.Request{RemoteAddr: "192.0.2.1:1234", TLS: shown}))
	}
	var places roster.Places
	for id := range uint64(roster.MaxPerOrigin) {
		places.Take(id+1, behindProxy("stolen"))
	}
	if _, ok := places.Take(roster.MaxPerOrigin+1, behindProxy("stolen")); ok {
		t.Error("the thief has no bound")
	}
	if _, ok := places.Take(roster.MaxPerOrigin+2, behindProxy("other")); !ok {
		t.Error("a reader with another certificate gets no place")
	}
}
