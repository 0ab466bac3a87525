package e2e_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
)

// A writer saves a batch before it reports it, so the command's retry finds that batch in the table.
func TestAnAdoptionWhoseReportIsLostHasEachRowOnce(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	points := readings(hoursAgo(3), 60)
	c.upload("old/f.parquet", c.parquetOf(points))

	leader, err := url.Parse(c.leader().URL())
	c.check(err)
	var lost atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(leader)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == api.AdoptionServiceAdoptCheckedProcedure && !lost.Swap(true) {
			_, _ = io.Copy(io.Discard, r.Body)
			return io.ErrUnexpectedEOF
		}
		return nil
	}
	front := httptest.NewUnstartedServer(proxy)
	front.Config.Protocols = new(http.Protocols)
	front.Config.Protocols.SetHTTP1(true)
	front.Config.Protocols.SetUnencryptedHTTP2(true)
	front.Start()
	defer front.Close()

	c.adopt("wind", "old", "--yes", "--url", front.URL).expect(t, 0, "Adopted 0 files", "Adopted before: 1")
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
}
