// Package rpc holds what the Go client and a node that calls a writer have in common: the
// transport, and which calls change the cluster.
package rpc

import (
	"path"
	"strings"

	"github.com/tidewell-grid/keelson/api"
)

const (
	// WritersHeader is how a reader or compactor names the writers to a caller whose changes it cannot
	// pass on. It holds host:port pairs, separated by commas.
	WritersHeader = "Keelson-Writers"
	// LeaderHeader is how a writer names the leader, as host:port, in its answer to a commit.
	LeaderHeader = "Keelson-Leader"
	// PlainHeader has a node refuse the changes of a batch that would wait for the archive.
	PlainHeader = "Keelson-Plain"
	// FromHeader names the node that calls, as on every connection between nodes.
	FromHeader = "Keelson-From"
)

// Reads reports whether a procedure only reads what every reader may see. It goes by the verb, so
// that a new method counts as a change unless its name says otherwise.
func Reads(procedure string) bool {
	method := path.Base(procedure)
	return strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List") || method == "Watch" || method == "Query"
}

// Changes reports whether a procedure may have to go through the log.
func Changes(procedure string) bool {
	return !Reads(procedure) && procedure != api.RecoveryServiceBackupProcedure && procedure != api.RecoveryServiceAuditBucketProcedure
}

// Repeatable reports whether a request may be sent again while its outcome is in doubt. A transfer
// that names no successor would move the lead twice.
func Repeatable(request any) bool {
	transfer, ok := request.(*api.TransferLeadershipRequest)
	return !ok || transfer.To != ""
}
