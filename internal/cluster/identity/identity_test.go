package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// cluster is a directory that Init made.
type cluster struct {
	*Authority
	t   *testing.T
	dir string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newCluster(t *testing.T) cluster {
	c := cluster{t: t, dir: t.TempDir()}
	c.expect(Init(c.dir, []string{"*.Keelson.example"}, time.Hour), "")
	c.Authority = must(OpenAuthority(c.path(AuthorityDir)))
	return c
}

func (c cluster) path(names ...string) string {
	return filepath.Join(append([]string{c.dir}, names...)...)
}
func (c cluster) load(holder string) *Credentials { return must(Load(c.path(holder))) }
func (c cluster) writers(file string) string {
	return string(must(os.ReadFile(c.path("writer", file))))
}

func (c cluster) write(holder, file, content string) {
	c.expect(os.WriteFile(c.path(holder, file), []byte(content), 0o600), "")
}

// expect demands an error that holds the phrase or, if that is empty, none.
func (c cluster) expect(err error, phrase string) {
	c.t.Helper()
	if (err == nil) != (phrase == "") || (err != nil && !strings.Contains(err.Error(), phrase)) {
		c.t.Fatalf("got %v, want %q", err, phrase)
	}
}

// handshake connects two configurations over loopback, and returns the state at each end.
func handshake(client, server *tls.Config) (dialled, accepted tls.ConnectionState, err error) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	served := make(chan error)
	go func() {
		conn := tls.Server(must(l.Accept()), server)
		err := conn.Handshake()
		accepted = conn.ConnectionState()
		conn.Close()
		served <- err
	}()
	conn := tls.Client(must(net.Dial("tcp", l.Addr().String())), client)
	_, err = io.ReadAll(conn)
	conn.Close()
	err = errors.Join(err, <-served)
	return conn.ConnectionState(), accepted, err
}

func bearing(authorization string) *http.Request {
	return &http.Request{Header: http.Header{"Authorization": {authorization}}}
}

var alice = Holder{Name: "alice", Rights: []model.Right{model.ReadRight}}

func TestEachEndLearnsTheOthersRole(t *testing.T) {
	c := newCluster(t)
	reader, writer := c.load("reader"), c.load("writer")
	dialled, accepted, err := handshake(reader.ClientTLS(), writer.ServerTLS())
	c.expect(err, "")
	if server, client := must(reader.Role(&dialled)), must(writer.Role(&accepted)); server != model.Writer || client != model.Reader {
		t.Errorf("a %s dialled a %s", client, server)
	}
	c.expect(dialled.PeerCertificates[0].VerifyHostname("writer-0.keelson.example"), "")
}

func TestOnlyANodeOfThisClusterIsAPeer(t *testing.T) {
	c, other := newCluster(t), newCluster(t)
	writer, admin := c.load("writer"), c.load(AdminDir)

	_, accepted, err := handshake(admin.ClientTLS(), writer.ServerTLS())
	c.expect(err, "")
	_, err = writer.Role(&accepted)
	c.expect(err, "a client's, not a node's")
	_, _, err = handshake(writer.ClientTLS(), admin.ServerTLS())
	c.expect(err, "a client's, not a node's")
	_, _, err = handshake(writer.ClientTLS(), other.load("writer").ServerTLS())
	c.expect(err, "unknown authority")

	stranger := other.load("writer").ClientTLS()
	stranger.VerifyConnection = nil
	_, _, err = handshake(stranger, writer.ServerTLS())
	c.expect(err, "unknown authority")
	_, err = writer.Role(nil)
	c.expect(err, "no certificate")
}

func TestTokens(t *testing.T) {
	c := newCluster(t)
	node, token := c.load("reader"), must(c.Token(alice, time.Hour))
	browser := bearing("")
	browser.SetBasicAuth("anyone", token)
	for _, r := range []*http.Request{bearing("Bearer " + token), bearing("token  " + token + " "), browser} {
		if h := must(node.Authenticate(r)); h.Name != "alice" || !h.May(model.ReadRight) || h.May(model.IngestRight) {
			t.Errorf("got %+v", h)
		}
	}

	admin := strings.Split(must(c.token(Holder{Name: "alice", Rights: []model.Right{model.AdminRight}}, time.Hour)), ".")
	spliced := strings.Join([]string{admin[0], admin[1], strings.Split(token, ".")[2]}, ".")
	for _, bad := range [][2]string{
		{"", "needs a client certificate or a token"},
		{token, "is not \"Bearer TOKEN\""},
		{"Bearer " + spliced, "not signed by this cluster"},
		{"Bearer " + token[:len(token)-4], "damaged"},
		{"Bearer " + must(newCluster(t).Token(alice, time.Hour)), "not signed by this cluster"},
		{"Bearer " + strings.Replace(token, "keelson1", "keelson3", 1), "format"},
		{"Bearer " + must(c.Token(alice, time.Nanosecond)), "expired"},
	} {
		_, err := node.Authenticate(bearing(bad[0]))
		c.expect(err, bad[1])
	}
}

