package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// maintain calls a method of MaintenanceService as curl would. Each ID in the body becomes a new one.
func (r *rig) maintain(method, body string, status int, phrases ...string) {
	r.t.Helper()
	body = strings.ReplaceAll(body, `"ID"`, fmt.Sprintf("%q", model.NewID()))
	r.expect(http.DefaultClient, r.request("/keelson.v1.MaintenanceService/"+method, strings.NewReader(body)), status, phrases...)
}

// twice demands that a retry gets the first answer.
func (r *rig) twice(method, body string) {
	r.t.Helper()
	index := fmt.Sprintf(`"index":"%d"`, r.solo.Replica.Position().Index+1)
	r.maintain(method, body, http.StatusOK, index)
	r.maintain(method, body, http.StatusOK, index)
}

const allTime = `"minTime":"0001-01-01T00:00:00Z","maxTime":"9999-01-01T00:00:00Z"`

func TestMalformedOrdersNameTheirCause(t *testing.T) {
	r := start(t)
	before := r.solo.Replica.Position()
	for _, c := range [][3]string{
		{"SetRetention", `{"id":"x","table":"t","keep":"1s"}`, "not a ULID"},
		{"SetRetention", `{"id":"00000000000000000000000000","table":"t","keep":"1s"}`, "id is zero"},
		{"SetRetention", `{"id":"ID","table":"t"}`, "keep is missing"},
		{"SetRetention", `{"id":"ID","table":"t","keep":"0s"}`, "longer than zero"},
		{"SetRetention", `{"id":"ID","table":"t","keep":"31536000000s"}`, "292 years"},
		{"SetRollup", `{"id":"ID","table":"t","into":"u","window":"31536000000s"}`, "292 years"},
		{"SetRetention", `{"id":"ID","keep":"1s"}`, "table is empty"},
		{"SetRollup", `{"id":"ID","table":"t","window":"1s"}`, "into: table is empty"},
		{"SetRollup", `{"id":"ID","table":"t","into":"u","window":"0s"}`, "at least"},
		{"SetRollup", `{"id":"ID","table":"t","into":"u","window":"1s","delay":"-1s"}`, "negative"},
		{"Delete", `{"id":"ID","table":"t"}`, "both minTime and maxTime"},
		{"Delete", `{"id":"ID","table":"t","minTime":"2001-01-01T00:00:00Z","maxTime":"2000-01-01T00:00:00Z"}`, "after maxTime"},
		{"Delete", `{"id":"ID","table":"t",` + allTime + `,"tags":{"":"x"}}`, "no name"},
		{"PausePolicy", `{"id":"ID","table":"t","kind":"sweep"}`, "must be"},
		{"PausePolicy", `{"id":"ID","table":"t","kind":"retention","into":"u"}`, "into names a rollup"},
		{"Delete", `{"id":"ID","table":"t",` + allTime + `,"cutWindows":"yes"}`, "cutWindows"},
		{"Reopen", `{"id":"ID","table":"t"}`, "both minTime and maxTime"},
		{"DropTable", `{"id":"ID"}`, "table is empty"},
		{"SetStripe", `{"id":"ID","table":"t"}`, "tag is empty"},
		{"RetryJob", `{"id":"ID"}`, "job"},
		{"ConfirmClock", `{"id":"ID"}`, "time is missing"},
	} {
		r.maintain(c[0], c[1], http.StatusBadRequest, c[2], "Refused")
	}
	if r.solo.Replica.Position() != before {
		t.Error("a malformed order reached the log")
	}
}

func TestADryRunCountsAndChangesNothing(t *testing.T) {
	r := start(t)
	_, before := r.add("t", 20)
	r.maintain("SetRetention", `{"table":"t","keep":"1s","dryRun":true}`, http.StatusOK, `"files":"20"`, `"large":true`)
	r.maintain("Delete", `{"table":"t","minTime":"1970-01-01T00:00:00Z","maxTime":"1970-01-01T00:00:00Z","tags":{"a":"b"},"dryRun":true}`,
		http.StatusOK, `"files":"1"`, `"partialFiles":"1"`, `"tableFiles":"20"`)
	if r.solo.Replica.Position() != before {
		t.Error("a dry run reached the log")
	}
}

