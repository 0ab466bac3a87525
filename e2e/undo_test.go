package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

var undoOffer = regexp.MustCompile(`run .keelson undo (\d+)`)

// mistake runs a command that empties the table logs, and returns the index that it offers to undo.
func (c cluster) mistake(args ...string) string {
	c.t.Helper()
	offer := c.try(append(args, "--yes")...).expect(c.t, 0, "If that was a mistake")
	c.awaitShownLogs(0)
	return undoOffer.FindStringSubmatch(offer.err)[1]
}

// withUndoWindow gives a test's cluster the window that any other has by default.
var withUndoWindow = []string{"--undo-window", "72h"}

// awaitShownLogs waits until the table logs has so many files in which nothing is hidden.
func (c cluster) awaitShownLogs(want int) {
	c.t.Helper()
	c.eventually("the logs show or are hidden", func(ctx context.Context) error {
		listing, err := c.client().List(ctx, model.Selection{Table: "logs", Span: model.AllTime()}, model.Freshness{Linearizable: true})
		shown := slices.DeleteFunc(listing.Files, func(f model.File) bool { return len(f.PendingDeletes)+len(f.Expired) > 0 })
		if err == nil && len(shown) != want {
			err = fmt.Errorf("%d files show, want %d", len(shown), want)
		}
		return err
	})
}

func (c cluster) addOldLog() {
	_, err := c.client().Commit(c.ctx(), adding(foreignFile("logs", time.Now().Add(-48*time.Hour))))
	c.check(err)
}

func TestEachDestructiveCommandIsUndoneAsItSays(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, Flags: withUndoWindow})
	c.addOldLog()
	reader := c.Nodes(model.Reader)[0].URL()
	for _, args := range [][]string{{"delete", "logs", "--from", "now-9d", "--to", "now"}, {"drop", "logs"}, {"policy", "retention", "logs", "1h"}} {
		index := c.mistake(args...)
		c.try("history").expect(t, 0, "until 20")
		c.try("undo", index, "--dry-run", "--url", reader).expect(t, 0, "would undo index "+index, "1 file of")
		c.try("undo", index).expect(t, 1, "nothing was changed", "--yes")
		c.awaitShownLogs(0)

		undo := []string{"undo", index, "--yes", "--url", reader, "--id", model.NewID().String()}
		first := c.keelson(undo...)
		c.awaitShownLogs(1)
		c.try(undo...).expect(t, 0, first)
		c.try("undo", index, "--yes").expect(t, 1, "undone already")
		c.try("history").expect(t, 0, "undo "+index, "undone at")
		c.try("job", "deletes", index).expect(t, 1, "was undone")
	}
	c.keelson("policy", "retention", "logs", "30d")
	shorter := undoOffer.FindStringSubmatch(c.try("policy", "retention", "logs", "1h", "--yes").err)[1]
	pause := regexp.MustCompile(`\d+`).FindString(c.keelson("policy", "pause", "retention", "logs"))
	c.try("undo", pause).expect(t, 1, "logs then keeps 1h", "will expire", "--yes")
	c.try("undo", shorter, "--yes").expect(t, 1, "keelson undo "+shorter+" "+pause)
	if both := c.keelson("undo", pause+","+shorter, "-n"); strings.Contains(both, "expire") {
		t.Errorf("an undo that destroys nothing says:\n%s", both)
	}
	c.try("undo", "1", "--yes").expect(t, 1, "nothing was changed", "keelson history")

	c.keelson("policy", "rollup", "wind", "--into", "wind_1h", "--window", "1h")
	c.try("policy", "reopen", "wind", "--from", "now-9d", "--to", "now").expect(t, 0, "keelson undo")
	above := undoOffer.FindStringSubmatch(c.try("drop", "wind_1h").err)[1]
	c.keelson("undo", above, "-y")
	c.try("history", "--table", "wind").expect(t, 0, "undo "+above)
}

