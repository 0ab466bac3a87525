package learner

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxAsks = 64
	// dialTrips is the round trips of a dial: to connect, for TLS, and to greet.
	dialTrips = 3
	// farBehind is the entries past which a paged reader is sooner current by starting anew. A leader begins a checkpoint
	// every 100,000, so the newest is well within it.
	farBehind = 250_000
)

type ask struct {
	seq uint64
	at  time.Time
}

func (c *Core) ask() {
	if c.sources.feed == nil {
		return
	}
	c.seq++
	c.asks = append(c.asks[max(0, len(c.asks)+1-maxAsks):], ask{c.seq, c.now})
	m := &peerpb.Ask{Seq: c.seq, Staleness: int64(model.UnknownStaleness), Build: peerpb.NewBuild(c.Build), Zone: c.Zone, Condition: peerpb.NewCondition(c.condition())}
	if c.loading.held {
		_, read := c.Replica.Read(c.now)
		m.Applied, m.Staleness = read.Index, int64(read.Staleness)
	}
	c.sources.feed.Send(m)
}

// receiveNews extends the staleness bound. The writer held everything saved more than its own bound
// before it answered, and it answered after this node asked. No two clocks are compared.
func (c *Core) receiveNews(m *peerpb.News) {
	i := slices.IndexFunc(c.asks, func(a ask) bool { return a.seq == m.GetSeq() })
	if i < 0 {
		return
	}
	if c.loading.held && c.forkedFrom(model.Position{Index: m.GetIndex(), Term: m.GetIndexTerm()}) {
		c.reload("the writers have lost changes that this node holds")
		return
	}
	if c.loading.held && m.GetIndex() > c.Replica.Received().Index+farBehind && c.Replica.View().Catalog().Paged() {
		c.reload("this reader is far behind, and skips to the newest checkpoint")
		return
	}
	if bound := time.Duration(m.GetStaleness()); c.loading.held && bound >= 0 && bound != model.UnknownStaleness {
		c.Replica.Confirm(m.GetIndex(), c.asks[i].at.Add(-bound))
	}
	c.sources.dialTime = min(c.sources.dialTime, dialTrips*c.now.Sub(c.asks[i].at)) // That dial may have been slow for another reason.
	c.asks = c.asks[i+1:]
	c.news, c.newsAt = m, c.awake
	if m.GetLeader() != "" {
		c.leader, c.led = m.GetLeader(), c.awake
	}
	c.reports = map[uint64]roster.Report{}
	for _, r := range m.GetWriters() {
		c.reports[r.GetId()] = r.Model()
	}
	c.steer()
	c.load()
	c.sendRequests()
}

// forkedFrom reports whether the writers have lost entries that this node holds, as they have if they
// are in a later term at no later index.
func (c *Core) forkedFrom(theirs model.Position) bool {
	own := c.Replica.Position()
	return theirs.Term > own.Term && theirs.Index <= own.Index
}

// Status returns this node's view of the cluster.
func (c *Core) Status() roster.Status {
	_, read := c.Replica.Read(c.now)
	s := roster.Status{
		Self: c.Self, Term: max(c.news.GetTerm(), read.Term), Waiting: c.waiting(read), Tolerance: -1,
		Near: map[uint64]roster.Report{},
	}
	current := c.hasNews()
	if current {
		s.Leader, s.Tolerance = c.news.GetLeader(), int(c.news.GetTolerance())
	}
	if terms := c.Replica.Roster().Terms; current && read.Term > c.news.GetTerm() {
		s.Leader = "" // The log has outrun the news, whose leader is of an earlier term.
		if n := len(terms); n > 0 && terms[n-1].Term == read.Term {
			s.Leader = terms[n-1].Leader
		}
	}
	for id, report := range c.reports {
		report.Live, report.Silence = report.Live && current, report.Silence+c.awake-c.newsAt
		s.Near[id] = report
	}
	s.Near[c.Self.ID] = roster.Report{Live: true, Applied: read.Index, Staleness: read.Staleness, Build: c.Build, Zone: c.Zone, Condition: c.condition()}
	return s
}

func (c *Core) hasNews() bool { return c.news != nil && c.awake-c.newsAt < timers.News }

func (c *Core) condition() roster.Condition {
	return roster.Condition{Bucket: c.reach.verdict(c.awake), Backlog: c.backlog.files, BacklogGrows: c.backlog.grows(), Refusal: c.Refusal, Expiry: c.Expiry, Full: c.Full}
}

// waiting turns a ready learner unready only for a fault that a peer does not share. Staleness is none: it is labeled.
func (c *Core) waiting(read model.Read) string {
	_, member := c.Replica.Roster().Member(c.Self.ID)
	switch {
	case c.ready:
	case !c.loading.held:
		return "loading the catalog"
	case c.awake-c.led >= timers.ReadyAnyway:
	case !member:
		return "waiting for the leader to admit this node"
	case read.Staleness > timers.CaughtUp:
		return "catching up"
	}
	if c.ready = true; c.reach.verdict(c.awake) == roster.Lacking && c.peers().Reading > 0 {
		return fmt.Sprintf("it cannot use the bucket, and other %ss can", c.Self.Role)
	}
	return ""
}
