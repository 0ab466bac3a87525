package learner

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const maxSources = 4 * roster.MaxWriters

// source is a writer that could feed this learner.
type source struct {
	// Member has the address that is dialed next.
	roster.Member
	// listed is the writer's address in the roster, and found the last that it was introduced with.
	listed, found string
	// shunnedUntil is zero unless it has failed since it last opened a feed.
	shunnedUntil time.Duration
	dialing      bool
	dialed       time.Duration
}

type sources struct {
	all     []*source
	current *source
	feed    Feed
	// opened is when the feed could first carry anything, and heard when it last carried anything.
	opened, heard time.Duration
	patience      time.Duration
	// dialTime is how long the last feed took to open, which is at least a round trip.
	dialTime time.Duration
}

// Introduce tells the Core of a writer, with an address that is likely more recent than the roster's.
func (c *Core) Introduce(m roster.Member) {
	if s := c.sources.of(m); s.found != m.Address {
		s.found, s.Address = m.Address, m.Address
	}
	c.steer()
}

// of returns a writer's source, which it adds if there is none.
func (ss *sources) of(m roster.Member) *source {
	if i := slices.IndexFunc(ss.all, func(s *source) bool { return s.ID == m.ID }); i >= 0 {
		return ss.all[i]
	}
	s := &source{Member: m}
	ss.all = append(ss.all[max(0, len(ss.all)+1-maxSources):], s)
	return s
}

// tryOtherAddress follows a failed dial. Either address may be the outdated one, so they take turns:
// a learner's roster does not change while it has no feed, and its bucket may be down.
func (s *source) tryOtherAddress() {
	if s.Address == s.found {
		s.Address = cmp.Or(s.listed, s.found)
	} else {
		s.Address = cmp.Or(s.found, s.listed)
	}
}

// cost ranks a source: a sound follower in this zone, since traffic between zones is paid for, then one in
// another, then a sound leader, then the rest. A removed writer is about to stop, though the news may still call it
// live. A move to it would lose the answers that are on their way, and bring none.
func (c *Core) cost(s *source) int {
	report, known := c.reports[s.ID]
	_, removed := c.Replica.Roster().Retirement(s.ID)
	switch {
	case c.awake < s.shunnedUntil:
		return 5
	case removed, c.news != nil && (!known || !report.Live):
		return 4
	case known && report.Staleness > timers.StaleSource:
		return 3
	case s.Name == c.leader:
		return 2
	case c.Zone != "" && report.Zone != c.Zone:
		return 1
	}
	return 0
}

// bestSource breaks ties by a hash of both ids, which spreads the fleet evenly and moves few
// learners when a writer comes or goes.
func (c *Core) bestSource() *source {
	affinity := func(s *source) uint64 {
		high, low := bits.Mul64(s.ID^c.Self.ID, 0x9e3779b97f4a7c15)
		high, low = bits.Mul64(high^low, 0xbf58476d1ce4e5b9)
		return high ^ low
	}
	var best *source
	for _, s := range c.sources.all {
		if best == nil || cmp.Or(
			cmp.Compare(c.cost(s), c.cost(best)),
			cmp.Compare(max(s.shunnedUntil, c.awake), max(best.shunnedUntil, c.awake)),
			cmp.Compare(affinity(s), affinity(best)),
		) < 0 {
			best = s
		}
	}
	return best
}

// steer keeps the learner on the best source. A working feed is closed only once its successor is open.
// A new one is kept for a while: two writers may each name the other as better, and every move sends
// all open requests again.
func (c *Core) steer() {
	if c.awaitsRefusals() {
		return
	}
	c.judgeFeed()
	for _, s := range c.sources.all {
		if s.dialing && c.awake-s.dialed >= timers.SecondDial+c.sources.dialTime && c.awake >= s.shunnedUntil {
			c.shun(s)
		}
	}
	best := c.bestSource()
	if best == nil || best == c.sources.current || best.dialing || c.sources.feed != nil && c.awake-c.sources.opened < timers.StaleSource {
		return
	}
	if justFailed := best.shunnedUntil != 0 && c.awake-best.dialed < TickInterval; !justFailed {
		best.dialing, best.dialed = true, c.awake
		c.World.Dial(best.Member)
	}
}

// awaitsRefusals reports whether the feed has open requests, and a leader that has long confirmed nothing to any writer.
// Only this source can still refuse those for certain, and no other has more to give, so it may pause for longer.
func (c *Core) awaitsRefusals() bool {
	for _, report := range c.reports {
		if report.Live && report.Staleness < 2*timers.NoLeader {
			return false
		}
	}
	open := c.requests.Len() > len(c.requests.Waiting())
	return open && c.news.GetLeader() != "" && c.awake-c.newsAt < timers.NoLeader
}

// judgeFeed shuns a source that is silent or names no leader.
func (c *Core) judgeFeed() {
	ss := &c.sources
	patience := max(timers.MinFeedSilence, ss.patience)
	switch {
	case ss.feed == nil:
	case c.awake-ss.heard > patience:
		ss.patience = min(2*patience, timers.MaxFeedSilence)
		c.shun(ss.current)
		c.replaceFeed(nil, nil)
	case c.awake-max(c.led, ss.opened) > timers.StaleSource && c.awake >= ss.current.shunnedUntil:
		c.shun(ss.current) // It may be cut off from a leader that the others have.
	case c.awake-ss.opened > 2*timers.MaxFeedSilence:
		ss.patience = 0
	}
}

func (c *Core) shun(s *source) { s.shunnedUntil = c.awake + timers.Shun }

// Dialed answers World.Dial. The feed is nil if it failed.
func (c *Core) Dialed(id uint64, feed Feed) {
	i := slices.IndexFunc(c.sources.all, func(s *source) bool { return s.ID == id })
	if i >= 0 {
		s := c.sources.all[i]
		s.dialing, s.shunnedUntil = false, 0 // If it seemed slow, this node may have been paused.
		if feed == nil {
			s.tryOtherAddress()
			c.shun(s)
			c.steer()
		} else if c.sources.feed == nil || s == c.bestSource() {
			c.sources.dialTime = min(c.awake-s.dialed, timers.MaxRoundTrip)
			c.replaceFeed(s, feed)
			return
		}
	}
	if feed != nil {
		feed.Close()
	}
}

// Receiving reports that a long message is under way on a feed. News waits behind it, so the feed
// is judged afresh from now. Otherwise each feed would be left before a large entry had crossed it.
func (c *Core) Receiving(feed Feed) {
	if feed == c.sources.feed {
		c.sources.opened, c.sources.heard = c.awake, c.awake
	}
}

// Lost reports that a feed has closed.
func (c *Core) Lost(feed Feed) {
	if feed == c.sources.feed {
		c.shun(c.sources.current)
		c.replaceFeed(nil, nil)
		c.steer()
	}
}

func (c *Core) replaceFeed(s *source, feed Feed) {
	ss := &c.sources
	if ss.feed != nil {
		ss.feed.Close()
	}
	due := c.awake + ss.dialTime // Nothing can come on a new feed before a round trip has passed.
	ss.current, ss.feed, ss.opened, ss.heard = s, feed, due, due
	c.asks = nil
	c.requests.Recall()
	c.subscribe()
	c.ask()
	c.sendRequests()
}
