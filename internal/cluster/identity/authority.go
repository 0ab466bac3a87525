package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Two of the directories that Init makes. The others are named for the roles.
const (
	AuthorityDir = "authority"
	AdminDir     = "admin"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
)

var validHost = regexp.MustCompile(`^(\*\.)?[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)

// Authority signs a cluster's credentials. No node needs it.
type Authority struct {
	cert    *x509.Certificate
	key     *ecdsa.PrivateKey
	trusted []byte // all of its CAFile, which during a change of authority holds two certificates
}

// Init makes a new authority under dir, and beside it a credential directory for each role and one
// for an administrator. The nodes' certificates are valid for hosts and for loopback.
func Init(dir string, hosts []string, validFor time.Duration) error {
	holders := []Holder{{Name: AdminDir, Rights: []model.Right{model.AdminRight}}}
	for _, role := range roles {
		holders = append(holders, Holder{Name: string(role), Role: role})
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 { // any other trouble shows on writing
		return fmt.Errorf("%s is not empty, and credentials are never overwritten", dir)
	}
	a, err := newAuthority()
	if err != nil {
		return err
	}
	// Bad arguments fail the first of these, before anything is written.
	for _, h := range holders {
		if err := a.Issue(filepath.Join(dir, h.Name), h, hosts, validFor); err != nil {
			return err
		}
	}
	return writeDir(filepath.Join(dir, AuthorityDir), a.key, caKeyFile, map[string][]byte{CAFile: a.trusted})
}

func newAuthority() (*Authority, error) {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Keelson authority " + model.NewID().String()},
		NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		IsCA:     true, MaxPathLenZero: true,
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	a := &Authority{cert: template, key: key}
	if a.trusted, err = a.sign(template, key); err != nil {
		return nil, err
	}
	block, _ := pem.Decode(a.trusted)
	a.cert, err = x509.ParseCertificate(block.Bytes)
	return a, err
}

// OpenAuthority reads the authority that Init left in dir.
func OpenAuthority(dir string) (*Authority, error) {
	trusted, err := readText(filepath.Join(dir, CAFile))
	keyPEM, keyErr := readText(filepath.Join(dir, caKeyFile))
	if err != nil || keyErr != nil {
		return nil, fmt.Errorf("%s is not the %q directory that keelson init made: %w", dir, AuthorityDir, errors.Join(err, keyErr))
	}
	pair, err := tls.X509KeyPair(trusted, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("authority %s: %w", dir, err)
	}
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("authority %s: the key is not ECDSA", dir)
	}
	return &Authority{cert: pair.Leaf, key: key, trusted: trusted}, nil
}

// NameIn returns whom the certificate in a credential directory names, or nothing if there is none.
func NameIn(dir string) string {
	if leaf := leafIn(dir); leaf != nil {
		return leaf.Subject.CommonName
	}
	return ""
}

func leafIn(dir string) *x509.Certificate {
	pair, _ := tls.LoadX509KeyPair(filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile)) // a damaged one is replaced
	return pair.Leaf
}

// Issue writes a credential directory for h. It renews one that is there, but only for the same role,
// and keeps its hosts unless others are given. It never changes whom a directory trusts.
func (a *Authority) Issue(dir string, h Holder, hosts []string, validFor time.Duration) error {
	notAfter, err := a.expiry(h, validFor)
	if err != nil {
		return err
	}
	trusted, err := a.trustedIn(dir, h)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: h.Name, OrganizationalUnit: h.units()},
		NotAfter:    notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if err := addHosts(template, append([]string{"localhost", "127.0.0.1", "::1"}, hosts...)); err != nil {
		return err
	}
	if old := leafIn(dir); old != nil {
		if was, _ := holderOf(old); was.Role != h.Role || was.Name == "" {
			return fmt.Errorf("%s holds a certificate of another kind, for %q", dir, old.Subject)
		}
		if len(hosts) == 0 {
			template.DNSNames, template.IPAddresses = old.DNSNames, old.IPAddresses
		}
	}
	if h.Role != "" {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	} else {
		template.DNSNames, template.IPAddresses = nil, nil // a client is never a server
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	cert, err := a.sign(template, key)
	if err != nil {
		return err
	}
	return writeDir(dir, key, KeyFile, map[string][]byte{CAFile: trusted, CertFile: cert})
}

// trustedIn returns the CAFile for a directory: its own, if it has one. It refuses a credential that the directory
// would turn away, since the nodes that get it would lose their peers, or trust a replaced authority again.
func (a *Authority) trustedIn(dir string, h Holder) ([]byte, error) {
	f, err := readFiles(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return a.trusted, nil
	}
	if err != nil {
		return nil, err
	}
	if revoked, _ := parseRevoked(f.revoked); revoked[strings.ToLower(h.Name)] {
		return nil, fmt.Errorf("%s lists %q: give the credential another name", filepath.Join(dir, RevokedFile), h.Name)
	}
	m, err := parse(files{ca: f.ca})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	if !slices.ContainsFunc(m.authorities, a.cert.Equal) {
		return nil, fmt.Errorf("%s does not trust this authority, which may have been replaced: name the present one with --authority", dir)
	}
	return []byte(f.ca), nil
}

// expiry checks a request for a credential. None outlives its authority.
func (a *Authority) expiry(h Holder, validFor time.Duration) (time.Time, error) {
	if validFor <= 0 {
		return time.Time{}, fmt.Errorf("a credential must be valid for some time, not %v", validFor)
	}
	if owner := strings.ToLower(h.Name); h.Role == "" && (slices.Contains(roles, model.Role(owner)) || owner == AdminDir && !h.May(model.AdminRight)) {
		return time.Time{}, fmt.Errorf("%q is the name of the %s certificate that keelson init makes, and to revoke one would revoke both: choose another name", h.Name, owner)
	}
	return time.Now().Add(min(validFor, time.Until(a.cert.NotAfter))), h.validate()
}

func (a *Authority) sign(template *x509.Certificate, key *ecdsa.PrivateKey) ([]byte, error) {
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-backdate), true
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key.Public(), a.key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), err
}

func addHosts(cert *x509.Certificate, hosts []string) error {
	for _, text := range hosts {
		host := strings.ToLower(strings.TrimSpace(text))
		switch ip := net.ParseIP(strings.Trim(host, "[]")); {
		case ip != nil:
			cert.IPAddresses = append(cert.IPAddresses, ip)
		case validHost.MatchString(host):
			cert.DNSNames = append(cert.DNSNames, host)
		case host != "":
			return fmt.Errorf("host %q is not a DNS name or an IP address (leave out any scheme and port)", text)
		}
	}
	return nil
}

// writeDir replaces files one at a time. A node that reads between two of them finds a key that
// does not match, keeps what it has, and reads again.
func writeDir(dir string, key *ecdsa.PrivateKey, keyName string, files map[string][]byte) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	files[keyName] = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, content := range files {
		path, mode := filepath.Join(dir, name), fs.FileMode(0o644)
		if name == keyName {
			mode = 0o600
		}
		if err := os.WriteFile(path+".new", content, mode); err != nil {
			return err
		}
		if err := os.Rename(path+".new", path); err != nil {
			return err
		}
	}
	return nil
}
