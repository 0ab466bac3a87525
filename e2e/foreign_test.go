package e2e_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// litter puts folder markers and files under every prefix of Keelson's own, and returns those that must stay.
func (c cluster) litter() (keys []string) {
	store, huge := c.objects(), bytes.Repeat([]byte("junk"), 1<<20)
	put := func(key string, body []byte) string {
		_, err := store.Create(c.ctx(), model.OwnPrefix+key, body)
		c.check(err)
		return model.OwnPrefix + key
	}
	old := "01HZZZZZZZZZZZZZZZZZZZZZZZ" // reads as the id of an object that is long overdue
	for _, folder := range []string{
		"", "cluster/", "head/", "writers/", "ledger/", "ledger/other/", "probe/", "restores/", "checkpoints/",
		"checkpoints/packs/old/", "checkpoints/seeds/old/", "checkpoints/manifests/", "checkpoints/manifests/fffffffffffffffe/",
	} {
		keys = append(keys, put(folder, nil), put(folder+".DS_Store", []byte("notes")), put(folder+"0", nil),
			put(folder+"0.json", []byte(`{"version":99}`)), put(folder+"1", huge), put(folder+old, []byte("notes")))
	}
	keys = append(keys, put("writers/0000000000000001", huge), put("writers/0000000000000002", []byte(`{"version":1,"value":{}}`)))
	for _, key := range []string{"cluster", "probe/writer-1", "restores/2.json"} {
		put(key, huge)
	}
	return keys
}

func TestObjectsThatKeelsonDidNotWriteBreakNothing(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := cluster{localtest.New(t, local.Config{Writers: 3, Flags: append([]string{"--id-horizon", "10s"}, shortGrace...)}), t, new(atomic.Int64)}
	c.check(c.StartBucket(c.ctx()))
	foreign := c.litter()
	c.check(c.Start(c.ctx()))
	points := readings(hoursAgo(1), 20)
	c.write("wind", points)
	saved := c.files("wind")
	c.keelson("job", "sweep-prefix", "/", "--yes") // so that the sweep meets all of the litter
	orphan := foreignFile("wind", time.Now())
	_, err := c.objects().Create(c.ctx(), orphan.Key, []byte("rows"))
	c.check(err)
	c.awaitGone([]model.File{orphan})
	c.check(c.leader().Restart())
	c.check(c.WaitReady(c.ctx()))
	c.eventually("a checkpoint holds the points", func(ctx context.Context) error {
		manifest, err := checkpoint.Newest(ctx, c.objects(), checkpoint.AnyEpoch)
		for _, f := range saved {
			if err == nil && f.Index > manifest.Position().Index {
				return errors.New("the newest is older")
			}
		}
		return err
	})
	c.awaitCleanAudit()

	for _, w := range c.Nodes() {
		c.check(w.Wipe())
	}
	reader, err := c.Add(model.Reader)
	c.check(err)
	c.check(reader.WaitReady(c.ctx()))
	if report := c.restore(); report.Start.Epoch != 2 || len(report.Missing)+len(report.Unlisted) > 0 {
		t.Errorf("the report is %+v", report)
	}
	c.check(holdsExactly(c.ctx(), c.client(reader), "wind", time.Second, points))
	c.awaitCleanAudit()
	for _, key := range foreign {
		if _, _, err := c.objects().Get(c.ctx(), key); errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("%s was deleted", key)
		}
	}
}
