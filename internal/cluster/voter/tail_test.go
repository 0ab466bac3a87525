package voter

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/timers"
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

func TestATightWriterStretchesItsTailOnlyForThoseWhoNeedIt(t *testing.T) {
	const usual = 10_000
	heldBy := func(tight, needed bool) uint64 {
		c := Core{log: &Log{MemoryStorage: raft.NewMemoryStorage(), tail: Tail{Entries: 1000, Bytes: usual, Recent: time.Minute}}}
		c.SetMemoryTight(tight)
		for index := uint64(1); index <= 300; index++ {
			c.log.append([]*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: make([]byte, usual/100)}})
			c.log.trim(0, index, func(uint64) bool { return needed })
		}
		return c.log.bytes
	}
	if held := heldBy(true, false); held > usual || held < usual*3/4 {
		t.Errorf("it holds %d bytes that nobody needs, and its usual tail has %d", held, usual)
	}
	if roomy, needed := heldBy(false, false), heldBy(true, true); roomy != 3*usual || needed != 3*usual {
		t.Errorf("of %d recent bytes it holds %d if it has room, and %d if they are needed", 3*usual, roomy, needed)
	}
}
