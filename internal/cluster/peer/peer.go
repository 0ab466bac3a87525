// Package peer carries messages between nodes. This file is the seam that a node is written against.
// The rest is TCP, the real network: a connection opens as an HTTP upgrade on the node's one address,
// which settles who is at each end, and then carries length-prefixed frames.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Network opens connections.
type Network interface {
	// Dial gives each of its round trips timers.Handshake. The connection outlives ctx.
	Dial(ctx context.Context, from Identity, to roster.Member, purpose Purpose) (Conn, error)
}

// Call is another node's attempt to connect. It is accepted or declined, once.
type Call interface {
	Purpose() Purpose
	// Accept takes the call if self.Admit does. Otherwise the caller gets the error as a *Rejection.
	Accept(self Identity, roles ...model.Role) (conn Conn, from Identity, err error)
	// Decline turns the caller away for a reason that may pass.
	Decline(why string)
}

// Conn is an open connection, which carries either messages or bytes. One task may read while
// another writes.
type Conn interface {
	// Send and Write buffer until Flush. A message must not be changed afterwards.
	Send(m proto.Message) error
	io.Writer
	Flush() error

	Receive() (proto.Message, error)
	io.Reader
	// OnProgress has Receive report, at most once in ProgressInterval, that a part of a message has
	// arrived. On a narrow link one message can take seconds, and its sender must not seem silent.
	OnProgress(report func())

	// Place is the Identity.Place of the node that was dialed. It is empty at the end that accepted.
	Place() string

	// Close ends the connection, and any call that is blocked on it.
	Close()
}

// ProgressInterval is how often a Network reports a long message that is still arriving.
const ProgressInterval = 50 * time.Millisecond

// Purpose is what a connection is for.
type Purpose struct {
	Kind Kind
	// MinIndex is the least that a snapshot must hold.
	MinIndex uint64
	// MaxBytes, if set, asks for a snapshot without its files if they take more.
	MaxBytes uint64
}

// Kind is a kind of connection.
type Kind string

// A writer sends to another on two connections, so that heartbeats and votes never queue behind data.
const (
	Control Kind = "control"
	Data    Kind = "data"
)

// Feed brings the log to a reader or compactor, and Snapshot brings the state to any node.
const (
	Feed     Kind = "feed"
	Snapshot Kind = "snapshot"
)

// Files brings a reader a part of the catalog that it cannot get from the bucket.
const Files Kind = "files"

// Errand has another writer make one call to the bucket.
const Errand Kind = "errand"

// Stir ends the writers' rest, so that their witnesses change again. It carries nothing, and joins nothing.
const Stir Kind = "stir"

// Identity is who is at one end of a connection.
type Identity struct {
	roster.Member
	// Boot tells one process from another with the same id.
	Boot uint64
	// Cluster names the cluster and its epoch.
	Cluster string
	// Bucket names its bucket and prefix.
	Bucket string
	// Place also names the endpoint. Its callers are told it.
	Place string
	// Level is the newest that its build supports. Each release has added one. The oldest builds name none.
	Level level.Level
	// Converting is set on a node that takes no call from an older build.
	Converting bool
	// Certified is set on a caller whose certificate proved its role.
	Certified bool
	// Source is the name in a caller's certificate and the host that its connection comes from. It can choose neither, as it can its name and its address.
	Source string
}

// Admit returns why this node takes no connection from a caller that asks for the given id, or nil.
func (id Identity) Admit(from Identity, to uint64, roles ...model.Role) error {
	switch {
	case from.Cluster != id.Cluster:
		return fmt.Errorf("%s belongs to another cluster or epoch", id.Name)
	case id.Converting && from.Level < id.Level:
		return fmt.Errorf("%s runs a newer build, which converts the cluster; stop this node, and start it on that build", id.Name)
	case from.Level+1 < id.Level:
		return fmt.Errorf("%s runs a build that shares a cluster only with the release before it; start this node on one of those two", id.Name)
	case from.Bucket != id.Bucket:
		return fmt.Errorf("%s uses the bucket %s; one of the two is a copy", id.Name, id.Bucket)
	case to != id.ID:
		return fmt.Errorf("this is %s, under another id", id.Name)
	case from.Boot == 0:
		return errors.New("the handshake names no boot")
	case !slices.Contains(roles, from.Role):
		return fmt.Errorf("a %.20s may not open this connection", from.Role)
	}
	return cmp.Or(from.Validate(), CheckAddress(from.Address))
}

// CheckAddress refuses an address that could not be put in the log, a header or a line of text. It is no rule
// of the roster, whose old entries must still apply.
func CheckAddress(address string) error {
	if !utf8.ValidString(address) || strings.ContainsFunc(address, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }) {
		return fmt.Errorf("the address %q is not printable UTF-8 without spaces", address)
	}
	return nil
}

// Rejection is a peer's reason for not taking a connection, when trying again will not help.
type Rejection struct{ Reason string }

func (r *Rejection) Error() string { return "rejected: " + r.Reason }
