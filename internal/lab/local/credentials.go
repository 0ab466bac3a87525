package local

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
)

const credentialLife = 365 * 24 * time.Hour

// Credentials returns the credential directory of a role, identity.AdminDir or
// identity.AuthorityDir. It is empty unless the cluster has TLS.
func (c *Cluster) Credentials(holder string) string {
	if !c.config.TLS {
		return ""
	}
	return filepath.Join(c.config.Dir, "credentials", holder)
}

// ClientTLS returns an administrator's configuration. It is nil unless the cluster has TLS.
func (c *Cluster) ClientTLS() *tls.Config {
	if c.admin == nil {
		return nil
	}
	return c.admin.ClientTLS()
}

// layOutCredentials makes the authority, unless the directory has one, and the cluster's own client.
func (c *Cluster) layOutCredentials() (err error) {
	transport := &http.Transport{}
	c.HTTP = &http.Client{Transport: transport}
	if !c.config.TLS {
		return nil
	}
	if _, err := os.Stat(c.Credentials(identity.AuthorityDir)); errors.Is(err, fs.ErrNotExist) {
		if err := identity.Init(c.Credentials(""), nil, credentialLife); err != nil {
			return err
		}
	}
	c.admin, err = identity.Load(c.Credentials(identity.AdminDir))
	transport.TLSClientConfig = c.ClientTLS()
	return err
}
