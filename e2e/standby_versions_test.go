package e2e_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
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
	c.eventually("it is erased", func(context.Context) error { return c.try("job", "deletes").is(0, " erased ") })
	deleted, _, err := buckettest.Open(t, versioned).OldestDeletion(c.ctx(), key, "")
	c.check(err)
	var wrong error
	if !deleted.IsZero() {
		wrong = fmt.Errorf("the delete is erased, and %s has an old version", key)
	}
	known.Bug(t, wrong, "has an old version")
}
