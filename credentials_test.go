package keelson_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnEmbeddedReaderCommitsWithTheRightOfItsToken(t *testing.T) {
	need.Long(t)
	dir, config := t.TempDir(), loneWriter()
	check(identity.Init(dir, nil, time.Hour))
	var reader *keelson.Node
	for _, role := range []model.Role{model.Writer, model.Reader} {
		config.Name, config.Role, config.Dir, config.Credentials = string(role), role, newDir(), filepath.Join(dir, string(role))
		node, err := keelson.Open(t.Context(), config)
		check(err)
		defer run(node)()
		awaitReady(node)
		reader = node
	}
	denied := func(change model.Change, phrase string) {
		t.Helper()
		_, err := reader.Commit(t.Context(), change)
		if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Denied || !strings.Contains(refusal.Message, phrase) {
			t.Errorf("got %v, want a denial that says %q", err, phrase)
		}
	}
	change := model.Change{ID: model.NewID(), Add: []model.File{windFile()}}
	denied(change, "keelson issue token")

	authority, err := identity.OpenAuthority(filepath.Join(dir, identity.AuthorityDir))
	check(err)
	token, err := authority.Token(identity.Holder{Name: "mydb", Rights: []model.Right{model.IngestRight}}, 30*time.Minute)
	check(err)
	check(os.WriteFile(filepath.Join(config.Credentials, identity.TokenFile), []byte(token+"\n"), 0o600))
	saved, err := reader.Commit(t.Context(), change)
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		saved, err = reader.Commit(t.Context(), change) // until the directory is read again
	}
	check(err)
	listing, err := reader.List(t.Context(), model.Selection{Table: "wind", Span: model.AllTime()}, model.Freshness{MinIndex: saved.Index})
	if err != nil || len(listing.Files) != 1 {
		t.Fatalf("got %v, %v", listing, err)
	}
	denied(model.Change{ID: model.NewID(), Remove: listing.Files}, "admin right")
}
