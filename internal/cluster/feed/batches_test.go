package feed

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
)

// oneTerm is as much of a Source as effects need.
type oneTerm struct {
	Source
	term uint64
}

func (s oneTerm) Term(uint64) (uint64, error) { return s.term, nil }

func TestReadersShareSmallBatchesAndCatchUpInPieces(t *testing.T) {
	l, writer, reader, first := statetest.New(t), replica.New(), replica.New(), statetest.New(t).State
	writer.Restore(statetest.New(t).State)
	first.Follow()
	reader.Restore(first)
	l.Observe = func(e state.Entry) { writer.Apply([]state.Entry{e}) }
	shared := NewServer(nil, writer, oneTerm{term: l.Term}).batches
	at := place{peerpb.Subscribe_FORM_EFFECTS, reader.Position(), reader.Position().Index}
	var feed peerpb.Decompressor
	for _, round := range []struct{ changes, batches int }{{3 * stride, 4}, {200, 1}} {
		for range round.changes {
			l.Commit(l.Traffic(1), nil)
		}
		shared.advance(writer.View())
		count, bytes := 0, 0
		for b := shared.following(at, nil); b != nil; b = shared.following(at, nil) {
			if again := shared.following(at, nil); b.err != nil || again != b {
				t.Fatalf("the batch after %v was made twice, or failed: %v", at.after, b.err)
			}
			m, err := feed.Unpack(b.messages[0])
			if effects, _ := m.(*logpb.Effects); err == nil {
				err = reader.ApplyEffects(effects)
			}
			if err != nil {
				t.Fatal(err)
			}
			at, count, bytes = b.to, count+1, bytes+b.bytes
		}
		t.Logf("%.1f bytes a change", float64(bytes)/float64(round.changes))
		if reader.View().Hash() != writer.View().Hash() || count != round.batches || bytes > 45*round.changes {
			t.Errorf("%d changes took %d batches and %d bytes, and led to %v", round.changes, count, bytes, reader.Position())
		}
	}
}

// direct is a connection to a reader that applies each message as it is sent.
type direct struct {
	peer.Conn
	feed   peerpb.Decompressor
	reader *replica.Replica
	// These are the bytes of the largest message, and of all.
	largest, sent int
}

func (d *direct) Send(m proto.Message) error {
	d.largest, d.sent = max(d.largest, proto.Size(m)), d.sent+proto.Size(m)
	m, err := d.feed.Unpack(m)
	if effects, ok := m.(*logpb.Effects); ok && err == nil {
		return d.reader.ApplyEffects(effects)
	}
	return err
}

// burial is a writer whose reader catches up only after each wave of removals.
type burial struct {
	*testing.T
	log    *statetest.Log
	writer *replica.Replica
	feed   *Feed
	conn   *direct
}

func newBurial(t *testing.T) burial {
	b, first := burial{T: t, log: statetest.New(t), writer: replica.New(), conn: &direct{reader: replica.New()}}, statetest.New(t).State
	b.writer.Restore(statetest.New(t).State)
	first.Follow()
	b.conn.reader.Restore(first)
	b.log.Observe = func(e state.Entry) { b.writer.Apply([]state.Entry{e}) }
	b.feed, _ = NewServer(machine.System(), b.writer, oneTerm{term: b.log.Term}).Open(t.Context(), b.conn)
	b.feed.at = place{peerpb.Subscribe_FORM_EFFECTS, first.Position(), first.Position().Index}
	return b
}

// wave returns the bytes that the reader is sent for so many thousands of files that come and go.
func (b burial) wave(thousands int) int {
	for range thousands {
		files := b.log.Traffic(1000)
		b.log.Commit(files, nil)
		b.log.Commit(nil, files)
	}
	for range keptViews {
		b.feed.server.batches.advance(b.writer.View())
	}
	b.conn.sent = 0
	for b.feed.wake(); b.feed.due.Swap(false); {
		if err := b.feed.sendBatch(); err != nil {
			b.Fatal(err)
		}
	}
	if b.conn.reader.View().Hash() != b.writer.View().Hash() {
		b.Fatalf("the reader differs from the writer, at %v", b.conn.reader.Position())
	}
	return b.conn.sent
}

func TestNoMessageGrowsWithTheTombstonesThatAReaderLacks(t *testing.T) {
	need.Long(t)
	b := newBurial(t)
	b.wave(3)
	sent := b.wave(60)
	if b.conn.largest > sent/10 {
		t.Errorf("one message has %d of %d bytes", b.conn.largest, sent)
	}
	if again := b.wave(1); again > sent/30 {
		t.Errorf("a sixtieth as many files took %d bytes, against %d", again, sent)
	}
}

func TestAReaderMayKeepStubsForTheTombstonesThatItLacked(t *testing.T) {
	b := newBurial(t)
	b.conn.feed.KeepChunk = func(chunk []byte, _ int64) []byte { return state.StubOf(chunk) }
	for _, thousands := range []int{3, 20, 1, 20} {
		b.wave(thousands)
	}
	if view := b.conn.reader.View(); !view.HasStubs() || view.PageableBytes() > b.writer.View().PageableBytes()/10 {
		t.Errorf("it holds %d bytes of %d", view.PageableBytes(), b.writer.View().PageableBytes())
	}
}
