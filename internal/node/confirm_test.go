package node_test

import (
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestAMergeEntersTheLogOnlyOnceAWriterHasSeenItsOutput(t *testing.T) {
	checkMerges(newCluster(t, 1))
}

func TestAWriterThatCannotReadTheBucketHasAnotherConfirmAMerge(t *testing.T) {
	need.Long(t)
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
	// The writers have no executor, so they can check only an object's size, and only where that is to be enough.
	trust, err := state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{
		Order: &logpb.Order{Table: "t", Action: &logpb.Order_TrustCompactors{TrustCompactors: true}},
	}})
	c.must(err)
	c.await("the compactors are trusted", func() bool {
		_, err := compactor.Propose(c.Context(), trust)
		return err == nil
	})
	for body, confirmed := range map[string]bool{"": false, "cut": false, "whole": true} {
		c.save("compactor")
		output := &logpb.JobResult_Output{Key: "data/" + model.NewID().String(), Rows: 1, Bytes: uint64(len("whole"))}
		if body != "" {
			c.put(output.Key, []byte(body))
		}
		// The claim is in another's name, or the compactor would give it up.
		claim := &logpb.Job{Id: model.NewID().Bytes(), Kind: jobs.Compaction, Node: "another", Table: "t", Outputs: []string{output.Key}}
		propose := func(change *logpb.JobsCommand, refusal string) (at model.Position) {
			command, err := state.EncodeJobs(model.NewID(), change)
			c.must(err)
			c.await("a writer or the log judges it", func() bool {
				at, err = compactor.Propose(c.Context(), command)
				return at.Index != 0 || err != nil && refusal != "" && strings.Contains(err.Error(), refusal)
			})
			if at.Index != 0 {
				c.must(err)
			}
			return at
		}
		claimed := propose(&logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}}, "")
		input := jobs.InputOf(model.File{ID: c.saved[len(c.saved)-1]})
		result := &logpb.JobResult{ReadIndex: claimed.Index, Rewritten: []*logpb.JobResult_Input{input}, Outputs: []*logpb.JobResult_Output{output}}
		landing := &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: claim.Id, Result: result}}}
		if confirmed {
			propose(landing, "")
			continue
		}
		if at := propose(landing, "cannot confirm"); at.Index != 0 {
			c.Errorf("with the object %q it reached index %d", body, at.Index)
		}
		propose(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: claim.Id}}}, "")
	}
}
