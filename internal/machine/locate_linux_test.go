package machine

import (
	"os"
	"path/filepath"
	"testing"
)

func TestACopyOfAFileIsLocatedElsewhere(t *testing.T) {
	original, copied := filepath.Join(t.TempDir(), "lock"), filepath.Join(t.TempDir(), "lock")
	for _, path := range []string{original, copied} {
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if first := Locate(original); first != Locate(original) || first == Locate(copied) {
		t.Errorf("%s, then %s, and the copy %s", first, Locate(original), Locate(copied))
	}
}
