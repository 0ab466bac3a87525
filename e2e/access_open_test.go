package e2e_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// taken returns an error for a call that should have been refused, and was not.
func taken(refusal error) error {
	if refusal == nil {
		return errors.New("the token was taken")
	}
	return nil
}

func TestAReaderCannotUseATokenThatItWasShown(t *testing.T) {
	need.Long(t)
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	token := c.issue("token", "operator", "--right", "admin")
	operator, err := client.New(client.Config{URLs: local.URLs(c.Nodes(model.Reader)), TLS: c.outsider(), Token: token})
	c.check(err)
	defer operator.Close()
	_, err = operator.Tables(c.ctx())
	c.check(err)

	thief, err := client.New(client.Config{URLs: []string{c.leader().URL()}, Credentials: c.Credentials("reader"), Token: token})
	c.check(err)
	defer thief.Close()
	_, err = thief.Commit(c.ctx(), adding(foreignFile("wind", time.Now())))
	known.Bug(t, taken(err))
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
