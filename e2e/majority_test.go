package e2e_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestWithNoMajorityChangesAreRefusedAndReadersServe(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	reader, survivor := c.Nodes(model.Reader)[0], c.leader()
	points := readings(hoursAgo(1), 10)
	c.write("wind", points)
	saved := c.files("wind", reader)

	lost := c.writersBut(survivor)
	for _, n := range lost {
		n.Kill()
	}
	lostAt := time.Now()
	for _, n := range c.Running() {
		c.eventually(n.Name+" knows of no leader", func(ctx context.Context) error {
			status, err := n.Status(ctx)
			if status.GetLeader() != "" {
				return errors.New("it names " + status.Leader)
			}
			return err
		})
		_, err := c.client(n).Commit(c.ctx(), adding(foreignFile("refused", time.Now())))
		if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.NoMajority {
			t.Errorf("a change on %s: got %v, want a refusal for no majority", n.Name, err)
		}
	}
	c.try("policy", "retention", "wind", "1s", "--yes").expect(t, 1, "nothing was changed", "majority")
	c.try("status").expect(t, 3)
	if err := c.postLines(c.ctx(), survivor, lineProtocol("refused", points)); err == nil {
		t.Error("ingest was acknowledged with no majority")
	}

	// The reader answers as before, owns up to the outage, and fails whoever demands better.
	all, outage := model.Selection{Table: "wind", Span: model.AllTime()}, time.Since(lostAt)
	listing, err := c.client(reader).List(c.ctx(), all, model.Freshness{})
	if err != nil || len(listing.Files) != len(saved) || listing.Read.Staleness < outage || listing.Read.Linearizable {
		t.Errorf("%v into the outage the reader lists %d of %d files, labeled %+v: %v", outage, len(listing.Files), len(saved), listing.Read, err)
	}
	answer, err := c.client(reader).Query.Query(c.ctx(), connect.NewRequest(&api.QueryRequest{Table: "wind", Field: "power"}))
	if err != nil || answer.Msg.Rows[0].Count != uint64(len(points)) {
		t.Errorf("the reader's query: %v, %v", answer, err)
	}
	c.check(reader.Ready(c.ctx()))
	for _, demand := range []model.Freshness{{Linearizable: true}, {MaxStaleness: new(outage / 2)}} {
		if _, err := c.client(reader).List(c.ctx(), all, demand); api.RefusalIn(err) == nil {
			t.Errorf("a read that demands %+v: got %v, want a refusal", demand, err)
		}
	}

	// What was refused never shows up later.
	c.check(lost[0].Start())
	c.write("after", points)
	c.check(holdsExactly(c.ctx(), c.client(reader), "wind", time.Second, points))
	if files := c.files("refused", reader); len(files) > 0 {
		t.Errorf("refused changes were applied: %v", files)
	}
}
