package ingest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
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
	doors := scopedDoors{catalog: catalog, scope: oneTable, begun: &begunTables{}, stored: &listing{}}
	if expired, sound := doors.of("sun1", options{})(1), doors.of("sun2", options{})(1); expired == nil || sound != nil {
		t.Errorf("the expired line got %v, and the sound one %v", expired, sound)
	}
}

func TestABegunTableCountsUntilAListingMustShowIt(t *testing.T) {
	ended := time.Now()
	for name, c := range map[string]struct {
		outcome error
		listed  time.Time
		room    bool
	}{
		"a listing from before the write was saved": {nil, ended.Add(-time.Second), false},
		"a later one, as after a drop":              {nil, ended.Add(time.Second), true},
		"while a write in doubt may land":           {txn.ErrInDoubt, ended.Add(time.Second), false},
		"once it cannot":                            {txn.ErrInDoubt, ended.Add(txn.Timeout + time.Second), true},
	} {
		var begun begunTables
		first := &scopedDoors{scope: oneTable, stored: &listing{}}
		second := &scopedDoors{scope: oneTable, stored: &listing{asked: c.listed}}
		if !begun.add("sun1", first) || begun.add("sun2", second) {
			t.Fatalf("%s: the room is not for the first of two writes at once", name)
		}
		begun.end(first, c.outcome, ended)
		if room := begun.add("sun2", second); room != c.room {
			t.Errorf("%s: room is %v", name, room)
		}
	}
}
