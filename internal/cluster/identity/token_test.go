package identity

import (
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// The first release made testdata/release1, from an authority whose key was not kept.
func TestATokenOfTheFirstReleaseIsStillRead(t *testing.T) {
	credentials, err := Load("testdata/release1")
	if err != nil {
		t.Fatal(err)
	}
	got, err := verifyToken(credentials.Token(), credentials.current().authorities)
	if err != nil || got.Name != "gateway" || !got.May(model.IngestRight) || got.May(model.ReadRight) || got.Expires.Year() != 2028 {
		t.Errorf("got %+v, %v", got, err)
	}
}
