// Package promise checks a record of what clients and the bucket saw against Keelson's promises.
// The checkers are pure, and share no logic with the system that they judge.
package promise

import (
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// History is the record of one run. All times come from one clock.
type History struct {
	Setup
	// Load is when clients were active.
	Load Interval

	Changes    []Change
	Listings   []Listing
	Watches    []Watch
	Writes     []Write
	Deletes    []Delete
	Retentions []Retention
	Queries    []Query
	Statuses   []Status
	Runs       []Run
	Calls      []Call
	Faults     []Fault
	// Incidents name the nodes that ended by themselves, or did not recover by themselves.
	Incidents []string

	Final Final
}

// Setup is what the checkers know of the cluster.
type Setup struct {
	Roles map[string]model.Role
	// Rollups maps each table that is rolled up to its target.
	Rollups map[string]string
	Window  time.Duration
	// Slack is added to every promised time, for the delays of the client's own machine.
	Slack time.Duration
}

// Interval is when something happened. For a request, it runs from sending to the answer.
type Interval struct{ Start, End time.Time }

// Outcome is what a client learnt of one attempt.
type Outcome string

// The outcomes.
const (
	Saved   Outcome = "saved"
	Refused Outcome = "refused"
	Unknown Outcome = "unknown"
)

// Attempt is one request to change something.
type Attempt struct {
	Node string
	Interval
	Outcome Outcome
	// Position is set if a saved answer carried one.
	model.Position
	Reason model.Reason `json:",omitempty"`
	Error  string       `json:",omitempty"`
}

// Attempts are the successive requests that carried one id.
type Attempts []Attempt

// Change is a catalog change to a table that nothing else changes. It adds at least one file,
// and removes only files that were listed, so the listings always tell whether it was applied.
type Change struct {
	ID          model.ID
	Table       string
	Add, Remove []model.ID
	Attempts    Attempts
}

// Read is one request to read. It has either a Label or an Error.
type Read struct {
	Node, Table string
	Interval
	Asked model.Freshness
	Label model.Read
	Error string `json:",omitempty"`
}

// File is a listed file, and the index at which it was added.
type File struct {
	ID    model.ID
	Index uint64
}

// Listing holds all the files of a table.
type Listing struct {
	Read
	Files []File
}

// Watch is one stream, up to wherever it ended.
type Watch struct {
	Node, Table string
	After       uint64
	Events      []Event
}

// Event is what happened to a table at one index.
type Event struct {
	Index       uint64
	Add, Remove []model.ID
}

// Point is a positive value. No two series of a table share a Time, so that a query at the
// resolution of the times shows each point by itself.
type Point struct {
	Time   int64
	Series int
	Value  float64
}

// Write is one request in line protocol.
type Write struct {
	Table  string
	Points []Point
	Attempt
}

// Delete removes the points of one series within a span.
type Delete struct {
	Table    string
	Series   int
	Span     model.Span
	Attempts Attempts
}

// Retention sets a table's policy. Each is sent after the one before it was saved.
type Retention struct {
	Table    string
	Keep     time.Duration
	Attempts Attempts
}

// Query has one row for each point of a raw table, or for each window of a rollup's target.
type Query struct {
	Read
	Span model.Span
	Rows []Row
}

// Row aggregates points.
type Row struct {
	Time  int64
	Count uint64
	Sum   float64
}

// Status is a node's view of the cluster.
type Status struct {
	Node   string
	At     time.Time
	Term   uint64
	Leader string
	Voters []string
}

// Run is a maintenance effect that landed, and when it was first seen.
type Run struct {
	Kind, Table, Node string
	Window            int64
	InputIndex        uint64
	model.Position
	Seen time.Time
}

// Call is a write that reached the bucket. Its Interval holds the moment at which it took effect.
type Call struct {
	Node string
	// Sent is when the node let go of it, which may be long before Start.
	Sent time.Time
	Interval
	// Status is zero if the bucket died before it answered.
	Status int
	// A call either puts Key or removes Deletes.
	Key         string   `json:",omitempty"`
	Deletes     []string `json:",omitempty"`
	Size        int
	Conditional bool
	// Term is set on a write of the head.
	Term uint64 `json:",omitempty"`
	// Output is set on a write that only a leader's maintenance makes.
	Output bool `json:",omitempty"`
}

// Majority says what a fault does to the writers' majority.
type Majority string

// The effects on the majority.
const (
	Kept     Majority = "kept"     // a majority is up and connected throughout
	Lost     Majority = "lost"     // no majority is, throughout
	Doubtful Majority = "doubtful" // neither is certain
)

// Fault is one injected fault.
type Fault struct {
	Kind string
	// Targets is empty for a fault of the whole cluster.
	Targets []string
	Interval
	Majority Majority
	// Spared names the nodes that serve throughout a fault that loses the majority.
	Spared []string `json:",omitempty"`
}

// Final is the state at the end, after the load and the faults have stopped.
type Final struct {
	// Listings are linearizable, and cover each table of Changes.
	Listings []Listing
	// Rollups covers the whole of each rollup's target.
	Rollups []Query
	// Objects holds the size of each object in the bucket. Live holds the engine's files that were
	// listed both before and after that.
	Objects map[string]int64
	Live    []model.File
}