func TestNoUndoRemovesTheOnlyRecordOfSomePoints(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	c.writeLines("wind kw=1 1")
	c.keelson("policy", "rollup", "wind", "--into", "wind_1h", "--window", "1h")
	c.awaitCount("wind_1h", "kw", 1)
	set := regexp.MustCompile(`(?m)^\d+`).FindString(c.keelson("history", "--table", "wind"))
	c.keelson("undo", set, "--dry-run")
	c.keelson("policy", "retention", "wind", "1d", "--erase", "--yes")
	c.awaitFileCount("wind", 0)
	c.try("history").expect(t, 0, `blocked by rows that only "wind_1h" has`)
	for _, flag := range []string{"--dry-run", "--yes"} {
		c.try("undo", set, flag).expect(t, 1, "is the only record", "keelson drop wind_1h")
	}
	c.awaitCount("wind_1h", "kw", 1)
	c.keelson("undo", c.mistake("drop", "wind_1h"), "--yes")
	c.awaitCount("wind_1h", "kw", 1)
}

// An undo does not look at the bucket. It need not, since windows that could be made again keep their new rows.
func TestTheUndoOfADropReplacesNoSoundFileWithALostObject(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	c.writeLines("wind kw=1 1")
	rollUp := func() {
		c.keelson("policy", "rollup", "wind", "--into", "wind_1h", "--window", "1h")
		c.awaitCount("wind_1h", "kw", 1)
	}
	rollUp()
	old := c.files("wind_1h")[0].Key
	drop := c.mistake("drop", "wind_1h")
	rollUp()
	set := regexp.MustCompile(`(?m)^\d+`).FindAllString(c.keelson("history", "--table", "wind"), -1)
	c.check(c.objects().Delete(c.ctx(), []string{old}))
	c.keelson("undo", drop, set[len(set)-1], "--yes")
	c.try("audit").expect(t, 0, "Files with no object: 0")
	c.awaitCount("wind_1h", "kw", 1)
}

func TestADeleteThatIsRepeatedForGoodMatchesItsHiddenRows(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	c.write("wind", readings(hoursAgo(2), 1))
	args := []string{"delete", "wind", "--from", "now-1d", "--to", "now", "--tag", "turbine=north", "--yes"}
	c.keelson(args...)
	c.try(args...).expect(t, 0, "no row matches")
	if said := c.try(append(args, "--erase")...).expect(t, 0); strings.Contains(said.out+said.err, "no row") {
		t.Errorf("it says:\n%s%s", said.err, said.out)
	}
}

func TestAnUndoNeedsTheAdminRightAndWorksThroughEveryProtocol(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true, Flags: withUndoWindow})
	c.addOldLog()
	reader := c.Nodes(model.Reader)[0]
	alice, err := identity.Load(c.administrator("alice"))
	c.check(err)
	outsider := &http.Client{Transport: &http.Transport{TLSClientConfig: alice.ClientTLS(), ForceAttemptHTTP2: true}}
	lesser := []*client.Client{c.tokenClient(model.IngestRight, reader), c.tokenClient(model.ReadRight, reader)}
	for name, protocol := range map[string]connect.ClientOption{"the Go client": nil, "gRPC": connect.WithGRPC(), "JSON": connect.WithProtoJSON()} {
		index, err := strconv.ParseUint(c.mistake("drop", "logs"), 10, 64)
		c.check(err)
		message := &api.UndoRequest{Id: model.NewID().String(), Indexes: []uint64{index}}
		for _, caller := range lesser {
			if _, err := caller.Maintenance.Undo(c.ctx(), connect.NewRequest(message)); connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("a lesser right got %v", err)
			}
		}
		caller, request := c.client(reader).Maintenance, connect.NewRequest(message)
		if protocol != nil {
			caller = api.NewMaintenanceServiceClient(outsider, c.leader().URL(), protocol)
		}
		if undone, err := caller.Undo(c.ctx(), request); err != nil || undone.Msg.Index <= index || undone.Msg.Tables[0].Table != "logs" {
			t.Fatalf("%s got %v, %v", name, undone, err)
		}
		c.awaitShownLogs(1)
	}
	c.try("history").expect(t, 0, "alice")
}

