package e2e_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// taken returns an error for a call that should have been refused, and was not.
func taken(refusal error) error {
	if refusal == nil {
		return errors.New("the token was taken")
	}
	return nil
}

func TestAReaderCannotWriteWithATokenThatItWasShown(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, TLS: true})
	token := c.issue("token", "gateway", "--right", "ingest")
	reader, err := client.New(client.Config{URLs: []string{c.leader().URL()}, Credentials: c.Credentials("reader"), Token: token})
	c.check(err)
	defer reader.Close()
	_, err = reader.Commit(c.ctx(), adding(foreignFile("wind", time.Now())))
	known.Needs(t, known.TokensAreTheirHolders, taken(err))
}

func TestAReaderCannotAdministerWithATokenThatItWasShown(t *testing.T) {
	released := fromLevel(t, level.Six).released // This build issues no token with the admin right.
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	issued := run(t, c.Environ(), released, "issue", "token", "operator", "--right", "admin", "--authority", c.Credentials(identity.AuthorityDir))
	token := strings.TrimSpace(issued.expect(t, 0).out)
	operator, err := client.New(client.Config{URLs: local.URLs(c.Nodes(model.Reader)), TLS: c.outsider(), Token: token})
	c.check(err)
	defer operator.Close()
	_, err = operator.Tables(c.ctx())
	c.check(err)

	thief, err := client.New(client.Config{URLs: []string{c.leader().URL()}, Credentials: c.Credentials("reader"), Token: token})
	c.check(err)
	defer thief.Close()
	c.write("wind", readings(hoursAgo(1), 1))
	_, removal := thief.Commit(c.ctx(), model.Change{ID: model.NewID(), Remove: c.files("wind")})
	_, drop := thief.Maintenance.DropTable(c.ctx(), connect.NewRequest(&api.DropTableRequest{Id: model.NewID().String(), Table: "wind"}))
	if model.ReasonOf(removal) != model.Denied || connect.CodeOf(drop) != connect.CodePermissionDenied {
		t.Errorf("a removal gave %v, and a drop %v", removal, drop)
	}
}

func TestARevocationReachesANodeThatMissedTheFile(t *testing.T) {
	need.Long(t)
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	atWriter, atReader := c.tokenClient(model.ReadRight, c.leader()), c.tokenClient(model.ReadRight, c.Nodes(model.Reader)...)
	c.check(os.WriteFile(filepath.Join(c.Credentials("writer"), identity.RevokedFile), []byte("has-read\n"), 0o600))
	c.eventually("the writer refuses the token", func(ctx context.Context) error {
		_, err := atWriter.Tables(ctx)
		return taken(err)
	})
	time.Sleep(3 * time.Second)
	_, err := atReader.Tables(c.ctx())
	if model.ReasonOf(err) != model.Unauthenticated {
		t.Errorf("the reader answers with %v", err)
	}
	c.check(os.WriteFile(filepath.Join(c.Credentials("writer"), identity.RevokedFile), nil, 0o600))
	c.eventually("the reader takes the token again", func(ctx context.Context) error {
		_, err := atReader.Tables(ctx)
		return err
	})
}
