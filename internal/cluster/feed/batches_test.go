package feed

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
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
		for b, _ := shared.following(at); b != nil; b, _ = shared.following(at) {
			if again, _ := shared.following(at); b.err != nil || again != b {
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
