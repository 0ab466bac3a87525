// Package servertest stands in for consensus in the tests of a node's public face.
package servertest

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// Solo is the consensus of a cluster of one writer: it applies each command at once, on the real
// state machine. A test changes its news to play a follower or a node that is cut off.
type Solo struct {
	Replica *replica.Replica

	mu       sync.Mutex
	News     roster.Status
	CutOff   bool
	Failure  error  // of every proposal
	Discard  bool   // answers without applying
	Proposed func() // runs before each
}

// Change edits the fields under the lock.
func (c *Solo) Change(edit func(*Solo)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit(c)
}

// Propose implements service.Consensus.
func (c *Solo) Propose(_ context.Context, command []byte) (model.Position, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Proposed != nil {
		c.Proposed()
	}
	if c.Failure != nil || c.Discard {
		return model.Position{}, c.Failure
	}
	outcome := c.Replica.Apply([]state.Entry{{Index: c.Replica.Position().Index + 1, Term: 1, Data: command}})[0]
	return outcome.Position, outcome.Err()
}

// ReadIndex implements service.Consensus.
func (c *Solo) ReadIndex(context.Context) (uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.CutOff {
		return 0, model.Refuse(model.NoMajority, "no leader")
	}
	return c.Replica.Position().Index, nil
}

// Status implements service.Consensus.
func (c *Solo) Status() roster.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.News
}

// Transfer implements service.Consensus.
func (*Solo) Transfer(context.Context, string) (uint64, error) { return 1, nil }

// Remove implements service.Consensus.
func (*Solo) Remove(_ context.Context, name string) (uint64, error) {
	return 0, model.Refuse(model.NotFound, "no member is named %q", name)
}

// Founder is the first writer of each test's cluster.
var Founder = roster.Member{ID: 1, Name: "writer-1", Role: model.Writer, Address: "127.0.0.1:1", Seat: roster.Voter}

// Fleet returns a roster of voters and readers, and news that all of them are live.
func Fleet(writers, readers int) (roster.Roster, map[uint64]roster.Report) {
	r, reports := roster.Found("test", 1, Founder, 1), map[uint64]roster.Report{}
	r.Members, r.Terms = nil, []roster.Term{{Term: 1, Leader: Founder.Name, Reason: "start", Since: time.Now()}}
	for i := range writers + readers {
		m := roster.Member{ID: uint64(i + 1), Name: fmt.Sprint("writer-", i+1), Role: model.Writer, Address: "127.0.0.1:1", Seat: roster.Voter}
		if i >= writers {
			m.Name, m.Role, m.Seat = fmt.Sprint("reader-", i+1-writers), model.Reader, roster.Learner
		}
		r.Members, reports[m.ID] = append(r.Members, m), roster.Report{Live: true}
	}
	return r, reports
}

// NewSolo returns the consensus of a cluster that Founder leads, and whose clock has started.
func NewSolo(t testing.TB, members roster.Roster) *Solo {
	c := &Solo{Replica: replica.New(), News: roster.Status{
		Archive: &roster.Archive{},
		Self:    Founder, Term: 1, Leader: Founder.Name, Leading: true, Near: map[uint64]roster.Report{Founder.ID: {Live: true}},
	}}
	c.Replica.Restore(state.New(members))
	if _, err := c.Propose(t.Context(), statetest.Tick(members.Level, time.Now(), 0)); err != nil {
		t.Fatal(err)
	}
	return c
}

// NewestBuild is what a member that runs this program reports.
var NewestBuild = roster.Build{Version: "test", Level: uint32(level.Newest)}

// Rolled returns a fleet at level 6 whose members all run this build. Its writers have the ids 1 to
// 3, and its readers 4 and 5.
func Rolled() (roster.Roster, map[uint64]roster.Report) {
	members, reports := Fleet(3, 2)
	members.Level = level.Served
	for id := range reports {
		reports[id] = roster.Report{Live: true, Build: NewestBuild}
	}
	return members, reports
}

// Adding returns a change that adds n new files to a table.
func Adding(table string, n int) model.Change {
	change := model.Change{ID: model.NewID()}
	for i := range int64(n) {
		id := model.NewID()
		change.Add = append(change.Add, model.File{ID: id, Key: fmt.Sprintf("data/%s.bin", id), Table: table, Span: model.Span{Min: i, Max: i}})
	}
	return change
}

// H2C speaks HTTP/2, and takes only so many bytes of a reply that nobody reads.
func H2C(t testing.TB, window int) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: window}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// ProposeChanges implements service.Consensus.
func (c *Solo) ProposeChanges(ctx context.Context, changes []requests.Change) {
	for i, change := range changes {
		if change.Err == nil {
			changes[i].Saved, changes[i].Err = c.Propose(ctx, change.Command)
		}
	}
}

// AwaitArchived implements service.Consensus.
func (*Solo) AwaitArchived(context.Context, uint64) error { return nil }
