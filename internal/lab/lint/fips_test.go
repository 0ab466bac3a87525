package lint

import (
	"regexp"
	"strings"
	"testing"
)

// Under GODEBUG=fips140=only these algorithms panic, on whatever rare path uses them.
func TestOnlyChecksumsUseAnAlgorithmThatFIPS140Forbids(t *testing.T) {
	forbidden := regexp.MustCompile(`"(crypto/(md5|sha1|des|rc4|dsa)|golang\.org/x/crypto/[^"]*)"`)
	for _, name := range files(t, "*.go") {
		exempt := strings.HasSuffix(name, "_test.go") || name == "internal/storage/bucket/checksum.go"
		if found := forbidden.FindString(read(t, name)); found != "" && !exempt {
			t.Errorf("%s imports %s: for a checksum, use bucket.NewMD5 or bucket.NewSHA1", name, found)
		}
	}
}
