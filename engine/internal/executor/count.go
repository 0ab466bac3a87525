package executor

import (
	"context"
	"hash/maphash"
	"maps"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// maxSample is the most rows that are counted exactly. Of more, the count is within about 1%.
const maxSample = 1 << 18

// Count goes by each row's series and time.
func (e *Executor) Count(ctx context.Context, objects model.Objects, files []model.File) (uint64, error) {
	request := reading.Request{Selection: reading.Selection{Span: model.AllTime()}}
	request.NoCells = true
	for i := range files {
		request.Files = append(request.Files, &files[i])
	}
	seed, rows := maphash.MakeSeed(), sample{hashes: map[uint64]struct{}{}}
	err := e.summingReader(objects, scanAheadBytes).Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		var spelling []byte
		for _, run := range g.Runs {
			spelling = g.AppendSeries(spelling[:0], run.From)
			series := maphash.Bytes(seed, spelling)
			for _, at := range g.Times[run.From:run.To] {
				rows.add(maphash.Comparable(seed, [2]uint64{series, uint64(at)}))
			}
		}
		return nil
	})
	return rows.count(), err
}

// sample counts distinct hashes in bounded memory. It keeps those that end in so many zero bits.
type sample struct {
	hashes map[uint64]struct{}
	zeros  int
}

func (s *sample) keeps(hash uint64) bool { return hash&(1<<s.zeros-1) == 0 }

func (s *sample) add(hash uint64) {
	if !s.keeps(hash) {
		return
	}
	if s.hashes[hash] = struct{}{}; len(s.hashes) > maxSample {
		s.zeros++
		maps.DeleteFunc(s.hashes, func(hash uint64, _ struct{}) bool { return !s.keeps(hash) })
	}
}

func (s *sample) count() uint64 { return uint64(len(s.hashes)) << s.zeros }
