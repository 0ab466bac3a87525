package identity

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestARevokedNameOutlastsDamageToItsFile(t *testing.T) {
	for content, problem := range map[string]string{
		strings.Repeat("\x00", 6):               "damaged",
		"alice" + "b\x00o\x00b\x00\r\x00\n\x00": "",
		"bob" + "a\x00l\x00i\x00c\x00e\x00":     "",
		"alice" + "\xff\xfeb\x00o\x00b\x00":     "",
		"alice\x00":                             "",
	} {
		c := newCluster(t)
		c.write("writer", RevokedFile, "alice")
		node := c.load("writer")
		c.write("writer", RevokedFile, content)
		c.expect(node.Reload(), problem)
		_, err := node.Authenticate(bearing("Bearer " + must(c.Token(alice, time.Hour))))
		c.expect(err, `"alice" is revoked`)
	}
}

func TestANameThatAWriterTellsCountsUntilItIsTakenBack(t *testing.T) {
	c := newCluster(t)
	c.write("reader", RevokedFile, "bob")
	node, r := c.load("reader"), bearing("Bearer "+must(c.Token(alice, time.Hour)))
	told := node.Revocations()
	told.Hear("w1", []string{"alice", "writer"})
	told.Hear("w2", nil)
	_, err := node.Authenticate(r)
	c.expect(err, `"alice" is revoked`)
	if !slices.Equal(told.Own(), []string{"bob"}) || !slices.Equal(told.All(), []string{"alice", "bob", "writer"}) {
		t.Errorf("it has %q of its own, and %q in all", told.Own(), told.All())
	}
	if node.Disowns(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{c.load("writer").current().pair.Leaf}}) {
		t.Error("it has cut itself off from the writers")
	}
	told.Hear("w1", nil)
	must(node.Authenticate(r))
}
