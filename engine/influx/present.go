package influx

import (
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// clockStep covers the steps in which the cluster's time moves, and clockLag how far a slow log may hold it back.
	clockStep = time.Second
	clockLag  = 30 * time.Second
)

// presentOf returns the value of now(). Points are timed by the cluster's clock, so that prevails over a node's which is wrong.
func presentOf(own, cluster time.Time, staleness time.Duration) time.Time {
	if staleness == model.UnknownStaleness || cluster.Unix() <= 0 {
		return own
	}
	latest := cluster.Add(staleness)
	if own.Add(clockStep).Before(cluster) || own.Sub(latest) > clockLag {
		return latest.Add(clockStep)
	}
	return own
}
