package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// files is the content of a credential directory. A file that is absent is empty.
type files struct{ ca, cert, key, revoked, token string }

func readFiles(dir string) (files, error) {
	var f files
	for name, into := range map[string]*string{CAFile: &f.ca, CertFile: &f.cert, KeyFile: &f.key, RevokedFile: &f.revoked, TokenFile: &f.token} {
		content, err := readText(filepath.Join(dir, name))
		if err != nil && (name == CAFile || !errors.Is(err, fs.ErrNotExist)) {
			return files{}, err
		}
		*into = string(content)
	}
	return f, nil
}

// readText drops the byte order mark that some editors add.
func readText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.TrimPrefix(content, []byte("\uFEFF")), err
}

// material is one version of a credential directory, parsed.
type material struct {
	source      files
	authorities []*x509.Certificate
	roots       *x509.CertPool
	revoked     map[string]bool // by lower-case name
	// badLine names a line of RevokedFile that is no name. It is reported, and stops nothing else.
	badLine error
	// revokedSince holds the names in a later version that cannot be used as a whole.
	revokedSince atomic.Pointer[map[string]bool]
	// told is nil unless the material is that of Credentials.
	told   *Revocations
	pair   tls.Certificate // empty for a client that has only a token
	holder Holder
	// tokens spares a signature check on each request. It holds only tokens that the authority
	// signed, which bounds it.
	tokens sync.Map // token to claims
}

func parse(f files) (*material, error) {
	m := &material{source: f, roots: x509.NewCertPool()}
	for block, rest := pem.Decode([]byte(f.ca)); block != nil; block, rest = pem.Decode(rest) {
		ca, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", CAFile, err)
		}
		m.authorities = append(m.authorities, ca)
		m.roots.AddCert(ca)
	}
	if len(m.authorities) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", CAFile)
	}
	m.revoked, m.badLine = parseRevoked(f.revoked)
	if f.cert == "" && f.key == "" {
		return m, nil
	}
	var err error
	if m.pair, err = tls.X509KeyPair([]byte(f.cert), []byte(f.key)); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", CertFile, KeyFile, err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(m.pair.Certificate...))
	if err == nil {
		_, err = m.verify(chain, x509.ExtKeyUsageClientAuth)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w%s", CertFile, err, adviceOn(err))
	}
	m.holder, err = holderOf(m.pair.Leaf)
	return m, err
}

// adviceOn is for the usual faults of a certificate that another authority has issued.
func adviceOn(err error) string {
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
		return fmt.Sprintf("; put its authority in %s, and any intermediate certificates behind it in %s", CAFile, CertFile)
	}
	if invalid, is := errors.AsType[x509.CertificateInvalidError](err); is && invalid.Reason == x509.IncompatibleUsage {
		return "; its extended key usage must include clientAuth, and for a node serverAuth too"
	}
	return ""
}

// verify checks a leaf, followed by its intermediates, against the authorities.
func (m *material) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: m.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return chain[0].Verify(options)
}

// ErrExpired marks a credential whose only fault is that its time has passed.
var ErrExpired = errors.New("expired")

// admit applies the checks whose outcome can change while a connection stays open.
func (m *material) admit(h Holder, expires time.Time) (Holder, error) {
	if m.revokes(h.Name) {
		return Holder{}, fmt.Errorf("the credential of %q is revoked", h.Name)
	}
	if m.told.revoke(h) {
		return Holder{}, fmt.Errorf("the credential of %q is revoked by a writer's file", h.Name)
	}
	if time.Now().After(expires) {
		return Holder{}, fmt.Errorf("the credential of %q %w at %s", h.Name, ErrExpired, expires.UTC().Format(time.RFC3339))
	}
	return h, nil
}

// trusts reports whether one of the chains ends at a current authority.
func (m *material) trusts(chains [][]*x509.Certificate) bool {
	return slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool {
		return slices.ContainsFunc(m.authorities, chain[len(chain)-1].Equal)
	})
}

func (m *material) revokes(name string) bool {
	name = strings.ToLower(name)
	since := m.revokedSince.Load()
	return m.revoked[name] || since != nil && (*since)[name]
}

// peer names the other end of a connection that either of this package's configurations made.
func (m *material) peer(state *tls.ConnectionState) (Holder, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Holder{}, errors.New("no certificate was presented")
	}
	// A connection that this end dialled has no verified chains, and one that it accepted may
	// have outlived its authority.
	if !m.trusts(state.VerifiedChains) {
		if _, err := m.verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth); err != nil {
			return Holder{}, err
		}
	}
	h, err := holderOf(state.PeerCertificates[0])
	if err != nil {
		return Holder{}, err
	}
	return m.admit(h, state.PeerCertificates[0].NotAfter)
}
