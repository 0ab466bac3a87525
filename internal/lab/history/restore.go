package history

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/recovery"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// backup is a copy of the state, and of the model at the same instant.
type backup struct {
	stored bytes.Buffer
	model  *meaning.Model
	// later holds the deletes since.
	later []erasure
}

func (p *player) takeBackup(words) error {
	stream, err := api.NewRecoveryServiceClient(p.node.client, baseURL).Backup(p.node.ctx, connect.NewRequest(&api.BackupRequest{}))
	if err != nil {
		return err
	}
	defer stream.Close()
	p.backup = &backup{}
	for stream.Receive() {
		p.backup.stored.Write(stream.Msg().Piece)
	}
	if err := stream.Err(); err != nil {
		return err
	}
	err = p.observe()
	p.backup.model = p.model.Clone()
	return err
}

// restore destroys at most one object, and the restore must name no other file as lost.
func (p *player) restore(w words) error {
	if w[0] == "new" || p.backup == nil {
		if err := p.takeBackup(nil); err != nil {
			return err
		}
	}
	from := p.backup
	victim, err := p.pickVictim(w[1:])
	if err != nil {
		return err
	}
	p.node.stop()
	report, err := p.restoreCluster(from, victim)
	p.backup, p.model, p.node = nil, from.model, newNode(p.cluster, p.options.Logger)
	defer p.node.maintain()
	if err != nil {
		return err
	}
	for _, e := range from.later {
		if err := p.eraseAgain(e, report); err != nil {
			return err
		}
	}
	for _, f := range report.Missing {
		if !slices.Contains(victim, f.Key) {
			return fmt.Errorf("the restore lost %s, which nobody touched", f.Key)
		}
		sight, err := p.look(f.Table)
		if err != nil {
			return err
		}
		span := meaning.Span{From: f.MinTime.Sub(p.start), To: f.MaxTime.Sub(p.start) + 1}
		p.model.Lose(f.Table, span, sight.Points)
		p.Reached["a restore loses a file"] = true
		p.note("lost %v to %v", span.From, span.To-1)
	}
	return p.observe()
}

// eraseAgain holds a restore to its report: it repeats every delete up to some index, and says where that fails.
func (p *player) eraseAgain(e erasure, report *recovery.Report) error {
	switch i := slices.IndexFunc(report.Deletes, func(d recovery.Delete) bool { return d.ID == e.id }); {
	case i < 0 && e.index <= report.DeletesKnown:
		return fmt.Errorf("the restore forgot a delete from %s", e.table)
	case i < 0:
	case report.Deletes[i].NotApplied != "":
		p.note("%s", report.Deletes[i].NotApplied)
		if !e.drops { // A drop is repeated in full or not at all.
			p.model.Doubt(e.table, e.span, e.picks)
		}
	default:
		if e.drops {
			p.model.ClearRollupsOf(e.table)
		}
		p.Reached["a restore repeats a delete"] = true
		return e.tell(p.model)
	}
	return nil
}

func (p *player) pickVictim(w words) (keys []string, err error) {
	if len(w) == 0 {
		return nil, nil
	}
	files, err := p.node.files(w[0])
	if len(files) > 0 {
		keys = []string{files[must(strconv.Atoi(w[1]))%len(files)].Key}
	}
	return keys, err
}

func (p *player) restoreCluster(from *backup, destroy []string) (*recovery.Report, error) {
	ctx, store := context.Background(), p.cluster.store
	for _, key := range destroy {
		if err := store.Delete(ctx, []string{key}); err != nil {
			return nil, err
		}
	}
	restore, err := recovery.Survey(ctx, store, must(snapshot.Read(&from.stored)), recovery.Watch{})
	if err != nil {
		return nil, err
	}
	if err := restore.Apply(ctx, 1); err != nil {
		return nil, err
	}
	claim := must(discovery.ReadClaim(ctx, store))
	first := must(checkpoint.LoadKey(ctx, machine.System(), store, claim.Seed))
	first.Refound(roster.Found(claim.ID, claim.Epoch, founder, 1))
	p.cluster.begin(first)
	time.Sleep(time.Second) // Ids from before the restore are refused.
	return &restore.Report, nil
}
