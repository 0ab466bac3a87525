package garbage

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// BenchmarkPassingToAHold lands a collection with as many held tombstones as a leader puts in one, each under every hold.
func BenchmarkPassingToAHold(b *testing.B) {
	files := make([]model.File, jobs.MaxFiles)
	for i := range files {
		id := model.NewIDAt(time.Now().Add(time.Duration(i) * 3 * time.Millisecond))
		files[i] = model.File{Index: 1e6, Key: fmt.Sprintf("%sdata/table_%d/%s.parquet", Folder(model.ID{}.String()), i/16, id)}
	}
	for _, holds := range []int{1, 7, MaxHolds} {
		b.Run(fmt.Sprint(holds, " holds"), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				s := New(new(Bin), new(jobs.Board))
				for i := range holds {
					s.holds = append(s.holds, hold{Hold: &logpb.Hold{Id: model.NewID().Bytes(), Index: 1e9 + uint64(i), Until: 1}})
				}
				s.Bury(files, jobs.Env{})
				b.StartTimer()
				s.LandCollection(&logpb.Job{Collection: &logpb.Collection{Below: jobs.MaxFiles}})
				b.ReportMetric(float64(len(s.holds[0].kept.Chunks()[0].Data))/jobs.MaxFiles, "bytes/object")
			}
		})
	}
}