func TestRevokedNamesAsPeopleSaveThem(t *testing.T) {
	c := newCluster(t)
	node, r := c.load("writer"), bearing("Bearer "+must(c.Token(alice, time.Hour)))
	must(node.Authenticate(r))
	c.write("writer", RevokedFile, "\uFEFF Alice # left in May\r\n\r\nbob")
	c.expect(node.Reload(), "")
	_, err := node.Authenticate(r)
	c.expect(err, "revoked")

	c.write("writer", RevokedFile, "alice, bob\n")
	c.expect(node.Reload(), "one to a line")
	_, err = node.Authenticate(r)
	c.expect(err, "revoked")
}

func TestANameIsRevokedThoughAnotherLineOrFileIsBad(t *testing.T) {
	for file, content := range map[string]string{RevokedFile: "alice\nbob and carol\n", KeyFile: "half written"} {
		c := newCluster(t)
		node, r := c.load("writer"), bearing("Bearer "+must(c.Token(alice, time.Hour)))
		c.write("writer", RevokedFile, "alice\n")
		c.write("writer", file, content)
		c.expect(node.Reload(), file)
		_, err := node.Authenticate(r)
		c.expect(err, "revoked")
	}
}

func TestABadLineAmongTheRevokedStopsNoStartAndNoRenewal(t *testing.T) {
	c := newCluster(t)
	c.write("writer", RevokedFile, "alice\nold gateway\n")
	node := c.load("writer")
	c.expect(node.Problem(), "old gateway")
	_, err := node.Authenticate(bearing("Bearer " + must(c.Token(alice, time.Hour))))
	c.expect(err, `"alice" is revoked`)

	c.expect(c.Issue(c.path("writer"), Holder{Name: "writer-2027", Role: model.Writer}, nil, time.Hour), "")
	c.expect(node.Reload(), "old gateway")
	c.expect(node.Reload(), "old gateway")
	if name := node.Holder().Name; name != "writer-2027" {
		t.Errorf("the node is still %q", name)
	}
}

func TestANameThatPowerShellAppendsIsRevoked(t *testing.T) {
	for _, start := range []string{"\xff\xfe", "bob\n"} {
		c := newCluster(t)
		c.write("writer", RevokedFile, start+"a\x00l\x00i\x00c\x00e\x00\r\x00\n\x00")
		_, err := c.load("writer").Authenticate(bearing("Bearer " + must(c.Token(alice, time.Hour))))
		c.expect(err, `"alice" is revoked`)
	}
}

func TestALinkIsDisownedOnceItsCertificateExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node, leaf := c.load("writer"), c.load("reader").current().pair.Leaf
		link := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}
		link.VerifiedChains = must(node.current().verify(link.PeerCertificates, x509.ExtKeyUsageClientAuth))
		before := node.Disowns(link)
		time.Sleep(time.Until(leaf.NotAfter) + time.Second)
		if after := node.Disowns(link); before || !after {
			t.Errorf("disowned before it expires: %v; after: %v", before, after)
		}
	})
}

func TestReloadKeepsTheLastGoodVersion(t *testing.T) {
	c := newCluster(t)
	node := c.load("reader")
	listener, old := node.ServerTLS(), node.Expires()
	served := func() time.Time {
		dialled, _, err := handshake(c.load("writer").ClientTLS(), listener)
		c.expect(err, "")
		return dialled.PeerCertificates[0].NotAfter
	}

	c.write("reader", KeyFile, c.writers(KeyFile))
	c.expect(node.Reload(), "does not match")
	c.write("reader", CertFile, c.writers(CertFile))
	c.expect(node.Reload(), "a role never changes")
	c.expect(node.Problem(), "a role never changes")
	if got := served(); !got.Equal(old) || node.Holder().Role != model.Reader {
		t.Errorf("the node is a %s with a certificate until %v", node.Holder().Role, got)
	}

	c.expect(os.RemoveAll(c.path("reader")), "")
	c.expect(c.Issue(c.path("reader"), Holder{Name: "reader", Role: model.Reader}, nil, 48*time.Hour), "")
	c.expect(node.Reload(), "")
	if got := served(); !got.After(old) {
		t.Errorf("the certificate still ends at %v", got)
	}
}

