// Package record describes what the clients of a run sent and got back.
package record

import (
	"hash/crc32"
	"net/http"
	"strconv"
	"time"
)

// Time is an instant on the recorder's monotonic clock, counted from Setup.Origin.
type Time = time.Duration

// The shape of the load, which the checks must know too.
const (
	Slot   = 100 * time.Millisecond // a series has at most one point in each
	Window = 2 * time.Second        // of the rollups of raw tables
	// TopWindow is that of the third rollup of a chain. The second has half of it.
	TopWindow = 4 * Window
	Series    = 32
)

// HeadKey names the object that carries the fence's term.
const HeadKey = "_keelson/head"

// The times that Keelson promises.
const (
	// LeadWithin bounds the time without a leader while a majority is up and connected.
	LeadWithin = 10 * time.Second
	// RefuseWithin bounds the wait for a refusal while there is no majority.
	RefuseWithin = 2 * time.Second
	// NoticeWithin bounds the time after a majority is lost in which a change may be left in doubt.
	NoticeWithin = 3 * time.Second
)

// Record is one run.
type Record struct {
	Setup
	Ops []*Op
}

// Setup is what was fixed before the run.
type Setup struct {
	Format   int
	Origin   time.Time     // a multiple of TopWindow
	Catalogs []string      // tables of made-up files
	Lasting  string        // a table of points, with a chain of rollups and deletes
	Expiring string        // a table of points, with a chain of rollups and retention
	Archive  string        // a table of points, for a script to write
	Horizon  time.Duration // the cluster's --id-horizon, or less
	Grace    time.Duration // the cluster's --delete-grace; zero if the bucket was not watched
	// UndoWindow is the cluster's --undo-window, or zero if no order is to be undone.
	UndoWindow time.Duration
	Skew       time.Duration // how far a majority of the writers' clocks may be ahead of ours
	Slack      time.Duration // added to every promised time, for the delays of a busy machine
}

// RawTables returns the tables that take points.
func (s Setup) RawTables() []string { return []string{s.Lasting, s.Expiring, s.Archive} }

// PointTables returns the raw tables and the rollups.
func (s Setup) PointTables() []string {
	tables := s.RawTables()
	for _, tier := range s.Tiers() {
		tables = append(tables, tier.Table)
	}
	return tables
}

// Tier is one rollup of a chain.
type Tier struct {
	Table, Source string
	// Raw is the table at the foot of the chain.
	Raw    string
	Window time.Duration
}

// Tiers returns the rollups, each after its source.
func (s Setup) Tiers() (tiers []Tier) {
	for _, raw := range []string{s.Lasting, s.Expiring} {
		for source, window := raw, Window; window <= TopWindow; source, window = RollupOf(source), 2*window {
			tiers = append(tiers, Tier{RollupOf(source), source, raw, window})
		}
	}
	return tiers
}

// Tier returns the rollup that fills a table, if one does.
func (s Setup) Tier(table string) (Tier, bool) {
	for _, tier := range s.Tiers() {
		if tier.Table == table {
			return tier, true
		}
	}
	return Tier{}, false
}

// Step returns the time between the rows of a query of a table.
func (s Setup) Step(table string) time.Duration {
	tier, _ := s.Tier(table)
	return max(Slot, tier.Window)
}

// Floor returns the start of the window that holds a time, which may be before the origin.
func Floor(t Time, window time.Duration) Time { return t - (t%window+window)%window }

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
	Delete    Kind = "delete"    // one attempt: Table, ID, Block, Erase; Index
	Undo      Kind = "undo"      // one attempt: Table, ID, Target; Index
	Retention Kind = "retention" // one attempt: Table, ID, Keep, Erase; Index
	Files     Kind = "files"     // a listing of a table of points: Table, Want; Labels, Objects
	Query     Kind = "query"     // Table, Block, Want; Labels, Rows, WholeUntil
	Runs      Kind = "runs"      // Table; Runs, and as Size the number forgotten
	Status    Kind = "status"    // Status
	Ready     Kind = "ready"     // a probe of /readyz
	Head      Kind = "head"      // Term, and the cluster as ID
	Object    Kind = "object"    // of a listed file: ID is its key, Labels its listing, Value its bytes; Size
	Garbage   Kind = "garbage"   // the same, once the file has left the catalog and the grace has passed
	Foreign   Kind = "foreign"   // the same, of an object that is not Keelson's
	Standby   Kind = "standby"   // Index is what it is said to have
	Copy      Kind = "copy"      // an Object in the standby, of a file that it is said to have
	Event     Kind = "event"     // Text
	Stuck     Kind = "stuck"     // Text names what did not happen although the faults had ended
)

// The kinds of Op that only whoever runs the cluster can record.
const (
	Started Kind = "started" // a node's process: ID is its name, Text its role
	Fault   Kind = "fault"   // from Sent to Got: Text is its kind; Majority, Targets, Spared
	Call    Kind = "call"    // a write that took effect in the bucket from Sent to Got: Node is a name; Call
)

// Majority says what a fault leaves of the writers' majority.
type Majority string

// The effects on the majority.
const (
	Kept     Majority = "kept"     // a majority is up and connected throughout
	Lost     Majority = "lost"     // no majority is, throughout
	Doubtful Majority = "doubtful" // neither is certain
	// Bare is a majority with no writer to spare, none of which can use the bucket. It has nowhere
	// to leave evidence against an old disk, so it may refuse changes.
	Bare Majority = "bare"
)

