package engine

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"
)

func TestAWriteIsChargedForItsColumns(t *testing.T) {
	n := newFakeNode()
	var wide strings.Builder
	for table := range 20 {
		fmt.Fprintf(&wide, "m%d,t=a f=1 1\nm%[1]d,t=a f=1i 2\n", table)
	}
	const needs = 20*3 - freeColumns
	for _, room := range []int64{needs - 1, needs} {
		n.ingest.columns = semaphore.NewWeighted(room)
		if code := n.post(wide.String()).Code; code != map[bool]int{false: http.StatusTooManyRequests, true: http.StatusNoContent}[room == needs] {
			t.Errorf("with room for %d columns: %d", room, code)
		}
		if saved := len(n.files) > 0; saved != (room == needs) {
			t.Errorf("with room for %d columns, %d files were saved", room, len(n.files))
		}
		if !n.ingest.columns.TryAcquire(room) {
			t.Fatal("the columns were not given back")
		}
		if room == needs {
			n.mustWrite(t, "m,t=a f=1 1") // A narrow write needs no room.
		}
	}
}

func TestAWriteThatCouldNeverHaveRoomIsToBeSplit(t *testing.T) {
	c := columnCharge{held: charge{budget: semaphore.NewWeighted(bufferColumns)}}
	if err := c.widen(requestColumns); err != nil {
		t.Fatal(err)
	}
	if err := c.widen(1); !errors.Is(err, errTooManyColumns) {
		t.Error(err)
	}
}
