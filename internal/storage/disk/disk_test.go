package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// describe returns all that a directory holds.
func describe(files FS, path string) string {
	names, err := files.List(path)
	if err != nil {
		data, _ := ReadFile(files, path)
		return string(data)
	}
	for i, name := range names {
		names[i] += "=" + describe(files, filepath.Join(path, name))
	}
	return fmt.Sprint(names)
}

func TestMemoryAnswersAsTheOSDoes(t *testing.T) {
	paths := rapid.SampledFrom([]string{"a", "b", "d", "d/a", "d/b"})
	rapid.Check(t, func(r *rapid.T) {
		root, memory := t.TempDir(), NewMemory()
		must(t, MakeDir(memory, root))
		for range 30 {
			path, other := filepath.Join(root, paths.Draw(r, "path")), filepath.Join(root, paths.Draw(r, "other"))
			offset, size := rapid.Int64Range(0, 3*pageSize).Draw(r, "offset"), rapid.IntRange(0, 2*pageSize).Draw(r, "size")
			change := func(f File, err error) error {
				if err != nil {
					return err
				}
				_, err = f.WriteAt(bytes.Repeat([]byte{byte(size)}, size), offset)
				if size%2 == 0 {
					err = errors.Join(err, f.Truncate(int64(size)))
				}
				return errors.Join(err, f.Sync(), f.Close())
			}
			call := rapid.SampledFrom([]func(FS) error{
				func(files FS) error { return change(files.Create(path)) },
				func(files FS) error { return change(files.Open(path)) },
				func(files FS) error { return files.Mkdir(path) },
				func(files FS) error { return files.Remove(path) },
				func(files FS) error { return files.SyncDir(path) },
				func(files FS) error {
					if strings.HasPrefix(other, path) {
						return nil
					}
					return files.Rename(path, other)
				},
			}).Draw(r, "call")
			if want, got := call(OS{}), call(memory); (want == nil) != (got == nil) {
				r.Fatalf("the OS answers %v, and memory %v", want, got)
			}
			if describe(OS{}, root) != describe(memory, root) {
				r.Fatal("the contents differ")
			}
		}
	})
}

func TestWriteFileIsAtomicAndDurable(t *testing.T) {
	files, random := NewMemory(), rand.New(rand.NewPCG(1, 2))
	old, next := strings.Repeat("old", 2000), strings.Repeat("new", 3000)
	must(t, errors.Join(MakeDir(files, "a/b"), WriteFile(files, "a/b/f", strings.NewReader(old))))
	check := func(Op, string) error {
		for range 50 {
			if got := describe(files.AfterPowerCut(random), "a/b/f"); got != old && got != next {
				t.Fatalf("a power cut left %d bytes of neither version", len(got))
			}
		}
		return nil
	}
	files.Before = check
	must(t, WriteFile(files, "a/b/f", strings.NewReader(next)))
	old = next
	must(t, check("", ""))
}

func TestAPowerCutHarmsWhatIsUnsynced(t *testing.T) {
	files := NewMemory()
	must(t, WriteFile(files, "f", bytes.NewReader(bytes.Repeat([]byte("o"), 2*SectorSize))))
	f, err := files.Open("f")
	must(t, err)
	_, err = f.WriteAt(bytes.Repeat([]byte("n"), 2*SectorSize), 0)
	must(t, errors.Join(err, files.Mkdir("d")))
	seen := map[string]bool{}
	for seed := range uint64(500) {
		after := files.AfterPowerCut(rand.New(rand.NewPCG(seed, 0)))
		if describe(after, ".") != describe(files.AfterPowerCut(rand.New(rand.NewPCG(seed, 0))), ".") {
			t.Fatal("one seed gave two results")
		}
		data := describe(after, "f")
		_, err := after.Stat("d")
		seen[data[:1]+data[SectorSize-1:][:2]] = true
		seen[fmt.Sprint("name lost: ", errors.Is(err, fs.ErrNotExist))] = true
	}
	for _, want := range []string{"ooo", "nnn", "oon", "nno", "noo", "name lost: true", "name lost: false"} {
		if !seen[want] {
			t.Errorf("no power cut gave %q", want)
		}
	}
}

func TestACloneIsIndependent(t *testing.T) {
	files := NewMemory()
	f, err := files.Create("f")
	must(t, err)
	_, err = f.WriteAt([]byte("before"), 0)
	must(t, err)
	clone := files.Clone()
	_, err = f.WriteAt([]byte("after"), 0)
	must(t, errors.Join(err, files.Remove("f")))
	if got := describe(clone.AfterPowerCut(rand.New(rand.NewPCG(1, 2))), "."); got != "[f=before]" {
		t.Fatalf("the clone holds %s", got)
	}
}

func TestALockHasOneHolder(t *testing.T) {
	for files, path := range map[FS]string{OS{}: filepath.Join(t.TempDir(), "lock"), NewMemory(): "lock"} {
		for range 2 {
			lock, err := files.Lock(path)
			must(t, err)
			if _, err := files.Lock(path); !errors.Is(err, ErrLocked) {
				t.Fatalf("%T: a second lock gave %v", files, err)
			}
			must(t, lock.Close())
		}
	}
}
