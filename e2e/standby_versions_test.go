package e2e_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

// storeAt returns a prefix of a bucket that the test has started.
func storeAt(cfg bucket.Config, prefix string) *local.Store {
	return &local.Store{
		URL: cfg.Endpoint, Name: strings.TrimPrefix(cfg.URL, "s3://"), Prefix: prefix,
		AccessKey: cfg.Credentials.AccessKeyID, SecretKey: cfg.Credentials.SecretAccessKey, Region: "us-east-1",
	}
}

func TestNoDeleteIsErasedWhileAStandbyKeepsOldVersions(t *testing.T) {
	need.Long(t)
	t.Parallel()
	versioned := buckettest.SeaweedFS(t)
	c := start(t, local.Config{Writers: 1, Flags: quickErasure, Store: storeAt(buckettest.Local(t), "home")})
	standby, err := c.NewStandby()
	c.check(err)
	standby.Store = *storeAt(versioned, "standby")
	c.check(c.StartStandby(c.ctx()))
	c.awaitStandby()
	buckettest.EnableVersions(t, versioned) // With versions, the listings of SeaweedFS would have failed the mirror's first check.
	c.write("wind", newYear)
	c.awaitStandby()
	key := "standby/" + c.files("wind")[0].Key

	c.keelson("delete", "wind", "--tag", "turbine=t2", "--from", "2026-01-01", "--to", "2026-01-02", "--erase", "--yes")
	c.eventually("it waits for the standby's old version", func(context.Context) error {
		deleted, _, err := buckettest.Open(t, versioned).OldestDeletion(c.ctx(), key, "")
		if err == nil && deleted.IsZero() {
			err = fmt.Errorf("%s has no old version yet", key)
		}
		return err
	})
	for range 5 { // The mirror reports once a second.
		time.Sleep(time.Second)
		c.try("job", "deletes").expect(t, 0, " removed ")
	}
	c.eventually("it says why", func(context.Context) error { return c.try("job", "deletes").is(0, "expire its old versions") })
}
