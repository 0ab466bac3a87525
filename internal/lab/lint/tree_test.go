package lint

import (
	"io/fs"
	"os"
	"path"
	"testing"
)

// repository is the root of the module.
var repository = os.DirFS("../../..")

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// files returns the files whose names match, outside hidden directories and other modules.
func files(t *testing.T, pattern string) (names []string) {
	t.Helper()
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		if entry.IsDir() {
			if _, err := fs.Stat(repository, path.Join(name, "go.mod")); err == nil || entry.Name()[0] == '.' {
				return fs.SkipDir
			}
		} else if match, _ := path.Match(pattern, entry.Name()); match {
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d files like %s: %v", len(names), pattern, err)
	}
	return names
}
