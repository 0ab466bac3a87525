package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/model"
)

// validity is the flag of every command that makes a credential.
type validity struct {
	ValidFor time.Duration `default:"365d" help:"How long the credential is valid."`
}

// hosts is the flag of every command that makes a node's certificate.
type hosts struct {
	Host []string `placeholder:"HOST" help:"A name or IP address by which curl, browsers and InfluxDB clients reach the nodes; *.example.com works. Nodes and this program need none."`
}

type initCommand struct {
	Dir string `arg:"" optional:"" default:"keelson-credentials" type:"path" help:"A new directory for them."`
	hosts
	validity
}

func (c *initCommand) Run(console *Console) error {
	if err := identity.Init(c.Dir, c.Host, c.ValidFor); err != nil {
		return err
	}
	made := newTable(console.Out, "DIRECTORY", "USE")
	for _, role := range []model.Role{model.Writer, model.Reader, model.Compactor} {
		made.row(filepath.Join(c.Dir, string(role)), fmt.Sprintf("--credentials of every %s", role))
	}
	made.row(filepath.Join(c.Dir, identity.AdminDir), "--credentials of the operating commands")
	made.row(filepath.Join(c.Dir, identity.AuthorityDir), "--authority of keelson issue; keep it off the nodes")
	made.flush()
	return nil
}

type issueCommand struct {
	Token  issueToken  `cmd:"" help:"Print a token for a client."`
	Client issueClient `cmd:"" help:"Write a certificate for a client."`
	Node   issueNode   `cmd:"" help:"Write a certificate for the nodes of a role. They reload it by themselves."`

	Authority string `default:"keelson-credentials/authority" type:"path" env:"KEELSON_AUTHORITY" help:"The authority that keelson init made."`
	validity
}

func (c *issueCommand) certificate(console *Console, dir string, holder identity.Holder, hosts []string) error {
	authority, err := identity.OpenAuthority(c.Authority)
	if err != nil {
		return err
	}
	if err := authority.Issue(dir, holder, hosts, c.ValidFor); err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "Wrote the credential of %s to %s.\n", holder.Name, dir)
	return err
}

// grant is who a client is and what it may do.
type grant struct {
	Name  string   `arg:"" help:"Who it is for. The record of changes shows this name, and it is the name to revoke."`
	Right []string `required:"" placeholder:"RIGHT" help:"Any of read and ingest, or for a certificate admin."`
}

func (g grant) holder() identity.Holder {
	holder := identity.Holder{Name: g.Name}
	for _, right := range g.Right {
		holder.Rights = append(holder.Rights, model.Right(strings.ToLower(strings.TrimSpace(right))))
	}
	return holder
}

type issueToken struct {
	grant
	scopeFlags
}

func (c *issueToken) Run(issue *issueCommand, console *Console) error {
	scope, err := c.scope()
	if err != nil {
		return err
	}
	holder := c.holder()
	holder.Scope = scope
	authority, err := identity.OpenAuthority(issue.Authority)
	if err != nil {
		return err
	}
	token, err := authority.Token(holder, issue.ValidFor)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(console.Out, token)
	return err
}

type issueClient struct {
	grant
	Out string `required:"" type:"path" placeholder:"DIR" help:"The credential directory to write."`
}

func (c *issueClient) Run(issue *issueCommand, console *Console) error {
	return issue.certificate(console, c.Out, c.holder(), nil)
}

type issueNode struct {
	Role string `arg:"" help:"writer, reader or compactor."`
	Name string `help:"The name to revoke it by. The default is the name of the certificate that is renewed, or else the role."`
	Out  string `required:"" type:"path" placeholder:"DIR" help:"The credential directory to write. Renewing keeps the hosts of the certificate there, unless --host is given."`
	hosts
}

func (c *issueNode) Run(issue *issueCommand, console *Console) error {
	role := strings.ToLower(c.Role)
	return issue.certificate(console, c.Out, identity.Holder{Name: cmp.Or(c.Name, identity.NameIn(c.Out), role), Role: model.Role(role)}, c.Host)
}
