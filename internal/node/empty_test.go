package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWriterWithNoStateRefusesNoOrderForItsLevel(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 3)
	c.save("w1")
	c.stop("w3")
	c.must(os.RemoveAll(filepath.Join(c.dir, "w3")))
	n := c.start("w3", model.Writer)
	command := c.orderOfTheNewestLevel()
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if _, err := n.Propose(t.Context(), command); err != nil && strings.Contains(err.Error(), "at level 0") {
			t.Fatalf("the order got %v", err)
		}
	}
}

func (c *cluster) orderOfTheNewestLevel() []byte {
	command, err := state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{
		Order: &logpb.Order{Table: "t", Action: &logpb.Order_Resume{Resume: jobs.Retention}},
	}})
	c.must(err)
	var raised logpb.Command
	c.must(proto.Unmarshal(command, &raised))
	raised.Version += uint32(level.Newest - level.One)
	command, err = proto.Marshal(&raised)
	c.must(err)
	return command
}