// Events that say what is certain until the next of them. Any other text is only a note.
const (
	Up     = "up"     // a majority of the writers is running, connected and has its disks
	Down   = "down"   // no majority is
	Unsure = "unsure" // as at the start
)

// Abandoned is the event of a run that failed for a reason of its own, and so read nothing back.
const Abandoned = "abandoned"

// Op is one request and its answer.
type Op struct {
	Kind      Kind
	Node      string `json:",omitzero"` // a URL
	Sent, Got Time
	Fail      *Failure `json:",omitzero"`
	Final     bool     `json:",omitzero"` // sent after the load had ended and maintenance had caught up
	Again     bool     `json:",omitzero"` // an earlier attempt sent the same

	Table       string        `json:",omitzero"`
	ID          string        `json:",omitzero"`
	Add, Remove []string      `json:",omitzero"` // fingerprints of files
	Block       Block         `json:",omitzero"`
	Value       int64         `json:",omitzero"` // unique to a write
	Want        Want          `json:",omitzero"`
	Keep        time.Duration `json:",omitzero"`
	Text        string        `json:",omitzero"`
	Erase       bool          `json:",omitzero"` // the order is final at once
	Target      uint64        `json:",omitzero"` // the index of the order that is undone

	Majority Majority    `json:",omitzero"`
	Targets  []string    `json:",omitzero"` // URLs; none for a fault of the whole cluster
	Spared   []string    `json:",omitzero"` // URLs of the nodes that must serve although changes may be refused
	Call     *BucketCall `json:",omitzero"`

	Index, Term uint64            `json:",omitzero"`
	Labels      []Label           `json:",omitzero"` // one for each page
	Files       map[string]uint64 `json:",omitzero"` // the index that added each fingerprint
	Listed      int               `json:",omitzero"` // the number of files in all pages
	Objects     []File            `json:",omitzero"`
	Changes     []Change          `json:",omitzero"`
	Rows        []Row             `json:",omitzero"`
	WholeUntil  *Time             `json:",omitzero"`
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

// SavedInPart reports whether the answer refused some lines of a write, and said that the rest were saved.
func (o *Op) SavedInPart() bool { return !o.OK() && len(o.Fail.RefusedLines) > 0 }

// Unsent reports whether the request never reached the node.
func (o *Op) Unsent() bool { return !o.OK() && o.Fail.Unsent }

// Missing reports whether the bucket said that it has no such object.
func (o *Op) Missing() bool { return !o.OK() && o.Fail.HTTP == http.StatusNotFound }

// Failure is an error answer, or the lack of an answer.
type Failure struct {
	HTTP       int    `json:",omitzero"`
	Code       string `json:",omitzero"`
	Refused    bool   `json:",omitzero"`
	Reason     string `json:",omitzero"`
	Unsent     bool   `json:",omitzero"` // no connection was made, which is as good as a refusal
	RetryAfter bool   `json:",omitzero"` // the header was set
	Message    string
	// Of a write that was saved in part: the numbers of the other lines.
	RefusedLines []int `json:",omitzero"`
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

// Line returns the number of the line that writes one point of the block.
func (b Block) Line(series int, at Time) int {
	return (series-b.First)*int((b.To-b.From)/Slot+1) + int((at-b.From)/Slot) + 1
}

// File is a listed file of a table of points.
type File struct {
	Key      string
	Bytes    int64
	Index    uint64 // that added it
	Newest   Time   // of its points
	Deleting bool   `json:",omitzero"` // it has a pending delete
}

// BucketCall is a node's write to the bucket. It either puts Key or removes Deletes.
type BucketCall struct {
	Left        Time     // when the node let go of it, which may be long before it took effect
	Status      int      // zero if the bucket died before it answered
	Key         string   `json:",omitzero"`
	Deletes     []string `json:",omitzero"`
	Size        int      `json:",omitzero"`
	Conditional bool     `json:",omitzero"`
	Term        uint64   `json:",omitzero"` // of a write of the head
	Output      bool     `json:",omitzero"` // only a leader's maintenance writes such a key
}

// Succeeded reports whether the bucket accepted the call.
func (c *BucketCall) Succeeded() bool { return c.Status/100 == 2 }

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
	InputIndex             uint64   `json:",string"`
	Term                   uint64   `json:",string"`
	Index                  uint64   `json:",string"`
	Striping               Striping `json:",omitzero"`
}

// Striping is the share of the series that a rollup made. Its zero value is all of them.
type Striping struct {
	Tag     string
	Stripes uint64 `json:",string"`
}

// Holds reports whether the share has a series.
func (s Striping) Holds(series int) bool { return s.Stripes == 0 || s.Stripes&StripeOf(series) != 0 }

// StripeOf returns the bit of a series' stripe. Stored files depend on this hash, so it never changes.
func StripeOf(series int) uint64 {
	return 1 << (uint64(crc32.ChecksumIEEE([]byte(strconv.Itoa(series)))) * 0x9E3779B97F4A7C15 >> 58)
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
	Reason string `json:",omitzero"`
}

// Member is one node in a status.
type Member struct {
	Name, Role string
	Voter      bool `json:",omitzero"`
}
