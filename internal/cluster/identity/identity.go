// Package identity issues and checks a cluster's credentials.
//
// One authority signs everything: a certificate for each node role, and certificates or tokens for
// clients. A certificate's common name is its holder's name, and its organizational units are the
// holder's role or rights. Nodes need only the authority's certificate to check any of them.
package identity

import (
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// The files of a credential directory, named as in a Kubernetes TLS secret.
const (
	CAFile   = "ca.crt"
	CertFile = "tls.crt"
	KeyFile  = "tls.key"
	// RevokedFile is optional. It lists, one to a line, the names that a node turns away.
	RevokedFile = "revoked"
	// TokenFile is optional. It holds the token with which a reader or compactor commits the changes
	// of the program that embeds it.
	TokenFile = "token"

	caKeyFile = "ca.key"
)

var (
	roles     = []model.Role{model.Writer, model.Reader, model.Compactor}
	rights    = []model.Right{model.ReadRight, model.IngestRight, model.AdminRight}
	validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9@._-]{0,63}$`)
)

// Holder is whoever a credential was issued to: a node with a role, or a client with rights.
type Holder struct {
	Name   string        `json:"name"`
	Role   model.Role    `json:"-"`
	Rights []model.Right `json:"rights"`
	// Scope is zero for all but a token.
	Scope model.Scope `json:"scope,omitzero"`
}

// May reports whether the holder has a right. As a client, a node may only read.
func (h Holder) May(right model.Right) bool {
	if h.Role != "" {
		return right == model.ReadRight
	}
	return slices.Contains(h.Rights, right) || slices.Contains(h.Rights, model.AdminRight)
}

func (h Holder) validate() error {
	if !validName.MatchString(h.Name) {
		return fmt.Errorf("name %.80q is not 1 to 64 letters, digits and @._- that start with a letter or digit", h.Name)
	}
	if (h.Role == "") == (len(h.Rights) == 0) {
		return errors.New("a credential holds either a node's role or a client's rights")
	}
	if h.Role != "" && !slices.Contains(roles, h.Role) {
		return fmt.Errorf("role %q is none of %v", h.Role, roles)
	}
	for _, right := range h.Rights {
		if !slices.Contains(rights, right) {
			return fmt.Errorf("right %q is none of %v", right, rights)
		}
	}
	return h.Scope.Validate()
}

func (h Holder) units() []string {
	if h.Role != "" {
		return []string{string(h.Role)}
	}
	var units []string
	for _, right := range h.Rights {
		units = append(units, string(right))
	}
	return units
}

func holderOf(cert *x509.Certificate) (Holder, error) {
	h := Holder{Name: cert.Subject.CommonName}
	units := cert.Subject.OrganizationalUnit
	if len(units) == 1 && slices.Contains(roles, model.Role(units[0])) {
		h.Role = model.Role(units[0])
	} else {
		for _, unit := range units {
			h.Rights = append(h.Rights, model.Right(unit))
		}
	}
	if err := h.validate(); err != nil {
		return Holder{}, fmt.Errorf("certificate %.200q: %w; its subject must have its holder's name as CN, and as OU just one of the roles %v or some of the rights %v",
			cert.Subject.String(), err, roles, rights)
	}
	return h, nil
}
