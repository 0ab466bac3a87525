package e2e_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	influxdb2 "github.com/influxdata/influxdb-client-go/v2"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func (c cluster) issue(args ...string) string {
	c.t.Helper()
	argv := append([]string{os.Args[0], "issue", "--authority", c.Credentials(identity.AuthorityDir)}, args...)
	return strings.TrimSpace(run(c.t, c.Environ(), argv...).expect(c.t, 0).out)
}

// administrator returns the credential directory of a new one.
func (c cluster) administrator(name string) string {
	c.t.Helper()
	dir := filepath.Join(c.t.TempDir(), "credentials")
	c.issue("client", name, "--right", "admin", "--out", dir)
	return dir
}

// outsider is the TLS of a program that has only the authority's certificate.
func (c cluster) outsider() *tls.Config {
	ca, err := os.ReadFile(filepath.Join(c.Credentials(identity.AdminDir), identity.CAFile))
	c.check(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	return &tls.Config{RootCAs: roots}
}

func TestTokensCarryRightsAndNames(t *testing.T) {
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	write := func(token string) error {
		influx := influxdb2.NewClientWithOptions(c.leader().URL(), token, influxdb2.DefaultOptions().SetTLSConfig(c.outsider()))
		defer influx.Close()
		return influx.WriteAPIBlocking("", "").WriteRecord(c.ctx(), "wind,turbine=t1 power=1")
	}
	telegraf := c.issue("token", "telegraf", "--right", "ingest")
	c.check(write(telegraf))
	for token, cause := range map[string]string{"guess": "format", c.issue("token", "grafana", "--right", "read"): "needs the ingest right"} {
		if err := write(token); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error about %q", err, cause)
		}
	}
	if files := c.files("wind"); len(files) != 1 {
		t.Errorf("%d files were written", len(files))
	}

	retention := []string{"policy", "retention", "wind", "30d", "--url", c.Nodes(model.Reader)[0].URL()}
	c.try(append(retention, "--token", telegraf)...).expect(t, 1, "telegraf", "does not have", "only a certificate")
	c.keelson(append(retention, "--credentials", c.administrator("alice@example.com"))...)
	c.try("history").expect(t, 0, "alice@example.com")
}

func TestATokenInUseIsNamedBeforeItExpires(t *testing.T) {
	c := start(t, local.Config{Writers: 1, TLS: true})
	c.try("status", "--token", c.issue("token", "grafana", "--right", "read", "--valid-for", "3d")).expect(t, 3, `The token of "grafana" is in use`)
	c.try("status", "--token", c.issue("token", "grafana", "--right", "read")).expect(t, 0)
}

func TestAWriterNamesATokenThatOnlyAReaderIsShown(t *testing.T) {
	t.Parallel()
	need.Long(t)
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	token := c.issue("token", "grafana", "--right", "read", "--table", "wind*", "--valid-for", "3d")
	c.eventually("the writer's status has the renewal", func(context.Context) error {
		c.callWith(token, "GET", c.Nodes(model.Reader)[0].URL()+"/query?q=SHOW+MEASUREMENTS", "")
		if said := fmt.Sprint(c.try("status", "--url", c.leader().URL())); !strings.Contains(said, "keelson issue token grafana --right read --table 'wind*'") {
			return errors.New(said)
		}
		return nil
	})
}

func TestStatusWarnsUntilEveryCertificateInUseIsRenewed(t *testing.T) {
	t.Parallel()
	need.Long(t)
	c := start(t, local.Config{Writers: 3, Readers: 1, Compactors: 1, TLS: true})
	awaitAtEachWriter := func(phrase string) {
		t.Helper()
		for _, writer := range c.Nodes(model.Writer) {
			c.eventually("the status says "+phrase, func(context.Context) error {
				if said := fmt.Sprint(c.try("status", "--url", writer.URL())); !strings.Contains(said, phrase) {
					return errors.New(said)
				}
				return nil
			})
		}
	}
	for name, holder := range map[string][]string{"reader": {"node"}, "compactor": {"node"}, identity.AdminDir: {"client", "--right", "admin"}} {
		c.issue(append(holder, name, "--out", c.Credentials(name), "--valid-for", "1d")...)
		awaitAtEachWriter(fmt.Sprintf("The certificate of %q", name))
		c.issue(append(holder, name, "--out", c.Credentials(name))...)
		awaitAtEachWriter("Nothing needs a person")
	}
}

