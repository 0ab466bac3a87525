package ingest

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/model"
)

var oneTable = model.Scope{Tables: []string{"sun*"}, MaxTables: 1}

func postWithin(n *fakeNode, scope model.Scope, target, text string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, target, strings.NewReader(text))
	return n.Serve(request.WithContext(model.WithScope(request.Context(), scope)))
}

func TestARefusedRequestTakesNoRoomOfAScope(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		if got := postWithin(n, oneTable, "/write?accept_partial=false", "sun1 kw=1 1\nsun1 kw=high 2"); got.Code != http.StatusBadRequest {
			t.Fatalf("a malformed line: got %d %s", got.Code, got.Body)
		}
		if got := postWithin(n, oneTable, "/write", "sun2 kw=1 1"); got.Code != http.StatusNoContent {
			t.Errorf("the first table: got %d %s", got.Code, got.Body)
		}
		if got := postWithin(n, oneTable, "/write", "sun3 kw=1 1"); got.Code != http.StatusBadRequest {
			t.Errorf("the second table: got %d %s", got.Code, got.Body)
		}
		time.Sleep(time.Minute) // for the queue's pause
	})
}

// policies is a catalog whose listing is empty.
type policies struct {
	*fakeNode
	of map[string]model.Policy
}

func (p policies) Policy(table string) model.Policy { return p.of[table] }

func TestARefusedLineTakesNoRoomOfAScope(t *testing.T) {
	catalog := policies{newFakeNode(), map[string]model.Policy{"sun1": {Cutoff: 100}}}
	doors := scopedDoors{catalog: catalog, scope: oneTable, counted: map[string]bool{}, unlock: func(error) {}}
	if expired, sound := doors.of("sun1", options{})(1), doors.of("sun2", options{})(1); expired == nil || sound != nil {
		t.Errorf("the expired line got %v, and the sound one %v", expired, sound)
	}
}

// secondWriter shares all but its memory with a node.
func secondWriter(n *fakeNode, text string) int {
	request, reply := httptest.NewRequest(http.MethodPost, "/write", strings.NewReader(text)), httptest.NewRecorder()
	New(n, n).Handlers()["/write"].ServeHTTP(reply, request.WithContext(model.WithScope(request.Context(), oneTable)))
	return reply.Code
}

func TestWritersThatAreAskedAtOnceShareALimitOnTables(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		n := newFakeNode()
		n.AtLevel = host.ValuesLevel
		n.OnUpload = func(apply func()) error {
			time.Sleep(100 * time.Millisecond)
			apply()
			return nil
		}
		var writers sync.WaitGroup
		for i := range 3 {
			writers.Go(func() { secondWriter(n, fmt.Sprintf("sun%d kw=1 1", i)) })
			writers.Go(func() { postWithin(n, oneTable, "/write", fmt.Sprintf("sunny%d kw=1 1", i)) })
		}
		if writers.Wait(); len(n.Files) != 1 || len(n.Values) > 0 {
			t.Errorf("the files are %v, and the values %v", n.Files, n.Values)
		}
	})
}

func TestATableInDoubtCountsUntilItCannotBeSaved(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		n := newFakeNode()
		n.AtLevel = host.ValuesLevel
		n.OnCommit = func(model.Change, func()) error { return errors.New("no answer") }
		postWithin(n, oneTable, "/write", "sun1 kw=1 1")
		n.OnCommit = nil
		if own := postWithin(n, oneTable, "/write", "sun2 kw=1 1").Code; own != http.StatusServiceUnavailable {
			t.Errorf("while the first may be saved, a second gets %d", own)
		}
		if time.Sleep(lockLife); secondWriter(n, "sun2 kw=1 1") != http.StatusNoContent {
			t.Error("once it cannot, a second is still refused")
		}
	})
}

func TestATableWhosePointsHaveExpiredIsCountedAsNew(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		n := newFakeNode()
		n.Rules.Schema = &model.Schema{} // It outlives a table's files.
		if got := postWithin(n, oneTable, "/write", "sun1 kw=1 1\nsun2 kw=1 1"); got.Code != http.StatusBadRequest || len(n.Files) != 1 {
			t.Errorf("got %d %s, and the files %v", got.Code, got.Body, n.Files)
		}
	})
}

func TestARollupOfAnotherTableIsOutsideAScopeWhateverItsName(t *testing.T) {
	n := newFakeNode()
	n.Sources["sun_pay"], n.Sources["pay_1m"], n.Grains["sun_pay"] = "pay_1m", "payroll", time.Hour
	if got := postWithin(n, model.Scope{Tables: []string{"sun*", "pay_*"}}, "/write", "sun_pay kw=1 1"); !strings.Contains(got.Body.String(), "outside the token's scope") {
		t.Errorf("got %d %s", got.Code, got.Body)
	}
}

func TestOneFarmCannotBindASharedTableToItsBucket(t *testing.T) {
	t.Parallel()
	farm := func(name string) model.Scope { return model.Scope{Tags: map[string]string{"farm": name}} }
	for south, north := range map[string]string{"": "bucket=telegraf", "bucket=grid": "bucket=grid&org=north"} {
		for _, expired := range []bool{false, true} {
			n := newFakeNode()
			postWithin(n, farm("south"), "/api/v2/write?"+south, "wind,farm=south kw=1 1")
			if expired {
				n.Mu.Lock()
				n.Files, n.Rules.Schema = nil, &model.Schema{}
				n.Mu.Unlock()
			}
			if got := postWithin(n, farm("north"), "/api/v2/write?"+north, "wind,farm=north kw=1 1"); got.Code != http.StatusNoContent || n.Origins["wind"] != south {
				t.Errorf("with %q north gets %d, and the table's origin is %q", north, got.Code, n.Origins["wind"])
			}
		}
	}
}
