package bucket

import (
	"strings"
	"sync/atomic"
	"time"
)

// The kinds of request that stores have prices for.
const (
	PutRequest    = "put"
	GetRequest    = "get"
	ListRequest   = "list"
	DeleteRequest = "delete"
	// UnansweredRequest is a call of any kind that got no answer, and so may never have reached the store.
	UnansweredRequest = "unanswered"
)

// Requests counts a store's calls, each under one kind.
type Requests struct {
	Since  time.Time
	Counts map[string]uint64
}

type requestCounts struct {
	since                               time.Time
	puts, gets, lists, dels, unanswered atomic.Uint64
}

func (c *requestCounts) add(operation string, answered bool) {
	switch {
	case !answered:
		c.unanswered.Add(1)
	case strings.HasPrefix(operation, "Get"), strings.HasPrefix(operation, "Head"):
		c.gets.Add(1)
	case strings.HasPrefix(operation, "List"):
		c.lists.Add(1)
	case strings.HasPrefix(operation, "Delete"):
		c.dels.Add(1)
	default:
		c.puts.Add(1)
	}
}

// Requests returns the calls that have ended since the store was opened.
func (s *S3) Requests() Requests {
	c := &s.traffic.requests
	return Requests{c.since, map[string]uint64{
		PutRequest: c.puts.Load(), GetRequest: c.gets.Load(), ListRequest: c.lists.Load(), DeleteRequest: c.dels.Load(), UnansweredRequest: c.unanswered.Load(),
	}}
}
