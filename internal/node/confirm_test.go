package node_test

import (
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestAMergeEntersTheLogOnlyOnceAWriterHasSeenItsOutput(t *testing.T) {
	checkMerges(newCluster(t, 1))
}

func TestAWriterThatCannotReadTheBucketHasAnotherConfirmAMerge(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.leader() // which feeds no compactor
	for name := range c.nodes {
		if name != leader {
			c.blind.Store(name, true)
		}
	}
	checkMerges(c)
}

func checkMerges(c *cluster) {
	compactor := c.start("compactor", model.Compactor)
	c.awaitReady()
	for body, confirmed := range map[string]bool{"": false, "cut": false, "whole": true} {
		id := model.NewID()
		output := &logpb.JobResult_Output{Key: "data/" + id.String(), Rows: 1, Bytes: uint64(len("whole"))}
		if body != "" {
			c.put(output.Key, []byte(body))
		}
		end := &logpb.JobEnd{Id: id[:], Result: &logpb.JobResult{Outputs: []*logpb.JobResult_Output{output}}}
		command, err := state.EncodeJobs(id, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: end}})
		c.must(err)
		var at model.Position
		c.await("a writer or the log judges it", func() bool {
			at, err = compactor.Propose(c.Context(), command)
			return at.Index != 0 || !confirmed && err != nil && strings.Contains(err.Error(), "cannot confirm")
		})
		if (at.Index != 0) != confirmed {
			c.Errorf("with the object %q it reached index %d: %v", body, at.Index, err)
		}
	}
}
