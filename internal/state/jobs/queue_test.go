package jobs

import (
	"reflect"
	"strconv"
	"testing"
)

func TestAnAmendedQueueIsTheOneThatWouldHaveBeenPushed(t *testing.T) {
	fill := func(suffix string) (q queue) {
		for n := range 2*chunkRecords + 5 {
			q.push([]byte(strconv.Itoa(n) + suffix))
		}
		q.forget(chunkRecords + 3)
		return q
	}
	amended := fill("")
	snapshot := amended
	amended.amend(func(record []byte) []byte { return []byte(string(record) + "!") })
	if !reflect.DeepEqual(amended, fill("!")) || !reflect.DeepEqual(snapshot, fill("")) {
		t.Error("the queue, or a snapshot of it, has other records")
	}
}
