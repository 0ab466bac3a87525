package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWebPageCannotDriveALoopbackNode(t *testing.T) {
	r := start(t)
	commit := func(host string, header http.Header) *http.Request {
		req := r.request(api.CatalogServiceCommitProcedure, strings.NewReader(protojson.Format(api.CommitRequestOf(servertest.Adding("wind", 1)))))
		req.Host = host
		maps.Copy(req.Header, header)
		return req
	}
	for _, req := range []*http.Request{
		commit("localhost:7401", http.Header{"Sec-Fetch-Site": {"cross-site"}}),
		commit("localhost:7401", http.Header{"Sec-Fetch-Site": {"same-site"}, "Origin": {"http://localhost:3000"}}),
		commit("localhost:7401", http.Header{"Origin": {"http://page.example"}}), // an old browser
		commit("localhost:7401", http.Header{"Origin": {"null"}}),
		commit("page.example:7401", http.Header{"Sec-Fetch-Site": {"same-origin"}, "Origin": {"http://page.example:7401"}}), // DNS rebinding
		commit("127.0.0.1.page.example", nil),
		commit("0.0.0.0:7401", nil),
	} {
		r.expect(http.DefaultClient, req, http.StatusForbidden, refusedDetail)
	}
	if n := r.solo.Replica.View().Catalog().Len(); n != 0 {
		t.Errorf("%d files were added", n)
	}
	for _, host := range []string{"LocalHost:7401", "127.0.0.1:7401", "[::1]:7401"} {
		r.expect(http.DefaultClient, commit(host, http.Header{"Sec-Fetch-Site": {"same-origin"}}), http.StatusOK)
	}
}

// secured is a rig with TLS, and the directory that identity.Init made for it.
type secured struct {
	*rig
	dir       string
	authority *identity.Authority
	// plain verifies the host name, as any outside program would, and has no certificate.
	plain *http.Client
}

func startSecured(t *testing.T) secured {
	s := assembleSecured(t)
	s.serve()
	return s
}

func assembleSecured(t *testing.T) secured {
	dir := t.TempDir()
	if err := identity.Init(dir, nil, 365*24*time.Hour); err != nil {
		t.Fatal(err)
	}
	credentials, err := identity.Load(filepath.Join(dir, "writer"))
	if err != nil {
		t.Fatal(err)
	}
	s := secured{rig: assemble(t, roster.Found("test", 1, servertest.Founder, 1), credentials), dir: dir}
	s.authority, err = identity.OpenAuthority(filepath.Join(dir, identity.AuthorityDir))
	s.check(err)
	ca, err := os.ReadFile(filepath.Join(dir, "writer", identity.CAFile))
	s.check(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	s.plain = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	return s
}

func (s secured) token(right model.Right) string {
	token, err := s.authority.Token(identity.Holder{Name: "has-" + string(right), Rights: []model.Right{right}}, time.Hour)
	s.check(err)
	return token
}

func TestAnAgentKeepsItsPointsWhileItsTokenIsExpired(t *testing.T) {
	s, paths := assembleSecured(t), []string{"/write", "/api/v2/write", "/api/v3/write_lp"}
	for _, path := range paths {
		s.Handle("POST "+path, model.IngestRight, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a write was let in") }))
	}
	s.serve()
	expired, err := s.authority.Token(identity.Holder{Name: "gateway", Rights: []model.Right{model.IngestRight}}, time.Nanosecond)
	s.check(err)
	write := func(path, token string) *http.Request {
		req := s.request(path, strings.NewReader("m f=1 1"))
		req.SetBasicAuth("gateway", token)
		return req
	}
	s.expect(s.plain, write("/write", expired), http.StatusServiceUnavailable, `"error"`, "expired at")
	for _, path := range paths {
		s.expect(s.plain, write(path, expired), http.StatusServiceUnavailable, "expired at")
		s.expect(s.plain, write(path, expired+"A"), http.StatusUnauthorized, "damaged")
	}
	s.expect(s.plain, write(api.ClusterServiceGetStatusProcedure, expired), http.StatusUnauthorized, "expired at")
}

func TestEachRouteDemandsItsRight(t *testing.T) {
	s := startSecured(t)
	credentials, err := identity.Load(filepath.Join(s.dir, identity.AdminDir))
	s.check(err)
	administrator := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS()}}
	for path, needs := range map[string]model.Right{
		"/": model.ReadRight, "/page/status.js": model.ReadRight, "/metrics": model.ReadRight,
		api.CatalogServiceListFilesProcedure:          model.ReadRight,
		api.CatalogServiceListTablesProcedure:         model.ReadRight,
		api.ClusterServiceGetStatusProcedure:          model.ReadRight,
		api.CatalogServiceCommitProcedure:             model.IngestRight,
		api.CatalogServiceCommitBatchProcedure:        model.IngestRight,
		api.ClusterServiceTransferLeadershipProcedure: model.AdminRight,
		api.ClusterServiceRemoveMemberProcedure:       model.AdminRight,
	} {
		for _, has := range []model.Right{"", model.ReadRight, model.IngestRight, model.AdminRight} {
			req := s.request(path, nil)
			if strings.HasPrefix(path, "/keelson.v1.") {
				req = s.request(path, strings.NewReader("{}"))
			}
			caller := s.plain
			if has == model.AdminRight {
				caller = administrator
			} else if has != "" {
				req.Header.Set("Authorization", "Token "+s.token(has))
			}
			res, err := caller.Do(req)
			s.check(err)
			res.Body.Close()
			unknown, denied := res.StatusCode == http.StatusUnauthorized, res.StatusCode == http.StatusForbidden
			if unknown != (has == "") || denied != (has != "" && has != needs && has != model.AdminRight) {
				t.Errorf("%s with the right %q: status %d", path, has, res.StatusCode)
			}
		}
	}
	s.expect(s.plain, s.request("/livez", nil), http.StatusOK)
	s.expect(s.plain, s.request("/readyz", nil), http.StatusOK)
}

