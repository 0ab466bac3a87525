package identity

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
)

func TestARevokedNameOutlastsDamageToItsFile(t *testing.T) {
	for content, problem := range map[string]string{
		strings.Repeat("\x00", 6):               "damaged",
		"alice" + "b\x00o\x00b\x00\r\x00\n\x00": "",
		"bob" + "a\x00l\x00i\x00c\x00e\x00":     "",
		"alice" + "\xff\xfeb\x00o\x00b\x00":     "",
		inUTF16(binary.BigEndian, "alice"):      "",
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
	told.Hear("w1", 1, 1, []string{"alice", "writer"})
	told.Hear("w2", 2, 1, nil)
	_, err := node.Authenticate(r)
	c.expect(err, `"alice" is revoked`)
	if !slices.Equal(told.Own(), []string{"bob"}) || !slices.Equal(told.All(), []string{"alice", "bob", "writer"}) {
		t.Errorf("it has %q of its own, and %q in all", told.Own(), told.All())
	}
	if node.Disowns(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{c.load("writer").current().pair.Leaf}}) {
		t.Error("it has cut itself off from the writers")
	}
	told.Hear("w1", 1, 2, nil)
	must(node.Authenticate(r))
}

func inUTF16(order binary.AppendByteOrder, text string) string {
	var encoded []byte
	for _, unit := range utf16.Encode([]rune(text)) {
		encoded = order.AppendUint16(encoded, unit)
	}
	return string(encoded)
}

func TestACommentRevokesNobodyInAnyEncoding(t *testing.T) {
	encodings := func(text string) []string {
		return []string{text, inUTF16(binary.LittleEndian, text), inUTF16(binary.LittleEndian, "\uFEFF"+text), inUTF16(binary.BigEndian, "\uFEFF"+text)}
	}
	check := func(text string, want ...string) {
		names, err := parseRevoked(text)
		got := slices.Sorted(maps.Keys(names))
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%q revokes %q, with the error %v", text, got, err)
		}
	}
	// In UTF-16, these have the bytes of letters, of line ends and of zero.
	for _, comment := range []string{" use new", " 改用new", "改用new", "上new", "不 new", "一new", "😊new", "改用"} {
		for _, end := range []string{"\n", "\r\n"} {
			for _, text := range slices.Concat(encodings("old #"+comment+end), encodings("#"+comment+end+end+"old"+end)) {
				check(text, "old")
				check("bob"+end+text, "bob", "old")
				check(text+"bob"+end, "bob", "old")
				check(text+end+"bob", "bob", "old")
				for _, appended := range encodings("bob" + end) {
					check(text+appended, "bob", "old")
				}
			}
		}
	}
}
