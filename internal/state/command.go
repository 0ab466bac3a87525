package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// MaxCommandBytes bounds the data of an entry.
const MaxCommandBytes = 8 << 20

// encode is deterministic, so that a retry through any node has the same body.
func encode(cmd *logpb.Command) ([]byte, error) {
	cmd.Version = formatOf(needs(cmd.ProtoReflect()))
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(cmd)
	if err != nil {
		return nil, model.Refuse(model.Invalid, "the request cannot be encoded: %v", err)
	}
	return bounded(data)
}

func bounded(data []byte) ([]byte, error) {
	if len(data) > MaxCommandBytes {
		return nil, model.Refuse(model.Invalid, "the request takes %d bytes in the log; the limit is %d", len(data), MaxCommandBytes)
	}
	return data, nil
}

// mustEncode is for small commands that hold no unchecked text.
func mustEncode(cmd *logpb.Command) []byte {
	data, err := encode(cmd)
	if err != nil {
		panic(err)
	}
	return data
}

// EncodeCommit returns the command for a change, or an Invalid refusal.
func EncodeCommit(change model.Change) ([]byte, error) { return EncodeCopy(change, NoCopy) }

// EncodeCopy is EncodeCommit for a change that may be a part of a copy from a backup.
func EncodeCopy(change model.Change, part CopyPart) ([]byte, error) {
	if err := change.Validate(); err != nil {
		return nil, err
	}
	return bounded(encodeChange(change, 0, part))
}

// EncodeReserve returns the command that only takes up an index.
func EncodeReserve(id model.ID) []byte {
	return mustEncode(&logpb.Command{Id: id[:], Kind: &logpb.Command_Reserve{Reserve: &logpb.Reserve{}}})
}

// idOf returns the zero id, which is never valid, for bytes of the wrong length.
func idOf(b []byte) (id model.ID) {
	if len(b) == len(id) {
		id = model.ID(b)
	}
	return id
}

// EncodeJobs returns a maintenance command, or an Invalid refusal. The id is that of a client's
// request, or zero for a command that is fenced by its term instead.
func EncodeJobs(id model.ID, cmd *logpb.JobsCommand) ([]byte, error) {
	command := &logpb.Command{Kind: &logpb.Command_Jobs{Jobs: cmd}}
	if !id.IsZero() {
		command.Id = id[:]
	}
	return encode(command)
}

// EncodeRoster returns the command for a change to the roster. Its text must be valid UTF-8.
func EncodeRoster(cmd *logpb.RosterCommand) []byte {
	return mustEncode(&logpb.Command{Kind: &logpb.Command_Roster{Roster: cmd}})
}

// IsChange reports whether a command is a change of files.
func IsChange(data []byte) bool {
	_, ok := cutChange(data)
	return ok
}

// GrowsCatalog reports whether a command is a change that adds more files than it removes.
func GrowsCatalog(data []byte) bool {
	encoded, ok := cutChange(data)
	if !ok {
		return false
	}
	change, _, _ := new(decoder).change(encoded)
	return len(change.Add) > len(change.Remove)
}

// HidesRows reports whether a command is a delete that can be undone, which every node remembers until it is final.
func HidesRows(data []byte) bool {
	order := OrderIn(data)
	return order.GetRevocable() && order.GetDelete() != nil
}

// OrderIn returns the operator's order that a command is, or nil.
func OrderIn(data []byte) *logpb.Order {
	var cmd logpb.Command
	if IsChange(data) || proto.Unmarshal(data, &cmd) != nil {
		return nil
	}
	return cmd.GetJobs().GetOrder()
}

// MayListObjects reports whether a command is a change of files, or a step of a job.
func MayListObjects(data []byte) bool {
	var cmd logpb.Command
	return IsChange(data) || proto.Unmarshal(data, &cmd) == nil && cmd.GetJobs() != nil && cmd.GetJobs().GetOrder() == nil && cmd.GetJobs().GetHalt() == nil
}

// IsOrder reports whether a command is an operator's order to maintenance.
func IsOrder(data []byte) bool {
	var cmd logpb.Command
	return proto.Unmarshal(data, &cmd) == nil && cmd.GetJobs().GetOrder() != nil
}

// MayPropose reports whether a reader or compactor may cause a command: any that a client may, and
// for a compactor its claims. Those all carry an id. A leader's own commands never do.
func MayPropose(role model.Role, data []byte) bool {
	if _, ok := cutChange(data); ok {
		return true
	}
	var cmd logpb.Command
	if proto.Unmarshal(data, &cmd) != nil || CheckProposal(level.Newest, data) != nil || len(cmd.GetId()) == 0 {
		return false
	}
	jobs := cmd.GetJobs()
	return cmd.GetMark() != nil || jobs.GetOrder() != nil || jobs.GetNote().GetTableCopy() != nil ||
		role == model.Compactor && (jobs.GetClaim() != nil || jobs.GetCopy() != nil || jobs.GetRenew() != nil || jobs.GetEnd() != nil)
}
