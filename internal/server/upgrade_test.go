package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// A writer that has just started has no news of the learners, which is no sign that they are down.
func TestTheFinishWaitsForNewsOfALearner(t *testing.T) {
	need.Long(t)
	t.Parallel()
	members, reports := servertest.Rolled()
	r := startWith(t, members)
	delete(reports, 5)
	hear := func(reader map[uint64]roster.Report) {
		r.solo.Change(func(s *servertest.Solo) { s.News.Near, s.News.Fleet = reports, reader })
	}
	finish := func() (*connect.Response[api.FinishUpgradeResponse], error) {
		return api.NewClusterServiceClient(http.DefaultClient, r.url).FinishUpgrade(t.Context(), connect.NewRequest(&api.FinishUpgradeRequest{}))
	}
	hear(nil)
	defer time.AfterFunc(50*time.Millisecond, func() { hear(map[uint64]roster.Report{5: {Live: true}}) }).Stop()
	_, err := finish()
	if r.expectRefusal(err, model.Precondition); err == nil || !strings.Contains(err.Error(), "reader-2") || r.getStatus().Level != uint32(level.Served) {
		t.Fatalf("with an old reader: %v", err)
	}

	hear(map[uint64]roster.Report{5: {Live: true, Build: servertest.NewestBuild}})
	first, err := finish()
	r.check(err)
	again, err := finish()
	r.check(err)
	if first.Msg.Level != uint32(level.Newest) || again.Msg.Index != first.Msg.Index || r.getStatus().AppliedIndex != first.Msg.Index {
		t.Errorf("the finish gave %v, and then %v", first.Msg, again.Msg)
	}
}

// From level 7 on such an order has one more field, and the log refuses a known id with other bytes.
func TestADeleteOrDropThatIsRetriedAcrossTheFinishGetsItsFirstAnswer(t *testing.T) {
	members, reports := servertest.Rolled()
	r := startWith(t, members)
	r.solo.Change(func(s *servertest.Solo) { s.News.Near = reports })
	load := func() {
		_, err := r.node.Commit(t.Context(), servertest.Adding("t", 3))
		r.check(err)
	}
	var retries []func()
	give := func() {
		for method, span := range map[string]string{"Delete": "," + allTime, "DropTable": ""} {
			load()
			body := fmt.Sprintf(`{"id":%q,"table":"t"%s}`, model.NewID(), span)
			index := fmt.Sprintf(`"index":"%d"`, r.solo.Replica.Position().Index+1)
			send := func() { r.maintain(method, body, http.StatusOK, index) }
			send()
			retries = append(retries, send)
		}
	}
	give()
	_, err := api.NewClusterServiceClient(http.DefaultClient, r.url).FinishUpgrade(t.Context(), connect.NewRequest(&api.FinishUpgradeRequest{}))
	r.check(err)
	give()
	load()
	for _, retry := range retries {
		retry()
	}
	if orders, _ := r.solo.Replica.View().Jobs().OrderCount(); int(orders) != len(retries) {
		t.Errorf("%d orders were given, and %d are saved", len(retries), orders)
	}
}

func TestADeleteFromARollupSparesTheRowsOfADropBeforeTheFinishToo(t *testing.T) {
	r := startAt(t, level.Seven)
	tick := state.Tick{Wall: time.Now(), Settings: roster.Settings{UndoWindow: time.Hour}}
	_, err := r.solo.Propose(t.Context(), statetest.EncodeTick(level.Seven, tick))
	r.check(err)
	_, err = r.node.Commit(t.Context(), servertest.Adding("t", 3))
	r.check(err)
	order := func(method, fields string, status int, phrase string) {
		r.maintain(method, fmt.Sprintf(`{"id":%q,%s}`, model.NewID(), fields), status, phrase)
	}
	order("SetRollup", `"table":"t","into":"hours","window":"3600s"`, http.StatusOK, "index")
	order("ClearPolicy", `"table":"t","kind":"rollup"`, http.StatusOK, "index")
	order("DropTable", `"table":"t"`, http.StatusOK, "index")
	order("Delete", `"table":"hours","erase":true,`+allTime, http.StatusBadRequest, "so that its drop can be undone")
}
