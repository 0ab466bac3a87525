package voter

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

func TestOnlyEntriesOlderThanRecentHaveAged(t *testing.T) {
	const perSecond, recent = 100, 2 * time.Minute
	var l Log
	for at := time.Duration(0); at < 10*time.Minute; at += timers.Tick {
		index := uint64(at * perSecond / time.Second)
		oldest := uint64(max(0, at-recent) * perSecond / time.Second)
		if aged := l.mark(logMark{at, index}, recent); aged > oldest || aged+perSecond < oldest {
			t.Fatalf("at %v entries through %d have aged, want just short of %d", at, aged, oldest)
		}
	}
	if len(l.marks) > 122 {
		t.Fatalf("%d marks are kept", len(l.marks))
	}
}

func TestOverwrittenEntriesTakeNoRoomInTheTail(t *testing.T) {
	l := Log{MemoryStorage: raft.NewMemoryStorage(), tail: Tail{Entries: 100, Bytes: 10_000}}
	for index := uint64(1); index <= 50; index++ {
		l.append([]*raftpb.Entry{{Index: new(index), Term: new(2 * index), Data: make([]byte, 5000)}})
		l.append([]*raftpb.Entry{{Index: new(index), Term: new(2*index + 1), Data: make([]byte, 10)}})
		l.trim(0, index, func(uint64) bool { return false })
	}
	if l.First() != 1 || l.bytes != 500 {
		t.Fatalf("the log starts at %d and counts %d bytes, want 1 and 500", l.First(), l.bytes)
	}
}