func TestRunbookReplaceTheAuthority(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, TLS: true})
	next, oldToken := filepath.Join(t.TempDir(), "next"), c.issue("token", "grafana", "--right", "read")
	const host = "writer-1.keelson.example"
	manual, err := os.ReadFile("../docs/operating/replace-the-authority.md")
	c.check(err)
	flags := regexp.MustCompile(`\$ keelson init next(.*)`).FindSubmatch(manual)[1]
	run(t, c.Environ(), append([]string{os.Args[0], "init", next}, strings.Fields(string(flags))...)...).expect(t, 0)
	// The writers' key once leaked, so they have another name, and the usual one is revoked.
	c.issue("node", "writer", "--name", "writer-2027", "--out", c.Credentials("writer"))
	c.check(os.WriteFile(filepath.Join(c.Credentials("writer"), identity.RevokedFile), []byte("writer\n"), 0o600))
	for _, rename := range regexp.MustCompile("`keelson (issue node ROLE [^`]*next/[^`]*)`").FindAllSubmatch(manual, -1) {
		args := strings.NewReplacer("ROLE", "writer", "NAME", "writer-2027", "next/", next+"/").Replace(string(rename[1]))
		run(t, c.Environ(), append([]string{os.Args[0]}, strings.Fields(args)...)...).expect(t, 0)
	}
	read := func(dir, name string) []byte {
		data, err := os.ReadFile(filepath.Join(dir, name))
		c.check(err)
		return data
	}
	// step changes a file of every credential, and gives the nodes time to notice.
	step := func(content func(role, name string) []byte, names ...string) {
		for _, role := range []string{"writer", "reader", identity.AdminDir} {
			for _, name := range names {
				c.check(os.WriteFile(filepath.Join(c.Credentials(role), name), content(role, name), 0o600))
			}
		}
		time.Sleep(2 * time.Second)
		c.eventually("the lead moves, and a change is saved", func(context.Context) error {
			return errors.Join(c.try("transfer").is(0), c.try("job", "release-sweep").is(0), c.try("status", "--url", c.Nodes(model.Reader)[0].URL()).is(0))
		})
	}
	renewed := func(role, name string) []byte { return read(filepath.Join(next, role), name) }
	step(func(role, name string) []byte { return append(read(c.Credentials(role), name), renewed(role, name)...) }, identity.CAFile)
	step(renewed, identity.CertFile, identity.KeyFile)
	c.try("status", "--token", oldToken).expect(t, 0)
	step(renewed, identity.CAFile)
	c.try("status", "--token", oldToken).expect(t, 1, "not signed by this cluster's authority")
	pair, err := tls.LoadX509KeyPair(filepath.Join(c.Credentials("writer"), identity.CertFile), filepath.Join(c.Credentials("writer"), identity.KeyFile))
	c.check(err)
	c.check(pair.Leaf.VerifyHostname(host))
}

func TestRevokingANodeCutsItsOpenLinks(t *testing.T) {
	need.Long(t)
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	reader := c.Nodes(model.Reader)[0]

	revoked := filepath.Join(c.Credentials("writer"), identity.RevokedFile)
	stalenessIs := func(ok func(time.Duration) bool) func(context.Context) error {
		return func(ctx context.Context) error {
			status, err := reader.Status(ctx)
			if err == nil && (status.Staleness == nil || !ok(status.Staleness.AsDuration())) {
				return fmt.Errorf("its staleness is %v", status.Staleness)
			}
			return err
		}
	}
	c.check(os.WriteFile(revoked, []byte("reader\n"), 0o600))
	c.eventually("the revoked reader is cut off", stalenessIs(func(d time.Duration) bool { return d > 3*time.Second }))
	c.check(os.Remove(revoked))
	c.eventually("the reader is back", stalenessIs(func(d time.Duration) bool { return d < 3*time.Second }))

	// A stolen writer would not close its end, so only the reader is told.
	gateway := c.tokenClient(model.IngestRight, reader)
	commit := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		id := model.NewID()
		_, err := gateway.Commit(ctx, model.Change{ID: model.NewID(), Add: []model.File{{ID: id, Key: id.String(), Table: "theirs"}}})
		return err
	}
	c.check(commit(time.Minute))
	c.check(os.WriteFile(filepath.Join(c.Credentials("reader"), identity.RevokedFile), []byte("writer\n"), 0o600))
	c.eventually("the reader leaves the revoked writer", stalenessIs(func(d time.Duration) bool { return d > 3*time.Second }))
	if commit(3*time.Second) == nil {
		t.Error("the reader still shows its clients' tokens to the revoked writer")
	}
}

func TestARenewalKeepsTheNameOfTheCertificate(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "credentials")
	keelson := func(args ...string) outcome { return run(t, nil, append([]string{os.Args[0]}, args...)...) }
	keelson("init", dir).expect(t, 0)
	renew := []string{"issue", "--authority", filepath.Join(dir, identity.AuthorityDir), "node", "writer", "--out", filepath.Join(dir, "writer")}
	keelson(append(renew, "--name", "writer-2027")...).expect(t, 0)
	keelson(renew...).expect(t, 0, "credential of writer-2027")
}
