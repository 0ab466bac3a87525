package s3server

import (
	"crypto/rand"
	"flag"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/lab/s3server/disk"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

var listedKeys = flag.Int("keys", 100_000, "the number of keys in BenchmarkList's bucket")

// onRealDisk returns a server and the real client, joined over loopback.
func onRealDisk(b *testing.B) (harness, bucket.Store) {
	server, err := Open(Config{Dir: b.TempDir(), Credentials: testKey, Buckets: []string{"bkt"}})
	if err != nil {
		b.Fatal(err)
	}
	listener := httptest.NewServer(server)
	b.Cleanup(func() { listener.Close(); server.Close() })
	store, err := bucket.Open(b.Context(), bucket.Config{URL: "s3://bkt", Endpoint: listener.URL, Credentials: testKey})
	if err != nil {
		b.Fatal(err)
	}
	return harness{TB: b, Server: server}, store
}

// spread runs do for 0 to n-1 on so many clients.
func spread(b *testing.B, clients, n int, do func(i int) error) {
	var group errgroup.Group
	var next atomic.Int64
	for range clients {
		group.Go(func() (err error) {
			for i := next.Add(1); i <= int64(n) && err == nil; i = next.Add(1) {
				err = do(int(i - 1))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}

func BenchmarkObjects(b *testing.B) {
	for _, size := range []int{1 << 10, 128 << 10, 4 << 20} {
		body := make([]byte, size)
		rand.Read(body)
		for _, method := range []string{"PUT", "GET"} {
			b.Run(fmt.Sprintf("%s/%dKiB", method, size>>10), func(b *testing.B) {
				_, store := onRealDisk(b)
				do := func(i int) error {
					_, err := store.Create(b.Context(), fmt.Sprint(i), body)
					return err
				}
				if method == "GET" {
					spread(b, 32, 100, do)
					do = func(i int) error {
						_, _, err := store.Get(b.Context(), fmt.Sprint(i%100))
						return err
					}
				}
				b.SetBytes(int64(size))
				b.ResetTimer()
				spread(b, 32, b.N, do)
			})
		}
	}
}

func BenchmarkList(b *testing.B) {
	h, store := onRealDisk(b)
	key := func(i int) string { return fmt.Sprintf("table-%03d/%026d.parquet", i%100, i) }
	spread(b, 1000, *listedKeys, func(i int) error {
		content, _ := h.disk.Receive(strings.NewReader("x"))
		return h.disk.Put("bkt", key(i), disk.Object{Content: content, ETag: etagOf("x")}, ifAbsent)
	})
	b.Run("page", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			if page, _, err := store.List(b.Context(), "", key(i%50)); len(page) != bucket.MaxBatch {
				b.Fatal(len(page), err)
			}
		}
	})
	b.Run("delimiter", func(b *testing.B) {
		for b.Loop() {
			h.want("200 <KeyCount>100<", "GET /bkt?list-type=2&delimiter=/", "")
		}
	})
}
