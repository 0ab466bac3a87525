package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOfTwoBackupsUnderOneNameTheFirstToFinishStays(t *testing.T) {
	dir := t.TempDir()
	command := backupCommand{File: filepath.Join(dir, "nightly.backup")}
	publish := func(content string) error {
		partial := filepath.Join(dir, content)
		if err := os.WriteFile(partial, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return command.publish(partial)
	}
	if err := publish("quick"); err != nil {
		t.Fatal(err)
	}
	if err := publish("slow"); err == nil || !strings.Contains(err.Error(), "never replaces") {
		t.Errorf("the second got %v", err)
	}
	if content, err := os.ReadFile(command.File); string(content) != "quick" {
		t.Errorf("the file holds %q: %v", content, err)
	}
}
