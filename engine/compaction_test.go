package engine

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/model"
)

func TestPickMerge(t *testing.T) {
	const second = time.Second
	hour := time.Date(2027, 1, 1, 5, 0, 0, 0, time.UTC)
	// file holds points of one instant of the hour, and was written at another.
	file := func(points, written time.Duration, bytes uint64) model.File {
		at := hour.Add(points).UnixNano()
		return model.File{ID: ulid.MustNewDefault(hour.Add(written)), Span: model.Span{Min: at, Max: at}, Bytes: bytes}
	}
	live := func(at time.Duration) model.File { return file(at, at, 1000) }
	rollup := live(second)
	rollup.Shard = model.RollupShard
	for name, c := range map[string]struct {
		now, keep time.Duration
		files     []model.File
		want      int
	}{
		"slot still filling":       {9 * second, 0, []model.File{live(second), live(2 * second)}, 0},
		"slot ended and quiet":     {12 * second, 0, []model.File{live(second), live(9 * second), live(11 * second)}, 2},
		"slot ended, not quiet":    {12 * second, 0, []model.File{live(second), file(2*second, 11*second, 1000)}, 0},
		"several, quiet":           {5 * second, 0, slices.Repeat([]model.File{live(second)}, severalFiles), severalFiles},
		"crowded, never quiet":     {second, 0, slices.Repeat([]model.File{live(second)}, 2*mergeFiles), mergeFiles},
		"wider slot ended":         {time.Minute, 0, []model.File{live(second), live(31 * second)}, 2},
		"wider than retention":     {time.Minute, 90 * second, []model.File{live(second), live(31 * second)}, 0},
		"only as much as fits":     {time.Hour, 0, slices.Repeat([]model.File{file(0, 0, mergeBytes/5)}, 7), 5},
		"of full size":             {time.Hour, 0, slices.Repeat([]model.File{file(0, 0, mergeBytes/4)}, 2), 0},
		"one dwarfs the late ones": {time.Hour, 0, []model.File{file(0, 0, 9<<20), live(second), live(second)}, 2},
		"rollups open to revision": {time.Minute, 0, []model.File{rollup, rollup}, 0},
		"rollups settled":          {time.Hour, 0, []model.File{rollup, rollup}, 2},
	} {
		now, cutoff := hour.Add(c.now), int64(math.MinInt64)
		if c.keep > 0 {
			cutoff = now.Add(-c.keep).UnixNano()
		}
		if got := len(picker{Offer: model.Offer{Now: now, Files: c.files}, cutoff: cutoff}.pick().Inputs); got != c.want {
			t.Errorf("%s: picked %d files, want %d", name, got, c.want)
		}
	}
}
