package cow

import (
	"reflect"
	"strconv"
	"testing"
)

func TestAnAmendedQueueIsTheOneThatWouldHaveBeenPushed(t *testing.T) {
	fill := func(suffix string) (q Queue) {
		for n := range 2*chunkRecords + 5 {
			q.Push([]byte(strconv.Itoa(n) + suffix))
		}
		q.Forget(chunkRecords + 3)
		return q
	}
	amended := fill("")
	snapshot := amended
	amended.Amend(func(record []byte) []byte { return []byte(string(record) + "!") })
	amended.amendments = 0 // The count is not stored.
	if !reflect.DeepEqual(amended, fill("!")) || !reflect.DeepEqual(snapshot, fill("")) {
		t.Error("the queue, or a snapshot of it, has other records")
	}
}
