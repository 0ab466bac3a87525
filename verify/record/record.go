// Package record describes what the clients of a run sent and got back.
package record

import (
	"net/http"
	"time"
)

// Time is an instant on the recorder's monotonic clock, counted from Setup.Origin.
type Time = time.Duration

// The shape of the load, which the checks must know too.
const (
	Slot    = 100 * time.Millisecond // a series has at most one point in each
	Window  = 2 * time.Second        // of the rollups
	Keep    = 20 * time.Second       // the retention of the expiring table
	Horizon = time.Minute            // the shortest --id-horizon that the cluster may have
	Series  = 32
)

// Record is one run.
type Record struct {
	Setup
	Ops []*Op
}

// Setup is what was fixed before the run.
type Setup struct {
	Format   int
	Origin   time.Time     // a multiple of Window
	Catalogs []string      // tables of made-up files
	Lasting  string        // a table of points, with a rollup and deletes
	Expiring string        // a table of points, with a rollup and retention
	Grace    time.Duration // the cluster's --delete-grace; zero if the bucket was not watched
	Skew     time.Duration // how far a majority of the writers' clocks may be ahead of ours
}

// RollupOf names the table that a table rolls up into.
func RollupOf(table string) string { return table + "_rollup" }

// Kind says what an Op did, and so which of its fields are set.
type Kind string

// The kinds of Op.
const (
	Commit    Kind = "commit"    // one attempt: Table, ID, Add, Remove; Index, Term
	Forbidden Kind = "forbidden" // a commit that reuses the id of a saved change or file
	List      Kind = "list"      // Table, Want; Labels, Files
	Watch     Kind = "watch"     // Table, Index; Changes
	Write     Kind = "write"     // Table, Block, Value
	Delete    Kind = "delete"    // Table, Block; Index
	Query     Kind = "query"     // Table, Block, Want; Labels, Rows
	Runs      Kind = "runs"      // Table; Runs, and as Size the number forgotten
	Status    Kind = "status"    // Status
	Ready     Kind = "ready"     // a probe of /readyz
	Head      Kind = "head"      // Term, and the cluster as ID
	Object    Kind = "object"    // of a listed file: ID is its key, Labels its listing, Value its bytes; Size
	Expired   Kind = "expired"   // the same, once retention has dropped the file and the grace has passed
	Foreign   Kind = "foreign"   // the same, of an object that is not Keelson's
	Event     Kind = "event"     // Text
	Stuck     Kind = "stuck"     // Text names what did not happen although the faults had ended
)

// Events that say what is certain until the next of them. Any other text is only a note.
const (
	Up     = "up"     // a majority of the writers is running, connected and has its disks
	Down   = "down"   // no majority is
	Unsure = "unsure" // as at the start
)

// Op is one request and its answer.
type Op struct {
	Kind      Kind
	Node      string `json:",omitzero"`
	Sent, Got Time
	Fail      *Failure `json:",omitzero"`
	Final     bool     `json:",omitzero"` // sent after the load had ended and maintenance had caught up

	Table       string   `json:",omitzero"`
	ID          string   `json:",omitzero"`
	Add, Remove []string `json:",omitzero"` // fingerprints of files
	Block       Block    `json:",omitzero"`
	Value       int64    `json:",omitzero"` // unique to a write
	Want        Want     `json:",omitzero"`
	Text        string   `json:",omitzero"`

	Index, Term uint64            `json:",omitzero"`
	Labels      []Label           `json:",omitzero"` // one for each page
	Files       map[string]uint64 `json:",omitzero"` // the index that added each fingerprint
	Listed      int               `json:",omitzero"` // the number of files in all pages
	Changes     []Change          `json:",omitzero"`
	Rows        []Row             `json:",omitzero"`
	Runs        []Run             `json:",omitzero"`
	Status      *NodeStatus       `json:",omitzero"`
	Size        int64             `json:",omitzero"`
}

// OK reports whether the request succeeded.
func (o *Op) OK() bool { return o.Fail == nil }

// Answered reports whether any answer arrived.
func (o *Op) Answered() bool { return o.OK() || o.Fail.HTTP != 0 }

// Refused reports whether the answer said that nothing was applied.
func (o *Op) Refused() bool { return !o.OK() && o.Fail.Refused }

// RefusedAs reports whether it said so for the given reason.
func (o *Op) RefusedAs(reason string) bool { return o.Refused() && o.Fail.Reason == reason }

// Missing reports whether the bucket said that it has no such object.
func (o *Op) Missing() bool { return !o.OK() && o.Fail.HTTP == http.StatusNotFound }

// Failure is an error answer, or the lack of an answer.
type Failure struct {
	HTTP    int    `json:",omitzero"`
	Code    string `json:",omitzero"`
	Refused bool   `json:",omitzero"`
	Reason  string `json:",omitzero"`
	Unsent  bool   `json:",omitzero"` // no connection was made
	Message string
}

// Want holds the options of a read.
type Want struct {
	Linearizable bool          `json:",omitzero"`
	MinIndex     uint64        `json:",omitzero"`
	MaxStaleness time.Duration `json:",omitzero"`
}

// Label is what an answer claimed about itself, and when it was asked for.
type Label struct {
	Sent         Time
	Index, Term  uint64
	Staleness    time.Duration
	Bounded      bool `json:",omitzero"` // a staleness was given
	Unknown      bool `json:",omitzero"`
	Linearizable bool `json:",omitzero"`
}

// Block is the points of some series in some slots. Both ranges include their ends.
type Block struct {
	First, Last int
	From, To    Time
}

// Change is one message of a watch.
type Change struct {
	Index       uint64
	Add, Remove []string
}

// Row is one row of a query.
type Row struct {
	Time                 Time
	Count, Sum, Min, Max int64
}

// Run is a maintenance effect, as the API gives it.
type Run struct {
	Kind, Table, Node      string
	WindowStart, WindowEnd time.Time
	InputIndex             uint64 `json:",string"`
	Term                   uint64 `json:",string"`
	Index                  uint64 `json:",string"`
}

// NodeStatus is the part of GetStatus that the checks use.
type NodeStatus struct {
	Name, Role string
	Lead
	Members []Member
	Terms   []Lead
}

// Lead names the leader of a term.
type Lead struct {
	Term   uint64 `json:",string"`
	Leader string
}

// Member is one node in a status.
type Member struct {
	Name, Role string
	Voter      bool `json:",omitzero"`
}
