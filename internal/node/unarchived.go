package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// UnarchivedFile is set aside with a directory that a restore has ended, if that holds commits which the archive lacks.
const UnarchivedFile = "unarchived.jsonl"

// Unarchived is a line of that file: one effect of those commits that the restored catalog lacks.
type Unarchived struct {
	// Change is "added" or "removed".
	Change string `json:"change"`
	Table  string `json:"table"`
	Key    string `json:"key"`
	// Index is where the file was added.
	Index uint64 `json:"index,string"`
}

// nameUnarchived writes the UnarchivedFile of a writer's directory that a restore has ended. The directory is kept whether
// or not that succeeds, so a failure does not keep the writer out of the restored cluster.
func (n *Node) nameUnarchived(ctx context.Context) {
	n.announce("looking for commits that the restore lacks")
	lost, err := n.findUnarchived(ctx)
	if err == nil && len(lost) > 0 {
		n.cfg.Logger.Error("this writer holds commits that never reached the archive, so the restore lacks them",
			"files", len(lost), "first", lost[0].Key, "list", disk.SetAsideDir+"/*/"+UnarchivedFile)
		var lines bytes.Buffer
		encoder := json.NewEncoder(&lines)
		for _, line := range lost {
			_ = encoder.Encode(line) // Strings and a number cannot fail.
		}
		err = disk.WriteFile(n.dir.files, n.dir.join(UnarchivedFile), &lines)
	}
	if err != nil && ctx.Err() == nil {
		n.cfg.Logger.Error("cannot tell whether this writer holds commits that the restore lacks", "error", err)
	}
}

// findUnarchived goes by the directory and not by the replica, since the writer may have restarted before it met the stopper.
func (n *Node) findUnarchived(ctx context.Context) ([]Unarchived, error) {
	id, err := n.dir.readIdentity(n.cfg.Name, n.cfg.Role)
	if err != nil || id.Version < level.Five {
		return nil, err
	}
	last, err := archive.Chain{Runtime: n.cfg.Runtime, Store: n.records, Cluster: id.Cluster.ID, Epoch: id.Epoch}.Last(ctx)
	if err != nil || last == nil {
		return nil, err
	}
	storage, stored, err := n.openStorage(ctx)
	if err != nil {
		return nil, err
	}
	archived := foundIn(last).End.Last.Index // The entries in a stopper are another writer's, and may differ from this one's.
	if err := storage.log.Close(); err != nil || stored.State == nil || !mayHoldChanges(stored.Entries, archived) {
		return nil, err
	}
	added, ended := replay(stored, archived)
	restored, err := n.loadSeed(ctx)
	if errors.Is(err, bucket.ErrNotFound) { // The restored cluster has deleted it. Only the archive's end is left to go by.
		restored, err = state.New(ended.Roster()), nil
	}
	if err != nil {
		return nil, err
	}
	return unarchived(added, ended, restored.View()), nil
}

// loadSeed returns the first state of the restored epoch, or bucket.ErrNotFound.
func (n *Node) loadSeed(ctx context.Context) (*state.State, error) {
	claim, err := discovery.ReadClaim(ctx, n.records)
	if err != nil {
		return nil, err
	}
	if claim.Seed == "" {
		return nil, bucket.ErrNotFound
	}
	return checkpoint.LoadKey(ctx, n.cfg.Runtime, n.cfg.Bucket, claim.Seed)
}

// mayHoldChanges reports false if a log shows that only the leader's own entries have followed an index. A merge changes files too.
func mayHoldChanges(log []*raftpb.Entry, after uint64) bool {
	return len(log) == 0 || log[0].GetIndex() > after+1 ||
		slices.ContainsFunc(log, func(e *raftpb.Entry) bool {
			return e.GetIndex() > after && e.GetType() == raftpb.EntryNormal && state.MayPropose(model.Compactor, e.GetData())
		})
}

// replay returns the files that were added after an index, and the state at the end of the log. The stored commit index
// lags behind what was confirmed, so any entry beyond it may be the last that counts, and no removal there hides a file.
func replay(stored voter.Stored, after uint64) (added []model.File, end *state.View) {
	s := stored.State
	collect := func() {
		if at := s.Position().Index; at > after && at >= stored.HardState.GetCommit() {
			added, after = slices.AppendSeq(added, s.View().Catalog().AddedAfter(after)), at
		}
	}
	collect()
	for _, e := range stored.Entries {
		if at := s.Position(); e.GetIndex() == at.Index+1 && e.GetTerm() >= at.Term {
			s.Apply(voter.StateEntry(e))
			collect()
		}
	}
	return added, s.View()
}

// unarchived compares states, because the log of a long outage has been trimmed. No object is deleted before that is
// archived, so every file that was removed after the archive's end still has its tombstone.
func unarchived(added []model.File, ended, restored *state.View) (lost []Unarchived) {
	for _, file := range added {
		if _, listed := restored.Catalog().Lookup(file.Table, file.ID, file.Span); !listed {
			lost = append(lost, Unarchived{"added", file.Table, file.Key, file.Index})
		}
	}
	keys, count := ended.Jobs().DeadKeys()
	dead := make(map[string]bool, count)
	for key := range keys {
		dead[key] = true
	}
	for table := range restored.Tables() {
		for file := range restored.Files(model.Selection{Table: table, Span: model.AllTime()}) {
			if dead[file.Key] {
				lost = append(lost, Unarchived{"removed", file.Table, file.Key, file.Index})
			}
		}
	}
	return lost
}
