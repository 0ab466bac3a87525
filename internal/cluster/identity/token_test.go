package identity

import (
	"net/http"
	"testing"
	"time"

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

func TestNoClientGetsTheNameOfTheClustersOwnCertificates(t *testing.T) {
	c := newCluster(t)
	for _, name := range []string{"writer", "Reader", "compactor", "admin"} {
		holder := Holder{Name: name, Rights: []model.Right{model.IngestRight}}
		_, err := c.Token(holder, time.Hour)
		c.expect(err, "would revoke both")
		c.expect(c.Issue(t.TempDir(), holder, nil, time.Hour), "would revoke both")
	}
}

func TestANodeTakesNoTokenUntilItKnowsTheRevokedNames(t *testing.T) {
	c := newCluster(t)
	node, token := c.load("reader"), must(c.Token(Holder{Name: "grafana", Rights: []model.Right{model.ReadRight}}, time.Hour))
	for _, doubt := range []bool{true, false} {
		node.Revocations().SetDoubt(doubt)
		if _, err := node.Authenticate(&http.Request{Header: http.Header{"Authorization": {"Token " + token}}}); (err != nil) != doubt {
			t.Errorf("in doubt: %v; got %v", doubt, err)
		}
	}
}
