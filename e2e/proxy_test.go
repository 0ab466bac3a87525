package e2e_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/txn"
)

// proxies holds how each is started. Its settings take its own address, the manual's rule, and the writer's address.
// Each also sets X-Request-Start, as guides to other services say to.
var proxies = map[string]struct {
	args           []string
	rule, settings string
}{
	"haproxy": {[]string{"-db", "-f"}, "http-request set-header Keelson", `global
  maxconn 100
defaults
  mode http
  timeout connect 1m
  timeout client 1m
  timeout server 1m
listen points
  bind %s
  %s
  http-request set-header X-Request-Start t=%%Ts
  server writer %s
`},
	"nginx": {[]string{"-p", ".", "-e", "stderr", "-c"}, "proxy_set_header Keelson", `daemon off;
master_process off;
pid nginx.pid;
events {}
http {
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  server {
    listen %s;
    location / {
      %s
      proxy_set_header X-Request-Start "t=${msec}";
      proxy_pass http://%s;
    }
  }
}
`},
}

// behind starts a proxy in front of the leader, and returns its URL.
func (c cluster) behind(program string) string {
	proxy, dir := proxies[program], c.t.TempDir()
	page, err := os.ReadFile("../docs/reference/points.md")
	c.check(err)
	rule := regexp.MustCompile(proxy.rule + "[^`]*").Find(page)
	if rule == nil {
		c.t.Fatalf("the manual has no rule for %s", program)
	}
	ports, release, err := local.ReservePorts(1)
	c.check(err)
	c.t.Cleanup(release)
	address, settings := fmt.Sprint("127.0.0.1:", ports[0]), filepath.Join(dir, "settings")
	c.check(os.WriteFile(settings, fmt.Appendf(nil, proxy.settings, address, rule, strings.TrimPrefix(c.leader().URL(), "http://")), 0o600))
	cmd := exec.CommandContext(c.t.Context(), need.Program(c.t, program), append(proxy.args, settings)...)
	cmd.Dir, cmd.Stderr = dir, c.t.Output()
	c.check(cmd.Start())
	c.t.Cleanup(func() { _ = cmd.Wait() }) // The test's context has killed it.
	return "http://" + address
}

func TestAnAgentThatKeepsItsConnectionWritesThroughAStockProxy(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for program := range proxies {
		t.Run(program, func(t *testing.T) {
			need.Program(t, program)
			t.Parallel()
			c := start(t, local.Config{Writers: 1})
			url, agent := c.behind(program), &http.Client{Transport: new(http.Transport)}
			defer agent.CloseIdleConnections()
			write := func(ctx context.Context) error {
				request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/api/v2/write?bucket=grid", strings.NewReader("wind kw=1 1"))
				c.check(err)
				response, err := agent.Do(request)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				if answer, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusNoContent {
					return fmt.Errorf("%s: %s", response.Status, answer)
				}
				return nil
			}
			c.eventually("a first write is saved", write)
			c.eventually("one is saved after a pause", func(context.Context) error {
				time.Sleep(txn.Patience + time.Second)
				return write(c.ctx())
			})
		})
	}
}
