package server

import (
	"cmp"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/server/servertest"
)

func TestAnUnknownMethodGetsTheStatusOfGRPC(t *testing.T) {
	t.Parallel()
	r := start(t)
	for _, path := range []string{"/keelson.v1.CatalogService/Later", "/grpc.health.v1.Health/Later", "/later.v1.Service/Method"} {
		for _, contentType := range []string{"application/grpc", "application/grpc+proto", "application/grpc-web+proto"} {
			req := r.request(path, strings.NewReader("\x00\x00\x00\x00\x00"))
			req.Header.Set("Content-Type", contentType)
			res, err := servertest.H2C(t, 0).Do(req)
			r.check(err)
			body, err := io.ReadAll(res.Body)
			r.check(err)
			r.check(res.Body.Close())
			status := cmp.Or(res.Trailer.Get("Grpc-Status"), res.Header.Get("Grpc-Status"))
			if res.StatusCode != http.StatusOK || status != "12" || len(body) > 0 || res.Header.Get("Content-Type") != contentType {
				t.Errorf("%s as %s: %s, gRPC status %q, %q, %v", path, contentType, res.Status, status, body, res.Header)
			}
		}
		r.expect(servertest.H2C(t, 0), r.request(path, strings.NewReader("{}")), http.StatusNotFound)
	}
}
