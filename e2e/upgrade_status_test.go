package e2e_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// At level 5 this build's leader lets a window of a cleared rollup expire only as a whole. The last release lacks that rule.
func TestAnOldNodeCallsNoRetentionLateThatWaitsForAClearedRollupsWindow(t *testing.T) {
	need.Long(t)
	t.Parallel()
	b := fromTheLastRelease(t)
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1, Readers: 1})
	writer, reader := c.Nodes(model.Writer)[0], c.Nodes(model.Reader)[0]
	writer.Binary = b.current
	c.check(errors.Join(writer.Restart(), writer.WaitReady(c.ctx())))
	points := readings(hoursAgo(3), 5)
	c.setChain()
	c.write("wind", points)
	c.awaitChain(c.client(), points)
	c.keelson("policy", "clear", "rollup", "wind_1m")
	intoTheHour := time.Since(hoursAgo(3).Add(30 * time.Minute)).Round(time.Second)
	c.keelson("policy", "retention", "wind_1m", intoTheHour.String(), "--yes")

	var wrong error
	for end := time.Now().Add(time.Minute); wrong == nil && time.Now().Before(end); time.Sleep(time.Second) {
		wrong = c.latePolicy(reader)
	}
	c.check(c.latePolicy(writer))
	known.Bug(t, wrong)
}

// latePolicy returns a node's report of policy_late, or nil.
func (c cluster) latePolicy(n *local.Node) error {
	status, err := n.Status(c.ctx())
	c.check(err)
	for _, problem := range status.Problems {
		if problem.Kind == "policy_late" {
			return errors.New(problem.Message)
		}
	}
	return nil
}
