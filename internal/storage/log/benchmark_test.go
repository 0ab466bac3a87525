package log

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

func onDisk(b *testing.B) Dir {
	d := on(disk.OS{})
	d.Path, d.SegmentBytes, d.PageBytes = filepath.Join(b.TempDir(), "log"), 0, 0
	return d
}

func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{200, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s := create(b, onDisk(b))
			for index := uint64(1); b.Loop(); index++ {
				must(b, s.Append(write(1, index, index, size)))
			}
			must(b, s.Close())
		})
	}
}

// full returns a log of 300,000 entries, and the next index.
func full(b *testing.B, d Dir) (s *Store, next uint64) {
	s = create(b, d)
	for next = 1; next <= 300_000; next += 100 {
		must(b, s.Append(write(1, next, next+99, 200)))
	}
	return s, next
}

func BenchmarkOpen(b *testing.B) {
	d := onDisk(b)
	s, _ := full(b, d)
	must(b, s.Close())
	for b.Loop() {
		_, err := read(d)
		must(b, err)
	}
}
