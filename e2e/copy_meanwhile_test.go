package e2e_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// copyAround runs a copy, and does something once its first batch is saved and before the command hears of that.
func (c cluster) copyAround(backup, table, into string, meanwhile func()) outcome {
	leader, err := url.Parse(c.leader().URL())
	c.check(err)
	proxy, once := httputil.NewSingleHostReverseProxy(leader), sync.OnceFunc(meanwhile)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == api.RecoveryServiceCopyFilesProcedure && r.StatusCode == http.StatusOK {
			once()
		}
		return nil
	}
	front := httptest.NewUnstartedServer(proxy)
	front.Config.Protocols = new(http.Protocols)
	front.Config.Protocols.SetHTTP1(true)
	front.Config.Protocols.SetUnencryptedHTTP2(true)
	front.Start()
	defer front.Close()
	return c.try("backups", "copy", backup, table, "--into", into, "--url", front.URL)
}

func TestACopyNamesTheDeletesAndUndosThatComeWhileItRuns(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	all := readings(hoursAgo(2), 10)
	c.write("wind", all)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.awaitRollups(c.client(), "wind_1m", all)
	backup, _ := c.backUp()

	var last string
	later := readings(hoursAgo(4), 10)
	c.copyAround(backup, "wind", "raw", func() {
		c.deleteTurbine("north", hoursAgo(5), hoursAgo(1))
		c.write("raw", later)
	}).expect(t, 1, "deleted during the copy")
	c.check(holdsExactly(c.ctx(), c.client(), "raw", time.Second, slices.Concat(later, all)))
	c.copyAround(backup, "wind", "apart", func() { c.deleteTurbine("east", hoursAgo(9), hoursAgo(8)) }).expect(t, 0, "left out")
	c.check(holdsExactly(c.ctx(), c.client(), "apart", time.Second, except("north", all)))
	c.copyAround(backup, "wind_1m", "sums", func() { last = c.deleteTurbine("east", hoursAgo(5), hoursAgo(1)) }).expect(t, 1, "deleted during the copy")
	c.copyAround(backup, "wind", "torn", func() { c.keelson("undo", last, "--yes") }).expect(t, 1, "was undone meanwhile", "copy it again")
}
