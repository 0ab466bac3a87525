package identity

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// reloadEvery is how old the files may be when a credential is used.
const reloadEvery = time.Second

// Credentials is a credential directory, kept current. It is safe for concurrent use.
type Credentials struct {
	dir      string
	material atomic.Pointer[material]
	readAt   atomic.Pointer[time.Time]

	mu      sync.Mutex // held while reloading
	problem atomic.Pointer[error]
	// used holds the use of each token and certificate, by its Expiry.
	used sync.Map

	revocations Revocations
}

// Load reads a credential directory. A client with a token needs only CAFile in it.
func Load(dir string) (*Credentials, error) {
	c := &Credentials{dir: dir}
	if err := c.Reload(); c.material.Load() == nil {
		return nil, err
	}
	return c, nil
}

// Reload reads the directory now. If that fails, the last good version stays in use, and the names that
// are newly revoked count beside it. A bad line among those is an error too, but the rest is then in use.
func (c *Credentials) Reload() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readAt.Store(new(time.Now()))
	err := c.load()
	if err != nil {
		err = fmt.Errorf("credentials in %s: %w", c.dir, err)
	}
	c.problem.Store(&err)
	return err
}

func (c *Credentials) load() error {
	old := c.material.Load()
	f, err := readFiles(c.dir)
	if err != nil {
		return err
	}
	if old != nil {
		names, _ := parseRevoked(f.revoked) // parse reports a bad line
		old.revokedSince.Store(&names)
		c.revocations.setOwn(old.revoked, names)
		if old.source == f {
			return old.badLine
		}
	}
	m, err := parse(f)
	if err != nil {
		return err
	}
	if old != nil && m.holder.Role != old.holder.Role {
		return fmt.Errorf("%s is no longer for the role %q, and a role never changes", CertFile, old.holder.Role)
	}
	if old != nil && f.cert != old.source.cert && m.revokes(m.holder.Name) {
		return fmt.Errorf("%s is for %q, which %s lists", CertFile, m.holder.Name, RevokedFile)
	}
	if old != nil && m.badLine != nil { // The line may be a name that was revoked until now.
		maps.Copy(m.revoked, old.revoked)
	}
	m.told = &c.revocations
	c.revocations.setOwn(m.revoked, nil)
	c.material.Store(m)
	return m.badLine
}

// current makes one caller each reloadEvery read the files. The others do not wait for it.
func (c *Credentials) current() *material {
	if at := c.readAt.Load(); time.Since(*at) > reloadEvery && c.readAt.CompareAndSwap(at, new(time.Now())) {
		_ = c.Reload() // Problem reports it
	}
	return c.material.Load()
}

// Problem says why the files on disk are not the ones in use, or why peers will turn those away.
func (c *Credentials) Problem() error {
	m := c.current()
	if err := *c.problem.Load(); err != nil || !m.revokes(m.holder.Name) {
		return err
	}
	return fmt.Errorf("credentials in %s: the certificate is for %q, which %s lists", c.dir, m.holder.Name, RevokedFile)
}

// Revocations returns the way to exchange revoked names with other nodes.
func (c *Credentials) Revocations() *Revocations { return &c.revocations }

// Holder returns whom the certificate names. It is zero if there is none.
func (c *Credentials) Holder() Holder { return c.current().holder }

// Token returns the content of TokenFile, if there is one.
func (c *Credentials) Token() string { return strings.TrimSpace(c.current().source.token) }

// Expires returns when the certificate does. It is zero if there is none.
func (c *Credentials) Expires() time.Time {
	if leaf := c.current().pair.Leaf; leaf != nil {
		return leaf.NotAfter
	}
	return time.Time{}
}

// ServerTLS returns the configuration for a node's listener. A client certificate is optional,
// since a client may bring a token instead.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		m := c.current()
		return &tls.Config{
			MinVersion:   tls.VersionTLS12,
			Certificates: []tls.Certificate{m.pair},
			ClientAuth:   tls.VerifyClientCertIfGiven,
			ClientCAs:    m.roots,
			NextProtos:   []string{"h2", "http/1.1"},
			VerifyConnection: func(state tls.ConnectionState) error {
				_ = c.checkShown(&state) // Each request is refused by itself, with the reason.
				return nil
			},
		}, nil
	}}
}

// ClientTLS returns the configuration for dialling a node. It accepts any node of this cluster at
// any address, because autoscaled nodes share a certificate and no address is known in advance.
func (c *Credentials) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection checks the chain, and the role in place of the host name
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := c.Role(&state)
			return err
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current().pair, nil
		},
	}
}

// LinkTLS is ClientTLS for one link between nodes. A learner's also refuses the link once its own certificate is
// renewed, so that it dials again, and the writers learn of that.
func (c *Credentials) LinkTLS() *tls.Config {
	config, shown := c.ClientTLS(), c.current()
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if shown.holder.Role != model.Writer && c.current().source.cert != shown.source.cert {
			return errors.New("this node's certificate was renewed")
		}
		return verify(state)
	}
	return config
}