// An undo leaves no data object, so only its receipt would tell a restore that the bucket has lost its segment.
func TestAnUndoHasLeftAReceiptWhenItIsAnswered(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	c.addOldLog()
	index, err := strconv.ParseUint(c.mistake("drop", "logs"), 10, 64)
	c.check(err)
	undone, err := c.client().Maintenance.Undo(c.ctx(), connect.NewRequest(&api.UndoRequest{Id: model.NewID().String(), Indexes: []uint64{index}}))
	c.check(err)
	receipts, _, err := c.objects().List(c.ctx(), model.OwnPrefix+"orders/", "")
	c.check(err)
	isItsOwn := func(o bucket.Object) bool {
		named, _, _ := strings.Cut(path.Base(o.Key), "-")
		return strings.TrimLeft(named, "0") == strconv.FormatUint(undone.Msg.Index, 10)
	}
	if !slices.ContainsFunc(receipts, isItsOwn) {
		t.Errorf("the undo is at index %d, and the receipts are %v", undone.Msg.Index, receipts)
	}
}

func TestAnUndoThroughAReaderOutlastsTheBucketAndItsLeader(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, Flags: withUndoWindow})
	c.addOldLog()
	index := c.mistake("drop", "logs")
	leader := c.leader()
	c.Bucket.Freeze() // It keeps the undo from being confirmed.
	var operator sync.WaitGroup
	defer operator.Wait()
	defer leader.Thaw()
	defer c.Bucket.Thaw()
	undo := []string{"undo", index, "--yes", "--id", model.NewID().String(), "--url", c.Nodes(model.Reader)[0].URL()}
	operator.Go(func() { c.try(undo...) })
	c.awaitShownLogs(1)
	leader.Freeze()
	c.Bucket.Thaw()
	c.eventually("another leader confirms the undo", func(context.Context) error { return c.try(undo...).is(0) })
	c.awaitShownLogs(1)
}

func TestEraseMakesAnOrderFinal(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	c.addOldLog()
	erase := []string{"delete", "logs", "--from", "now-9d", "--to", "now", "--wait"}
	index := c.mistake(erase...)
	c.try("job", "deletes", index).expect(t, 0, "is hidden", "can be undone until")
	c.try("job", "deletes", "--erase", index).expect(t, 1, "final at once", "--yes")
	c.awaitFileCount("logs", 1)
	c.keelson("job", "deletes", "--erase", index, "--yes")
	c.awaitFileCount("logs", 0)
	c.try("undo", index, "--yes").expect(t, 1, "too late")

	c.addOldLog()
	c.try(append(erase, "--erase")...).expect(t, 1, "final at once", "--yes")
	erased := c.try(append(erase, "--erase", "--yes")...).expect(t, 0, "is removed")
	if c.awaitFileCount("logs", 0); undoOffer.MatchString(erased.err) {
		t.Errorf("it offers an undo:\n%s", erased.err)
	}
}

// That is what an operator does who has shortened a retention to make room, and finds that the bucket stays full.
func TestEraseMakesARetentionFinalThatStandsAlready(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	c.addOldLog()
	shorten := []string{"policy", "retention", "logs", "1h"}
	index := c.mistake(shorten...)
	c.keelson(append(shorten, "--yes")...)
	c.try("undo", index, "--dry-run").expect(t, 0, "would undo")
	c.keelson(append(shorten, "--yes", "--erase")...)
	c.try("undo", index, "--dry-run").expect(t, 1, "too late")
	c.try("history").expect(t, 0, "make "+index+" final")
	c.awaitFileCount("logs", 0)
}

func TestAnOrderIsFinalOnceItsWindowHasPassed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: []string{"--undo-window", "1s"}})
	c.addOldLog()
	began := time.Now()
	c.keelson("drop", "logs", "--yes")
	if c.awaitFileCount("logs", 0); time.Since(began) < time.Second {
		t.Errorf("its file went after %v", time.Since(began))
	}
}
