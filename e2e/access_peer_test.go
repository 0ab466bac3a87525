package e2e_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// members reads the roster, ids and all, from a backup.
func (c cluster) members() roster.Roster {
	c.t.Helper()
	var backup bytes.Buffer
	c.check(c.client(c.leader()).Backup(c.ctx(), &backup, false))
	restored, err := snapshot.Read(&backup)
	c.check(err)
	return restored.View().Roster()
}

const strangersBoot = 7

// dialAs opens a connection to the first writer, with a role's credential and any id.
func (c cluster) dialAs(role model.Role, id uint64, members roster.Roster, purpose peer.Purpose) peer.Conn {
	c.t.Helper()
	credentials, err := identity.Load(c.Credentials(string(role)))
	c.check(err)
	from := peer.Identity{
		Member: roster.Member{ID: id, Name: "stranger", Role: role, Address: "127.0.0.1:1"},
		Boot:   strangersBoot, Cluster: fmt.Sprintf("%s/%d", members.Cluster, members.Epoch), Bucket: c.Store.InHandshake(),
		Level: level.Newest,
	}
	conn, err := peer.TCP{Credentials: credentials}.Dial(c.ctx(), from, members.Writers()[0], purpose)
	c.check(err)
	c.t.Cleanup(conn.Close)
	return conn
}

func TestReadersCannotKeepAWriterFromItsSnapshot(t *testing.T) {
	c := start(t, local.Config{Writers: 1, TLS: true})
	members := c.members()
	for range 16 { // Each waits for an index that never comes.
		c.dialAs(model.Reader, 1, members, peer.Purpose{Kind: peer.Snapshot, MinIndex: math.MaxUint64})
	}
	_, err := snapshot.Read(c.dialAs(model.Writer, 1, members, peer.Purpose{Kind: peer.Snapshot}))
	c.check(err)
}

func TestAReaderCannotSpeakForAnotherMember(t *testing.T) {
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	var members roster.Roster
	c.eventually("the reader is a member", func(context.Context) error {
		if members = c.members(); len(members.Members) != 2 {
			return fmt.Errorf("the members are %v", members.Members)
		}
		return nil
	})
	// leave says under an id that it is leaving, and reports whether the writer listened.
	leave := func(id uint64) bool {
		conn := c.dialAs(model.Reader, id, members, peer.Purpose{Kind: peer.Feed})
		c.check(errors.Join(conn.Send(&peerpb.Ask{Leaving: true}), conn.Flush()))
		_, err := conn.Receive()
		return err == nil
	}
	if !leave(rights.LearnerID(strangersBoot)) {
		t.Error("a reader was not heard under its own id")
	}
	for _, m := range members.Members {
		if leave(m.ID) {
			t.Errorf("a reader was heard under the id of %s", m.Name)
		}
	}
	if now := c.members(); !slices.Equal(now.Members, members.Members) {
		t.Errorf("the members went from %v to %v", members.Members, now.Members)
	}
}

func TestACompactorsCredentialMergesFiles(t *testing.T) {
	c := start(t, local.Config{Writers: 1, Compactors: 1, TLS: true})
	for _, line := range []string{"wind power=1 1", "wind power=1 2"} {
		c.check(c.postLines(c.ctx(), c.leader(), line))
	}
	cl := c.client()
	c.eventually("the files are merged", func(ctx context.Context) error {
		files, err := list(ctx, cl, "wind")
		if err == nil && len(files) != 1 {
			err = fmt.Errorf("%d are live", len(files))
		}
		return err
	})
	c.awaitCount("wind", "power", 2)
}

// A learner refuses these by itself, but whoever holds its credential can run one that does not.
func TestAWriterRefusesWhatAFeedMayNotCarry(t *testing.T) {
	c := start(t, local.Config{Writers: 2, TLS: true})
	c.writeLines("wind power=1")
	members, before := c.members(), c.files("wind")
	order, err := state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: &logpb.Order{}}})
	c.check(err)
	removal, err := state.EncodeCommit(model.Change{ID: model.NewID(), Remove: before})
	c.check(err)
	ops := []*peerpb.Op{
		{Seq: 1, Command: removal},
		{Seq: 2, Command: state.EncodeMark(model.NewID())},
		{Seq: 3, Remove: members.Writers()[1].ID},
		{Seq: 4, Transfer: &peerpb.Transfer{}},
		{Seq: 5, Command: order},
	}
	for _, role := range []model.Role{model.Reader, model.Compactor} {
		conn := c.dialAs(role, rights.LearnerID(strangersBoot), members, peer.Purpose{Kind: peer.Feed})
		c.check(errors.Join(conn.Send(&peerpb.Forward{Ops: ops}), conn.Flush()))
		for answered := 0; answered < len(ops); {
			message, err := conn.Receive()
			c.check(err)
			answers, _ := message.(*peerpb.Answers)
			for _, answer := range answers.GetAnswers() {
				answered++
				if _, err := answer.Result(); err == nil || !strings.Contains(err.Error(), "cannot vouch") {
					t.Errorf("request %d of a %s: got %v", answer.GetSeq(), role, err)
				}
			}
		}
	}
	if voters, files := c.members().Writers(), c.files("wind"); len(voters) != 2 || len(files) != len(before) {
		t.Errorf("something changed: writers %v, files %v", voters, files)
	}
}

// A request that was sent could only end in doubt, since the writer never answers.
func TestAReaderRefusesACertificatesChangeWithoutAWriter(t *testing.T) {
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	catalog := api.NewCatalogServiceClient(c.HTTP, c.Nodes(model.Reader)[0].URL())
	commit := connect.NewRequest(api.CommitRequestOf(adding(foreignFile("wind", time.Now()))))
	writer := c.leader()
	writer.Freeze()
	defer writer.Thaw()
	_, err := catalog.Commit(c.ctx(), commit)
	if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Unreachable {
		t.Errorf("got %v, want to be sent to a writer", err)
	}
}