func TestOnlyAnAdministratorRemovesFiles(t *testing.T) {
	s := startSecured(t)
	ingest := s.client(client.Config{TLS: s.plain.Transport.(*http.Transport).TLSClientConfig, Token: s.token(model.IngestRight)})
	change := servertest.Adding("wind", 1)
	_, err := ingest.Commit(t.Context(), change)
	s.check(err)

	removal := model.Change{ID: model.NewID(), Remove: change.Add}
	_, err = ingest.Commit(t.Context(), removal)
	s.expectRefusal(err, model.Denied)
	_, err = s.client(client.Config{Credentials: filepath.Join(s.dir, "reader")}).Commit(t.Context(), removal)
	s.expectRefusal(err, model.Denied)
	_, err = s.client(client.Config{Credentials: filepath.Join(s.dir, identity.AdminDir)}).Commit(t.Context(), removal)
	s.check(err)
}

func TestRevokingReachesAnOpenConnection(t *testing.T) {
	s := startSecured(t)
	admin := s.client(client.Config{Credentials: filepath.Join(s.dir, identity.AdminDir)})
	_, err := admin.Tables(t.Context())
	s.check(err)
	s.check(os.WriteFile(filepath.Join(s.dir, "writer", identity.RevokedFile), []byte("admin\n"), 0o600))
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		_, err = admin.Tables(t.Context())
	}
	s.expectRefusal(err, model.Unauthenticated)
}

func TestAConnectionWithAWithdrawnCertificateIsNotKept(t *testing.T) {
	s := startSecured(t)
	credentials, err := identity.Load(filepath.Join(s.dir, "reader"))
	s.check(err)
	s.check(os.WriteFile(filepath.Join(s.dir, "writer", identity.RevokedFile), []byte("reader\n"), 0o600))
	pooled := peers.NewWriters(s.node, credentials).Client
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		res, err := pooled.Do(s.request("/metrics", nil))
		s.check(err)
		res.Body.Close()
		if res.StatusCode == http.StatusUnauthorized {
			if !res.Close {
				t.Error("the connection is kept, so a renewed certificate would never be shown")
			}
			return
		}
	}
	t.Error("the certificate is still accepted")
}

func TestAClientThatForgotTLSIsTold(t *testing.T) {
	s := startSecured(t)
	for url, cause := range map[string]string{strings.TrimPrefix(s.url, "https://"): "speaks only TLS", s.url: "certificate"} {
		c, err := client.New(client.Config{URLs: []string{url}})
		s.check(err)
		if _, err := c.Tables(t.Context()); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v", url, err)
		}
	}
}

func TestAWatchEndsWithItsCredential(t *testing.T) {
	need.Long(t)
	t.Parallel()
	s := startSecured(t)
	brief, err := s.authority.Token(identity.Holder{Name: "brief", Rights: []model.Right{model.ReadRight}}, 3*time.Second)
	s.check(err)
	trusting := s.plain.Transport.(*http.Transport).TLSClientConfig
	s.add("wind", 1)
	var began, ended sync.WaitGroup
	for cause, config := range map[string]client.Config{
		`"brief" expired`:       {TLS: trusting, Token: brief},
		`"has-read" is revoked`: {TLS: trusting, Token: s.token(model.ReadRight)},
		`"admin" is revoked`:    {Credentials: filepath.Join(s.dir, identity.AdminDir)},
	} {
		began.Add(1)
		ended.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			accepted := sync.OnceFunc(began.Done)
			for _, err := range s.client(config).Watch(ctx, "wind", 0) {
				if accepted(); err != nil && !strings.Contains(err.Error(), cause) {
					t.Errorf("the watch ended with %v, want %s", err, cause)
				}
			}
		})
	}
	began.Wait()
	s.check(os.WriteFile(filepath.Join(s.dir, "writer", identity.RevokedFile), []byte("admin\nhas-read\n"), 0o600))
	ended.Wait()
}