func TestPoliciesAreGuardedListedAndRecorded(t *testing.T) {
	r := start(t).reading()
	r.add("t", 1)
	set := fmt.Sprintf(`{"id":%q,"table":"t","keep":"60s","ifIndex":0}`, model.NewID())
	r.twice("SetRetention", set)
	r.maintain("SetRetention", `{"id":"ID","table":"t","keep":"1s","ifIndex":0}`, http.StatusConflict, "last set at index")
	r.maintain("SetRollup", `{"id":"ID","table":"t","into":"u","window":"60s"}`, http.StatusOK)
	r.maintain("PausePolicy", `{"id":"ID","table":"t","kind":"Retention"}`, http.StatusOK)
	r.maintain("ListPolicies", `{}`, http.StatusOK, `"keep":"60s"`, `"paused":true`, `"into":"u"`)
	r.maintain("ResumePolicy", `{"id":"ID","table":"t","kind":"retention"}`, http.StatusOK)
	r.maintain("ClearPolicy", `{"id":"ID","table":"t","kind":"rollup"}`, http.StatusOK)
	r.maintain("ClearPolicy", `{"id":"ID","table":"t","kind":"rollup"}`, http.StatusNotFound, "has no rollup")
	r.maintain("RetryJob", `{"id":"ID","job":"ID"}`, http.StatusNotFound, "no failed job")

	del := fmt.Sprintf(`{"id":%q,"table":"t",%s,"tags":{"a":"1","b":"2","c":"3","d":"4"}}`, model.NewID(), allTime)
	r.twice("Delete", del)
	r.maintain("HoldSweep", `{"id":"ID"}`, http.StatusOK)
	r.maintain("ListJobs", `{}`, http.StatusOK, `"state":"pending"`, `"sweepHeld":true`)
	r.maintain("ReleaseSweep", `{"id":"ID"}`, http.StatusOK)
	r.maintain("ListOrders", `{}`, http.StatusOK,
		"set retention: keep 1m0s", "set rollup", "pause retention", "resume retention", "clear rollup", `\"d\"=\"4\"`, "hold the sweep", "release the sweep")
}

func TestTheGuardCountsDataAndNotFiles(t *testing.T) {
	r := start(t)
	change := servertest.Adding("t", 30)
	for i := range change.Add {
		change.Add[i].Rows, change.Add[i].Bytes = 1, 1000
	}
	change.Add[0].Rows = 200_000
	_, err := r.node.Commit(t.Context(), change)
	r.check(err)
	const dryRun = `{"table":"t","minTime":"1970-01-01T00:00:00.00000000%dZ","maxTime":"1970-01-01T00:00:00.00000000%dZ","dryRun":true}`
	r.maintain("Delete", fmt.Sprintf(dryRun, 0, 0), http.StatusOK, `"files":"1"`, `"rows":"200000"`, `"large":true`)
	res, err := api.NewMaintenanceServiceClient(http.DefaultClient, r.url).Delete(t.Context(), connect.NewRequest(&api.DeleteRequest{
		Table: "t", MinTime: api.TimeOf(1), MaxTime: api.TimeOf(2), DryRun: true,
	}))
	if r.check(err); res.Msg.Impact.Large {
		t.Errorf("two rows are a large change: %v", res.Msg)
	}
}

func TestAPolicySetAgainKeepsItsIndex(t *testing.T) {
	r := start(t).reading()
	for method, body := range map[string]string{
		"SetRetention": `{"id":"ID","table":"t","keep":"60s"}`, "SetRollup": `{"id":"ID","table":"t","into":"u","window":"60s"}`,
	} {
		index := fmt.Sprintf(`"index":"%d"`, r.solo.Replica.Position().Index+1)
		r.maintain(method, body, http.StatusOK, index)
		r.maintain(method, body, http.StatusOK, index)
	}
}

