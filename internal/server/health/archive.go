package health

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// maxArchiveLag is well past the 2 s by which an idle cluster's archive lags, and the 8 s after which answers give up on it.
const maxArchiveLag = 15 * time.Second

func archiveOf(a *roster.Archive) *api.Archive {
	if a == nil {
		return nil
	}
	return &api.Archive{Index: a.Index, Lag: durationpb.New(a.Lag), Failure: jobs.Brief(a.Failure)}
}

// inArchive finds that no writer extends the archive.
func (p *problems) inArchive(status *api.GetStatusResponse) {
	lag := status.Archive.GetLag().AsDuration()
	if lag <= maxArchiveLag {
		return
	}
	cause := "The bucket has not answered."
	if failure := status.Archive.Failure; failure != "" {
		cause = "The writers cannot extend it: " + failure
	}
	p.add(archiveBehind, "The archive is %v behind. No write of points or order is confirmed, and the plain commits of that time are only on the writers' disks. %s",
		lag.Round(time.Second), cause)
}

func (e exporter) archive(status *api.GetStatusResponse) {
	if a := status.Archive; a != nil {
		e.gauge("archived_index", "The last log index that this writer knows to be in the archive.", float64(a.Index))
		e.gauge("archive_lag_seconds", "The archive has every entry that this writer had applied this long ago.", a.Lag.AsDuration().Seconds())
	}
}
