// Package statetest builds states and log entries for tests and benchmarks.
package statetest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Genesis returns the first state of a cluster with one writer.
func Genesis() *state.State { return GenesisAt(level.Newest) }

// GenesisAt is Genesis for a cluster at a level.
func GenesisAt(at level.Level) *state.State {
	founder := roster.Member{ID: 1, Name: "writer-1", Role: model.Writer, Address: "127.0.0.1:7401"}
	members := roster.Found("test", 1, founder, 1)
	members.Level = at
	return state.New(members)
}

// Log plays the leader: it numbers entries, applies them and keeps a clock. The same calls always
// give the same entries.
type Log struct {
	State *state.State
	Term  uint64
	// Now is the wall clock. Each new id moves it on a little.
	Now time.Time
	// UndoWindow is that of its ticks. It concerns only the orders that ask for one.
	UndoWindow time.Duration
	// Observe, if set, sees each entry once it has been applied.
	Observe func(state.Entry)

	t       testing.TB
	entropy *rand.ChaCha8
	random  *rand.Rand
	zipf    *rand.Zipf
	flushes map[uint64]int64
}

// New returns the log of a cluster whose clock has been set.
func New(t testing.TB) *Log { return NewAt(t, level.Newest) }

// NewAt is New for a cluster at a level.
func NewAt(t testing.TB, at level.Level) *Log {
	l := &Log{State: GenesisAt(at), Term: 2, Now: time.Unix(1_800_000_000, 0), t: t, entropy: rand.NewChaCha8([32]byte{}), flushes: map[uint64]int64{}}
	l.random = rand.New(l.entropy)
	l.zipf = rand.NewZipf(l.random, 1.1, 1, 999)
	l.Pass(0)
	return l
}

// Apply applies data as the next entry.
func (l *Log) Apply(data []byte) state.Outcome {
	e := state.Entry{Index: l.State.Position().Index + 1, Term: l.Term, Data: data}
	outcome := l.State.Apply(e)
	if l.Observe != nil {
		l.Observe(e)
	}
	return outcome
}

// Pass lets time pass under the leader. All of it counts towards the grace of what has been removed.
func (l *Log) Pass(d time.Duration) {
	if d > 0 && l.State.Level() >= level.Three {
		l.Apply(Tick(level.Three, l.Now.Add(1), 1))
		l.Apply(Tick(level.Three, l.Now.Add(1), 0))
	}
	l.Now = l.Now.Add(d)
	tick := state.Tick{Wall: l.Now, Vouched: l.Now, Elapsed: d}
	if l.State.Level() >= level.Seven {
		tick.ArchivedThrough = new(l.State.Position().Index)
	}
	tick.Settings.UndoWindow = l.UndoWindow
	l.Apply(EncodeTick(l.State.Level(), tick))
}

// Tick returns a tick with the default settings, in which all clocks agree.
func Tick(at level.Level, now time.Time, elapsed time.Duration) []byte {
	return EncodeTick(at, state.Tick{Wall: now, Vouched: now, Elapsed: elapsed})
}

// EncodeTick returns a tick as the release of a level wrote it.
func EncodeTick(at level.Level, t state.Tick) []byte {
	if at >= level.Seven && t.ArchivedThrough == nil {
		t.ArchivedThrough = new(uint64)
	}
	if at >= level.Three {
		return t.Encode(at)
	}
	const level1Format = 3
	settings := t.Settings.WithDefaults()
	tick := &logpb.Tick{Wall: t.Wall.UnixNano(), Elapsed: int64(t.Elapsed), Horizon: int64(settings.Horizon), Grace: int64(settings.Grace)}
	return cow.Marshal(&logpb.Command{Version: level1Format, Kind: &logpb.Command_Tick{Tick: tick}})
}

// Upgrade raises the state to the newest level, by way of level 6.
func (l *Log) Upgrade() {
	l.Apply(state.EncodeRaise(level.Six))
	l.Apply(state.EncodeRaise(level.Newest))
}

// AsProposed gives a delete or a drop what a writer adds at the state's level, and returns the order.
func (l *Log) AsProposed(order *logpb.Order) *logpb.Order {
	if l.State.Level() >= level.Seven && (order.GetDelete() != nil || order.GetDrop() != nil) {
		order.Record = &logpb.DeleteRecord{}
	}
	return order
}

// ID returns a new id.
func (l *Log) ID() model.ID {
	l.Now = l.Now.Add(5 * time.Microsecond)
	return l.IDAt(l.Now)
}

// IDAt returns a new id with the given time.
func (l *Log) IDAt(t time.Time) model.ID { return ulid.MustNew(ulid.Timestamp(t), l.entropy) }

// File returns a new file.
func (l *Log) File(table, shard string, span model.Span) model.File {
	id := l.ID()
	return model.File{
		ID: id, Key: table + "/" + shard + "/" + id.String() + ".parquet", Table: table, Shard: shard,
		Span: span, Rows: 1 + l.random.Uint64N(1<<20), Bytes: 1 + l.random.Uint64N(80<<20),
	}
}

// Traffic returns n new files of uneven traffic: 1,000 Zipf tables whose 16 shards each flush once
// a minute, with one file in ten backfilled, and one in a thousand a year long.
func (l *Log) Traffic(n int) []model.File {
	files := make([]model.File, n)
	for i := range files {
		table := l.zipf.Uint64()
		flush, length := l.flushes[table], int64(time.Minute)
		l.flushes[table]++
		minute := flush / 16
		if die := l.random.IntN(1000); die == 0 {
			length = int64(365 * 24 * time.Hour)
		} else if die <= 100 {
			minute = l.random.Int64N(minute + 1)
		}
		start := TrafficStart + minute*int64(time.Minute) + l.random.Int64N(int64(time.Second))
		files[i] = l.File(fmt.Sprintf("table-%03d", table), fmt.Sprint(flush%16), model.Span{Min: start, Max: start + length - 1})
	}
	return files
}

// TrafficStart is where the data of Traffic begins, in Unix nanoseconds.
const TrafficStart int64 = 1_700_000_000e9

// Encode returns the command for a change, which gets a new id if it has none.
func (l *Log) Encode(change model.Change) []byte {
	if change.ID.IsZero() {
		change.ID = l.ID()
	}
	data, err := state.EncodeCommit(change)
	if err != nil {
		l.t.Fatal(err)
	}
	return data
}

// Commit applies a change that must be saved.
func (l *Log) Commit(add, remove []model.File) model.Position {
	outcome := l.Apply(l.Encode(model.Change{Add: add, Remove: remove}))
	if err := outcome.Err(); err != nil {
		l.t.Fatal(err)
	}
	return outcome.Position
}

// Fill commits n files of Traffic, and lets their ids pass the horizon.
func (l *Log) Fill(n int) {
	for ; n > 0; n -= 1000 {
		l.Commit(l.Traffic(min(n, 1000)), nil)
		l.Pass(time.Minute)
	}
	l.Pass(roster.DefaultHorizon + time.Second)
}