func TestARetriedPolicyGetsItsFirstAnswerAfterAChange(t *testing.T) {
	r := start(t).reading()
	for method, body := range map[string]string{
		"SetRetention": `{"id":%q,"table":"t","keep":"%ds"}`, "SetRollup": `{"id":%q,"table":"t","into":"u","window":"60s","delay":"%ds"}`,
	} {
		index := fmt.Sprintf(`"index":"%d"`, r.solo.Replica.Position().Index+1)
		first, again := fmt.Sprintf(body, model.NewID(), 60), fmt.Sprintf(body, model.NewID(), 60)
		r.maintain(method, first, http.StatusOK, index)
		r.maintain(method, again, http.StatusOK, index)
		r.maintain(method, fmt.Sprintf(body, model.NewID(), 90), http.StatusOK)
		r.maintain(method, first, http.StatusOK, index)
		r.maintain(method, again, http.StatusOK, index)
	}
}

func TestARollupIsRefusedOnlyIfNoWriterCanReadItsTable(t *testing.T) {
	members, _ := servertest.Fleet(2, 0)
	other := startWith(t, members)
	members.Members = slices.Clone(members.Members)
	members.Members[1].Address = strings.TrimPrefix(other.url, "http://")
	r := startWith(t, members)
	for _, node := range []*rig{r, other} {
		node.node.SetExecutor(guard.Executor(format{suffix: ".parquet"}, slog.New(slog.DiscardHandler)))
		node.add("t", 1)
	}
	rollup := func(into string) string { return fmt.Sprintf(`{"id":"ID","table":"t","into":%q,"window":"60s"}`, into) }
	r.maintain("SetRollup", rollup("a"), http.StatusBadRequest, "no writer can read", refusedDetail)
	r.maintain("SetRollup", `{"id":"ID","table":"t","into":"later","window":"60s","from":"2000-01-01T00:00:00Z"}`, http.StatusOK)
	other.reading()
	r.maintain("SetRollup", rollup("b"), http.StatusOK)
	other.halt()
	r.maintain("SetRollup", rollup("c"), http.StatusOK)
}

// downBucket takes no new object while it is down.
type downBucket struct {
	bucket.Store
	down atomic.Bool
}

func (b *downBucket) Create(ctx context.Context, key string, body []byte) (string, error) {
	if b.down.Load() {
		return "", errors.New("the bucket is down")
	}
	return b.Store.Create(ctx, key, body)
}

func TestAnOrderThatIsArchivedNeedsNoReceipt(t *testing.T) {
	store := &downBucket{Store: bucket.NewMemory(time.Now)}
	r := startWith(t, roster.Found("test", 1, servertest.Founder, 1), func(cfg *Config) { cfg.Bucket = store })
	r.add("t", 1)
	store.down.Store(true)
	r.maintain("DropTable", fmt.Sprintf(`{"id":%q,"table":"t"}`, model.NewID()), http.StatusOK, `"index"`)
}

func TestAPolicyThatIsArchivedLeavesAReceiptToo(t *testing.T) {
	store := bucket.NewMemory(time.Now)
	r := startWith(t, roster.Found("test", 1, servertest.Founder, 1), func(cfg *Config) { cfg.Bucket = store })
	r.maintain("SetRetention", `{"id":"ID","table":"t","keep":"3600s"}`, http.StatusOK)
	receipts, _, err := store.List(t.Context(), model.OwnPrefix+"orders/", "")
	if err != nil || len(receipts) != 1 {
		t.Errorf("it has left the receipts %v: %v", receipts, err)
	}
}

func TestAnErasureThatIsArchivedLeavesAReceiptToo(t *testing.T) {
	store := bucket.NewMemory(time.Now)
	r := startWith(t, roster.Found("test", 1, servertest.Founder, 1), func(cfg *Config) { cfg.Bucket = store })
	r.add("t", 1)
	r.maintain("DropTable", fmt.Sprintf(`{"id":%q,"table":"t"}`, model.NewID()), http.StatusOK, `"index"`)
	receipts, _, err := store.List(t.Context(), model.OwnPrefix+"orders/", "")
	if err != nil || len(receipts) != 1 {
		t.Errorf("it has left the receipts %v: %v", receipts, err)
	}
}
