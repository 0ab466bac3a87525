package model

import (
	"context"
	"time"
)

// Resources is a node's one budget of cores and memory. Work that asks it first cannot starve consensus, take
// another kind of work's share, or push the process past its limit on memory.
//
// To rule out a deadlock, a task waits for these in one order: the memory for its work, then FooterMemory, then
// RowGroupMemory, and then a core. It waits for each at most once, and may grow a reservation at any time.
type Resources interface {
	Cores(Work) Cores
	Memory(Part) Memory
	// Cache opens an account for a cache that is part of CacheMemory or FoldMemory. The budget calls giveWay when
	// work needs memory that the cache holds, and the cache soon calls Hold. giveWay must not wait for any work.
	Cache(part Part, giveWay func()) Cache
}

// Work is a kind of work that keeps a share of the cores.
type Work string

// The kinds of work.
const (
	// IngestWork reads writes that may still be refused, and FlushWork encodes those that were accepted.
	IngestWork Work = "ingest"
	FlushWork  Work = "flush"
	// QueryWork is the short turns of queries, and ScanWork their reading of many series.
	QueryWork  Work = "query"
	ScanWork   Work = "scan"
	RollupWork Work = "rollup"
	// RewriteWork is merges, the checks of merges, and the copies that deletes make.
	RewriteWork Work = "rewrite"
)

// Cores is one kind of work's share of the cores.
type Cores interface {
	// Size is how many it can hold at once.
	Size() int
	// Acquire waits for a core, and returns the cause of ctx if that ends first. Release the core
	// before waiting for anything slow, such as the bucket.
	Acquire(ctx context.Context) (release func(), err error)
	// Backlog is how long the first task in line has waited. It lets a request be refused before it has cost anything.
	Backlog() time.Duration
}

// Part names a part of the memory.
type Part string

// The parts of the memory that a database can use.
const (
	// IngestMemory holds writes until they are answered.
	IngestMemory Part = "ingest"
	QueryMemory  Part = "queries"
	RollupMemory Part = "rollups"
	// RewriteMemory is for merges and the copies that deletes make, and CheckMemory for a writer's checks of merges.
	RewriteMemory Part = "rewrites"
	CheckMemory   Part = "checks"
	// FooterMemory and RowGroupMemory are for the steps of work that already has its own memory: a file
	// that is open, and a piece of it that is being decoded.
	FooterMemory   Part = "footers"
	RowGroupMemory Part = "row_groups"
	// CacheMemory is for what can be read again, and FoldMemory for sums that can be made again.
	CacheMemory Part = "caches"
	FoldMemory  Part = "folds"
)

// Memory is one part of a node's memory, in bytes.
type Memory interface {
	// Size is the most that one task should plan to use. It shrinks as the catalog grows.
	Size() int64
	// Reserve waits for room, and returns the cause of ctx if that ends first. Tasks that name a table leave
	// room for those of other tables. A task that asks for more than Size waits until it can run alone,
	// and one that the process could never hold is refused as Overloaded.
	Reserve(ctx context.Context, table string, bytes int64) (Reservation, error)
	// Empty returns a reservation of nothing.
	Empty() Reservation
}

// Reservation is the memory that one task holds. It has one user at a time.
type Reservation interface {
	// Grow adds to it, and reports false if there is no room. It never waits, since tasks that each
	// held a part of what they need would wait for each other.
	Grow(bytes int64) bool
	// Shrink gives some of it back.
	Shrink(bytes int64)
	Bytes() int64
	// Release gives all of it back. It may then grow again.
	Release()
}

// Cache is a cache's account of the memory that no work is using.
type Cache interface {
	// Hold records how many bytes the cache holds, and returns how many it may. A cache that holds
	// more drops the excess and calls Hold again. Holding nothing closes the account until the next call.
	Hold(bytes int64) (allowed int64)
}