func TestChangingTheAuthority(t *testing.T) {
	c, next := newCluster(t), newCluster(t)
	node, both := c.load("writer"), next.writers(CAFile)+c.writers(CAFile)
	_, oldLink, err := handshake(c.load("reader").ClientTLS(), node.ServerTLS())
	c.expect(err, "")

	c.write("writer", CAFile, both)
	next.write("reader", CAFile, both)
	c.expect(node.Reload(), "")
	_, _, err = handshake(next.load("reader").ClientTLS(), node.ServerTLS())
	c.expect(err, "")
	must(node.Role(&oldLink))

	for _, file := range []string{CAFile, CertFile, KeyFile} {
		c.write("writer", file, next.writers(file))
	}
	c.expect(node.Reload(), "")
	_, err = node.Role(&oldLink)
	c.expect(err, "unknown authority")
}

func TestIssuingLosesNothing(t *testing.T) {
	c := newCluster(t)
	writer := Holder{Name: "writer", Role: model.Writer}
	c.expect(Init(c.dir, nil, time.Hour), "never overwritten")
	c.expect(c.Issue(c.path("reader"), writer, nil, time.Hour), "another kind")
	c.expect(c.Issue(c.path("new"), writer, []string{"writer-1:7401"}, time.Hour), "leave out any scheme and port")
	c.expect(c.Issue(c.path("new"), Holder{Name: "bob", Rights: []model.Right{"writer"}}, nil, time.Hour), "is none of")

	c.expect(c.Issue(c.path("writer"), writer, nil, time.Hour), "")
	c.expect(c.load("writer").current().pair.Leaf.VerifyHostname("writer-0.keelson.example"), "")
	if mode := must(os.Stat(c.path("writer", KeyFile))).Mode(); mode != 0o600 {
		t.Errorf("the key has mode %v", mode)
	}
}

func TestARenewalBringsBackNoAuthorityAndDropsNone(t *testing.T) {
	c, next := newCluster(t), newCluster(t)
	writer, both := Holder{Name: "writer", Role: model.Writer}, c.writers(CAFile)+next.writers(CAFile)
	c.write("writer", CAFile, both)
	c.expect(c.Issue(c.path("writer"), writer, nil, time.Hour), "")
	if c.writers(CAFile) != both {
		t.Error("the renewal changed whom the directory trusts")
	}
	for _, file := range []string{CAFile, CertFile, KeyFile} {
		c.write("writer", file, next.writers(file))
	}
	c.expect(c.Issue(c.path("writer"), writer, nil, time.Hour), "does not trust this authority")
	c.expect(next.Issue(c.path("writer"), writer, nil, time.Hour), "")
}

func TestNoRenewalGoesBackToARevokedName(t *testing.T) {
	c := newCluster(t)
	leaked := map[string]string{CertFile: c.writers(CertFile), KeyFile: c.writers(KeyFile)}
	node := c.load("writer")
	c.write("writer", RevokedFile, "Writer\n")
	c.expect(node.Reload(), "")
	c.expect(node.Problem(), "which revoked lists")
	c.expect(c.Issue(c.path("writer"), Holder{Name: "writer", Role: model.Writer}, nil, time.Hour), "another name")

	c.expect(c.Issue(c.path("writer"), Holder{Name: "writer-2027", Role: model.Writer}, nil, time.Hour), "")
	c.expect(errors.Join(node.Reload(), node.Problem()), "")
	for file, content := range leaked {
		c.write("writer", file, content)
	}
	c.expect(node.Reload(), "which revoked lists")
	if name := node.Holder().Name; name != "writer-2027" {
		t.Errorf("the node is now %q", name)
	}
}

func TestARenewalHidesAnEndingTokenOnlyUntilItIsShownAgain(t *testing.T) {
	node, now := newCluster(t).load("writer"), time.Now()
	old, renewed := Expiry{Name: "gateway", Expires: now.Add(time.Hour)}, Expiry{Name: "gateway", Expires: now.Add(1000 * time.Hour)}
	for i, step := range []struct {
		shown Expiry
		warns bool
	}{{old, true}, {renewed, false}, {old, true}, {renewed, true}} {
		now = now.Add(time.Second)
		node.noteUse(step.shown, now)
		if ending := node.Expiring(now, 24*time.Hour); len(ending) > 0 != step.warns {
			t.Errorf("after step %d these are ending: %v", i, ending)
		}
	}
}

func TestNoTokenHasTheAdminRight(t *testing.T) {
	c, operator := newCluster(t), Holder{Name: "operator", Rights: []model.Right{model.AdminRight}}
	_, err := c.Token(operator, time.Minute)
	c.expect(err, "needs a certificate")
	h := must(c.load("writer").Authenticate(bearing("Bearer " + must(c.token(operator, time.Minute)))))
	if h.May(model.AdminRight) || !h.May(model.ReadRight) || !h.May(model.IngestRight) {
		t.Errorf("one of an earlier release has %v", h.Rights)
	}
}