// WriterTLS is ClientTLS for a caller that will show a token. It accepts only a writer: a reader may have taken
// a dead writer's address.
func (c *Credentials) WriterTLS() *tls.Config {
	config := c.ClientTLS()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		role, err := c.Role(&state)
		if err == nil && role != model.Writer {
			return fmt.Errorf("the node is a %s, and not a writer", role)
		}
		return err
	}
	return config
}

// Role returns the role of the node at the other end of a connection.
func (c *Credentials) Role(state *tls.ConnectionState) (model.Role, error) {
	h, err := c.current().peer(state)
	if err == nil && h.Role == "" {
		err = fmt.Errorf("the certificate of %q is a client's, not a node's", h.Name)
	}
	return h.Role, err
}

// Disowns reports whether the certificate on an accepted connection has since expired or been revoked, or its
// authority dropped.
func (c *Credentials) Disowns(state *tls.ConnectionState) bool {
	return c.checkShown(state) != nil
}

// checkShown notes the use of a sound certificate. A writer's links keep its old one, so only that writer can tell of its own.
func (c *Credentials) checkShown(state *tls.ConnectionState) error {
	h, err := c.current().peer(state)
	if err == nil && h.Role != model.Writer {
		c.noteUse(Expiry{Name: h.Name, Expires: state.PeerCertificates[0].NotAfter, Certificate: true, Role: h.Role}, time.Now())
	}
	return err
}

// Authenticate returns who sent a request: the holder of its token or, if it has none, of its
// certificate.
func (c *Credentials) Authenticate(r *http.Request) (Holder, error) {
	m := c.current()
	if r.Header.Get("Authorization") == "" {
		if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 {
			return Holder{}, errors.New("this node needs a client certificate or a token")
		}
		return m.peer(r.TLS)
	}
	token, err := tokenIn(r)
	if err != nil {
		return Holder{}, err
	}
	known, ok := m.tokens.Load(token)
	if !ok {
		if known, err = verifyToken(token, m.authorities); err != nil {
			return Holder{}, err
		}
		m.tokens.Store(token, known)
	}
	shown := known.(claims)
	c.noteUse(Expiry{Name: shown.Name, Expires: shown.Expires, Claims: shown.body}, time.Now())
	if c.revocations.InDoubt() {
		return Holder{}, ErrInDoubt
	}
	return m.admit(shown.Holder, shown.Expires)
}

// Expiry says when a holder's token or certificate ends.
type Expiry struct {
	Name        string
	Expires     time.Time
	Certificate bool
	// Role is empty for a client.
	Role model.Role
	// Claims is what a token says of its holder, in a form that can be compared.
	Claims string
}

// Holder returns that of a token, with its rights and its scope.
func (e Expiry) Holder() (h Holder) {
	_ = json.Unmarshal([]byte(e.Claims), &h) // They were read when the token was verified.
	return h
}

// inUse returns how lately it must have been shown for its end to matter. A node's links show theirs each second.
func (e Expiry) inUse() time.Duration {
	if e.Role != "" {
		return 10 * time.Second
	}
	return 15 * time.Minute
}

// lineage is the same for a credential and its renewal.
func (e Expiry) lineage() Expiry {
	e.Expires, e.Claims = time.Time{}, ""
	return e
}

// use is when a token was first and last shown.
type use struct{ first, last time.Time }

func (c *Credentials) noteUse(token Expiry, now time.Time) {
	if earlier, known := c.used.LoadOrStore(token, use{now, now}); known {
		c.used.Store(token, use{earlier.(use).first, now})
	}
}

// Expiring returns the tokens and certificates in use that end within some time, or have ended, the soonest first. A renewal
// ends the warning, unless the old token is shown again: some other holder of the name has then missed it.
func (c *Credentials) Expiring(now time.Time, within time.Duration) (ending []Expiry) {
	uses, newest := map[Expiry]use{}, map[Expiry]time.Time{}
	for key, value := range c.used.Range {
		if token, u := key.(Expiry), value.(use); now.Sub(u.last) > token.inUse() {
			c.used.Delete(key)
		} else if uses[token] = u; u.first.After(newest[token.lineage()]) {
			newest[token.lineage()] = u.first
		}
	}
	for token, u := range uses {
		if token.Expires.Sub(now) < within && !u.last.Before(newest[token.lineage()]) {
			ending = append(ending, token)
		}
	}
	slices.SortFunc(ending, func(a, b Expiry) int { return cmp.Or(a.Expires.Compare(b.Expires), cmp.Compare(a.Name, b.Name)) })
	return ending
}

// tokenIn reads a token as gRPC clients (Bearer), InfluxDB clients (Token) and browsers (Basic,
// as the password) send it.
func tokenIn(r *http.Request) (string, error) {
	if _, password, ok := r.BasicAuth(); ok {
		return strings.TrimSpace(password), nil
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") && !strings.EqualFold(scheme, "Token") {
		return "", errors.New(`the Authorization header is not "Bearer TOKEN" or "Token TOKEN"`)
	}
	return strings.TrimSpace(token), nil
}
