package e2e_test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func TestOnlyAnAdministratorSeesWhomADeleteNames(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	c.write("wind", readings(hoursAgo(2), 1))
	index := c.erase("north")
	for _, node := range c.Nodes() {
		for right, holder := range map[model.Right]*client.Client{model.ReadRight: c.tokenClient(model.ReadRight, node), model.AdminRight: c.client(node)} {
			caller, sees := holder.Maintenance, right == model.AdminRight
			orders, err := caller.ListOrders(c.ctx(), connect.NewRequest(&api.ListOrdersRequest{Index: index}))
			c.check(err)
			deletes, err := caller.ListDeletes(c.ctx(), connect.NewRequest(&api.ListDeletesRequest{Index: index}))
			c.check(err)
			for _, said := range []string{fmt.Sprint(orders.Msg), fmt.Sprint(deletes.Msg)} {
				if !strings.Contains(said, "turbine") || strings.Contains(said, "north") != sees {
					t.Errorf("%s tells the %s right: %s", node.Name, right, said)
				}
			}
		}
	}
}

func TestABackupHoldsUpErasuresOnlyInItsOwnTables(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: quickErasure})
	points := readings(hoursAgo(2), 1)
	c.write("wind", points)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.awaitRollups(c.client(), "wind_1m", points)
	c.keelson("policy", "retention", "wind", "1h", "--yes")
	c.awaitFileCount("wind", 0)
	_, backup := c.backUp()
	c.keelson("policy", "clear", "retention", "wind")
	c.keelson("drop", "wind_1m", "--yes")

	erase := func(table string) string {
		c.write(table, readings(hoursAgo(0), 1))
		return c.delete(table, "--from", "now-1d", "--to", "now", "--tag", "turbine=north")
	}
	held, free := erase("wind"), erase("visits")
	c.awaitDelete(free, "is erased")
	// Only the rollup, which has gone since, had rows in the backup.
	c.awaitDelete(held, "is removed", backup)
}

func TestAnErasedNameIsOnlyAHashWhichStillFindsItsRows(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, Flags: quickErasure})
	points := readings(hoursAgo(2), 10)
	c.write("wind", points)
	backup, hold := c.backUp()
	objects := map[string][]byte{}
	for object, err := range bucket.Objects(c.ctx(), c.objects(), "") {
		if c.check(err); strings.HasSuffix(object.Key, ".parquet") {
			objects[object.Key], _, err = c.objects().Get(c.ctx(), object.Key)
			c.check(err)
		}
	}
	index := c.deleteTurbine("north", hoursAgo(3), hoursAgo(1))
	c.awaitDelete(index, "is removed", `"north"`)
	c.keelson("backups", "release", hold, "--yes")
	c.awaitDelete(index, "is erased", "(hash ")

	reader := c.Nodes(model.Reader)[0].URL()
	c.eventually("the reader has the hash", func(context.Context) error { return c.try("history", "--url", reader).is(0, "(hash ") })
	report := c.keelson("job", "deletes", index, "--url", reader)
	key := regexp.MustCompile(`-hmac (\w+)`).FindStringSubmatch(report)[1]
	c.try("job", "deletes", index).expect(t, 0, model.HashTag(key, "north"), "Cluster:", "Ordered by:", "Final:", "Removed:")
	if said := report + c.keelson("history", "--url", reader); strings.Contains(said, "north") {
		t.Errorf("the name lingers in:\n%s", said)
	}

	// The operator has kept a copy of the old objects.
	c.keelson("job", "hold-sweep")
	for key, body := range objects {
		c.upload(key, body)
	}
	c.keelson("backups", "copy", backup, "wind", "--into", "copy")
	c.check(holdsExactly(c.ctx(), c.client(), "copy", time.Second, except("north", points)))
}

func TestNoReceiptOrReportKeepsAnErasedName(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: quickErasure})
	points := readings(hoursAgo(2), 10)
	c.write("wind", points)
	backup, hold := c.backUp()
	c.erase("north")
	c.killWriters()
	c.restore("--from", backup)
	c.keelson("backups", "release", hold, "--yes")
	c.keelson("job", "release-sweep", "--yes")
	c.eventually("the records have only the hash", func(ctx context.Context) error {
		for _, prefix := range []string{"_keelson/orders/", "_keelson/restores/"} {
			for object, err := range bucket.Objects(ctx, c.objects(), prefix) {
				c.check(err)
				if body, _, err := c.objects().Get(ctx, object.Key); err != nil || strings.Contains(string(body), "north") {
					return fmt.Errorf("%s has the name, or %w", object.Key, err)
				}
			}
		}
		return nil
	})
	c.killWriters()
	c.restore()
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, except("north", points)))
}
