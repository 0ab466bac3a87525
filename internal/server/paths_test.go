package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
)

func TestAPathWithADoubledSlashIsServedAndNotRedirected(t *testing.T) {
	t.Parallel()
	r := start(t)
	curl := servertest.H2C(t, 0)
	curl.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	for _, prefix := range []string{"/", "//", "/.", "/livez/.."} {
		r.expect(curl, r.request(prefix+api.ClusterServiceGetStatusProcedure, strings.NewReader("{}")), http.StatusOK)
		r.expect(curl, r.request(prefix+"/nowhere", strings.NewReader("{}")), http.StatusNotFound)
	}
}
