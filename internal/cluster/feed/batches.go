package feed

import (
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// keptViews is how many rounds a reader may miss, and still get the smallest patch.
	keptViews = 4
	// The cache holds what a crowd of new readers needs to come from a checkpoint to the present.
	cachedBatches = 1024
	cachedBytes   = 32 << 20
	// batchEditBytes bounds a batch of effects, so that news and answers do not wait behind a long backlog.
	batchEditBytes = 512 << 10
	// A batch for a reader that is far behind ends at a multiple of stride. So those that began apart soon share theirs.
	stride = 4096
)

// place is all that decides which batch a feed gets next.
type place struct {
	form  peerpb.Subscribe_Form
	after model.Position
	// patched is as in a Subscribe.
	patched uint64
}

// batch is made once, for all the feeds that come to one place.
type batch struct {
	once     sync.Once
	from, to place
	// chunks go ahead of messages. They share the state's memory, and are compressed only as a feed sends them.
	chunks   [][]byte
	messages []proto.Message
	// watermark is that of the view at to.patched, if that is known.
	watermark *state.Watermark
	err       error
	// bytes is zero until the batch is counted in the cache, whose lock guards it.
	bytes int
}

// batches makes what the feeds send. It is safe for concurrent use.
type batches struct {
	replica    *replica.Replica
	source     Source
	compressor peerpb.Compressor

	mu sync.Mutex
	// views are those of the latest rounds, oldest first. All feeds are sent as far as the newest, and so stay in step.
	views  []*state.View
	cached map[place]*batch
	// made lists the cached batches that are complete, oldest first.
	made  []*batch
	bytes int
}

// advance begins a round.
func (bs *batches) advance(view *state.View) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.views = append(slices.Clone(bs.views[max(0, len(bs.views)+1-keptViews):]), view)
}

// following returns the batch that leads on from a place, or nil if there is none yet. The watermark is that of
// the batch which led to the place, or nil.
func (bs *batches) following(from place, watermark *state.Watermark) *batch {
	b, views := bs.find(from)
	if b == nil {
		return nil
	}
	b.once.Do(func() {
		b.watermark = watermark
		b.err = bs.make(b, views)
		bs.keep(b)
	})
	return b
}

// end returns the index at which the round ends. Call it only once there has been a batch.
func (bs *batches) end() uint64 {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	return bs.views[len(bs.views)-1].Position().Index
}

func (bs *batches) find(from place) (*batch, []*state.View) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if len(bs.views) == 0 || from.after.Index >= bs.views[len(bs.views)-1].Position().Index {
		return nil, nil
	}
	b := bs.cached[from]
	if b == nil {
		b = &batch{from: from}
		bs.cached[from] = b
	}
	return b, bs.views
}

// keep counts a batch that has been made, and drops the oldest to make room. It does not keep a failure.
func (bs *batches) keep(b *batch) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if b.err != nil {
		delete(bs.cached, b.from)
		return
	}
	for _, m := range b.messages {
		b.bytes += proto.Size(m)
	}
	for _, chunk := range b.chunks {
		b.bytes += len(chunk)
	}
	for bs.bytes += b.bytes; len(bs.made) >= cachedBatches || len(bs.made) > 0 && bs.bytes > cachedBytes; {
		oldest := bs.made[0]
		delete(bs.cached, oldest.from)
		bs.made[0], bs.made, bs.bytes = nil, bs.made[1:], bs.bytes-oldest.bytes
	}
	bs.made = append(bs.made, b)
}

func (bs *batches) make(b *batch, views []*state.View) (err error) {
	var content peerpb.Batch
	if b.from.form == peerpb.Subscribe_FORM_EFFECTS {
		err = bs.addEffects(&content, b.from, b.watermark, views)
	} else {
		content.Entries, err = bs.source.Following(b.from.after, views[len(views)-1].Position().Index)
	}
	if err != nil {
		return err
	}
	b.to = place{b.from.form, content.End().Model(), content.End().GetIndex()}
	switch {
	case content.Effects == nil:
		b.watermark = nil
	case content.Effects.Patch == nil:
		b.to.patched = b.from.patched
	default:
		b.watermark = new(views[len(views)-1].Watermark())
	}
	b.chunks = content.TakeChunks()
	b.messages, err = bs.compressor.Compress(&content)
	return err
}

func (bs *batches) addEffects(content *peerpb.Batch, from place, watermark *state.Watermark, views []*state.View) (err error) {
	if term, err := bs.source.Term(from.after.Index); err != nil || term != from.after.Term {
		return replica.ErrForgotten
	}
	reader := replica.Reader{Edited: from.after.Index, Patched: from.patched, Watermark: watermark}
	for _, view := range views {
		if view.Position().Index == from.patched {
			reader.View = view
		}
	}
	newest, through := views[len(views)-1], uint64(math.MaxUint64)
	if newest.Position().Index-from.after.Index > stride {
		through = (from.after.Index/stride + 1) * stride
	}
	if content.Effects, err = bs.replica.Effects(reader, newest, through, batchEditBytes); err == nil {
		content.Effects.Term, err = bs.source.Term(content.Effects.GetIndex())
	}
	return err
}
