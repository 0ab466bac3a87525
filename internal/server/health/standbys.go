package health

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxStandbyLag is well past the restart of a mirror, and the leap after a short outage.
	maxStandbyLag = time.Minute
	// mostUnticked is longer than slow disks keep a tick, and keeps a bucket whose clock is ahead from raising an alarm.
	mostUnticked = maxStandbyLag / 2
	// promotedAfter is less than any promotion that cannot reach the bucket leaves a report unrenewed.
	promotedAfter = 3 * time.Second
	promotedNote  = "it has been promoted"
	// reportPatience bounds what a bucket that is down adds to a status.
	reportPatience = time.Second
	// reportLifetime bounds what one node can cost the bucket, however often it is asked.
	reportLifetime = 250 * time.Millisecond
)

// standbyNews reads the mirrors' reports, only when someone looks. Where the bucket does not answer, the last one stands.
type standbyNews struct {
	store bucket.Store

	mu      sync.Mutex // held while reading
	reports map[string]discovery.StandbyReport
	readAt  time.Time
}

// of returns the report of each of a view's standbys. One that is absent, or of an earlier standby of that name, is zero.
func (n *standbyNews) of(view *state.View) []discovery.StandbyReport {
	standbys := view.Jobs().Standbys()
	reports := make([]discovery.StandbyReport, len(standbys))
	if len(standbys) == 0 || n.store == nil {
		return reports
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.readAt) >= reportLifetime {
		n.read(standbys)
	}
	for i, standby := range standbys {
		if report := n.reports[standby.Name]; report.ID == view.Roster().Cluster && report.Added == standby.Index {
			reports[i] = report
		}
	}
	return reports
}

func (n *standbyNews) read(standbys []*logpb.Standby) {
	ctx, cancel := context.WithTimeout(context.Background(), reportPatience)
	defer cancel()
	read := make([]discovery.StandbyReport, len(standbys))
	_ = machine.Each(machine.System(), standbys, func(i int, standby *logpb.Standby) error {
		report, _, err := discovery.ReadStandbyReport(ctx, n.store, standby.Name)
		if err != nil {
			report = n.reports[standby.Name]
		}
		if time.Since(time.Unix(0, report.Wall)) > promotedAfter {
			if successor, _ := discovery.ReadSuccessor(ctx, n.store); successor.Location == standby.Location && successor.Index >= standby.Index {
				report.Note = promotedNote
			}
		}
		read[i] = report
		return nil
	})
	n.reports, n.readAt = map[string]discovery.StandbyReport{}, time.Now()
	for i, standby := range standbys {
		n.reports[standby.Name] = read[i]
	}
}

// Standbys says how far each standby of a view has come. It may wait a second for the bucket.
func (m *Monitor) Standbys(view *state.View) (all []*api.Standby) {
	reports := m.standbys.of(view)
	latest, read := m.node.Replica().Read(time.Now()) // A time from before that wait would understate the lag.
	var bucketTime time.Time
	if m.standbys.store != nil {
		bucketTime = m.standbys.store.Time()
	}
	for i, report := range reports {
		standby := standbyOf(view, view.Jobs().Standbys()[i], report)
		if latest != nil {
			standby.Lag = lagBehind(latest, read, latestOf(m.node.Wall(), bucketTime, latest), view.Jobs().Standbys()[i], report)
		}
		all = append(all, standby)
	}
	return all
}

// latestOf lets the bucket's clock stand in for a node's that is behind.
func latestOf(own, bucket time.Time, view *state.View) time.Time {
	bucket = slices.MinFunc([]time.Time{bucket, time.Unix(0, view.Clock().Wall).Add(mostUnticked)}, time.Time.Compare)
	return slices.MaxFunc([]time.Time{own, bucket}, time.Time.Compare)
}

// lagBehind goes by the cluster's clock, so a mirror that has died shows as lag. That clock stands still between two ticks, and
// for as long as a node is stale, so both are added. On slow disks even a fresh node's last tick may be of any age, so the node's
// own clock counts if it is later. It returns nil if the staleness has no bound.
func lagBehind(view *state.View, read model.Read, now time.Time, listed *logpb.Standby, report discovery.StandbyReport) *durationpb.Duration {
	if read.Staleness == model.UnknownStaleness {
		return nil
	}
	since := listed.GetAt()
	if report.Index != 0 {
		since = report.Wall
	}
	return durationpb.New(max(0, time.Duration(view.Clock().Wall-since)+service.BetweenTicks+read.Staleness, time.Duration(now.UnixNano()-since)))
}

func standbyOf(view *state.View, listed *logpb.Standby, report discovery.StandbyReport) *api.Standby {
	standby := &api.Standby{
		Name: listed.Name, Location: listed.Location, Added: api.TimeOf(listed.At), Index: report.Index,
		Note: strings.ToValidUTF8(report.Note, ""), Endpoint: report.Endpoint, PrimaryEndpoint: report.PrimaryEndpoint,
	}
	if report.Epoch == view.Roster().Epoch { // A restore may have brought rows back.
		standby.ErasedThrough = report.Erased
	}
	if report.ID == "" {
		standby.Note = "no mirror has reported"
	}
	return standby
}

// AwaitStandbys takes back the word "erased" from the deletes whose rows a standby may still hold.
func (m *Monitor) AwaitStandbys(view *state.View, deletions []*api.Deletion, erasures []*logpb.Erasure) {
	for i, report := range m.standbys.of(view) {
		standby := view.Jobs().Standbys()[i]
		for j, d := range deletions {
			if d.State == "erased" && (report.Epoch != view.Roster().Epoch || !report.HasErased(erasures[j].Finished)) {
				d.State, d.WaitsFor = "removed", fmt.Sprintf("the mirror's sweep of the standby %s, at %s", standby.Name, standby.Location)
				if report.KeepsVersions {
					d.WaitsFor += ", and that bucket to expire its old versions. That takes a lifecycle rule, and s3:ListBucketVersions for the mirror to see it"
				}
			}
		}
	}
}

func (p *problems) inStandbys(status *api.GetStatusResponse) {
	for _, standby := range status.Standbys {
		lag := standby.Lag.AsDuration().Round(time.Second)
		if standby.Note == promotedNote {
			p.add(standbyBehind, "The standby %s has been promoted, so this cluster takes no write. Send the clients to the one on %s, and stop these nodes.", standby.Name, standby.Location)
			continue
		}
		if lag <= maxStandbyLag {
			continue
		}
		state := advise("is %v behind, and the loss of this bucket would lose that much", lag)
		if standby.Index == 0 {
			state = advise("was added %v ago, and has no whole copy yet", lag)
		}
		cause := advice("Its mirror may have stopped, or may not reach this bucket.")
		if standby.Note != "" {
			cause = advise("The last news: %s.", standby.Note)
		}
		p.add(standbyBehind, "The standby %s %s. %s", standby.Name, state, cause)
	}
}

func (e exporter) standbys(status *api.GetStatusResponse) {
	for _, standby := range status.Standbys {
		lag := math.Inf(1)
		if standby.Lag != nil {
			lag = standby.Lag.AsDuration().Seconds()
		}
		e.gauge("standby_lag_seconds", "The standby has all that was confirmed this long ago. Until it is whole, this is the time since it was added. It is +Inf if this node cannot tell.",
			lag, "standby", standby.Name)
	}
}
