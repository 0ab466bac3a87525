package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
)

// backup is a copy of the state, and of the model at the same instant.
type backup struct {
	stored bytes.Buffer
	model  *meaning.Model
	taken  meaning.Time
	// lag is how far its destructive time, or its wall clock, was behind.
	lag time.Duration
	// later holds the deletes since.
	later []erasure
}

func (p *player) takeBackup(words) error { return p.backUp(40 * time.Minute) }

func (p *player) backUp(keep time.Duration) error {
	stream, err := api.NewRecoveryServiceClient(p.node.client, baseURL).Backup(p.node.ctx, connect.NewRequest(&api.BackupRequest{Keep: durationpb.New(keep)}))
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
	p.backup.model, p.backup.taken = p.model.Clone(), p.now()
	clock := p.cluster.replica.View().Clock()
	p.backup.lag = max(0, time.Since(time.Unix(0, min(clock.Wall, clock.Now))))
	return err
}

// restore destroys some objects first, and no other file may be lost.
func (p *player) restore(w words) error { return p.restoreAnd(w, func() error { return nil }) }

// restoreAnd runs a check on the restored cluster before its maintenance begins.
func (p *player) restoreAnd(w words, check func() error) error {
	if w[0] == "new" || p.backup == nil {
		if err := p.backUp(time.Second); err != nil {
			return err
		}
	}
	_ = p.heal(w)
	from := p.backup
	victims, err := p.pickVictims(w[1:])
	if err != nil {
		return err
	}
	p.node.stop()
	report, err := p.restoreCluster(from, victims)
	lost := meaning.Span{From: from.taken, To: p.now() - time.Second}
	if err == nil && len(report.Unlisted) > 0 {
		from.model.Leave(lost.To)
	}
	from.model.Forget(p.model, lost, from.lag)
	if err == nil {
		err = from.model.Ease(p.model, awaited(report))
	}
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
	if err := p.lose(report.Missing, victims); err != nil {
		return err
	}
	clear(p.unerased)
	if err := inTurn(p.observe, check); err != nil {
		return err
	}
	// Destructive time is that of the backup, and would take as long again to catch up.
	return p.order("ConfirmClock", fields{"time": p.instant(p.now())})
}

// awaited returns, by table, the rollups for which a restore has paused its retention.
func awaited(report *past.Report) map[string][]string {
	rollups := map[string][]string{}
	for _, eased := range report.Eased {
		rollups[eased.Table] = eased.Awaits
	}
	return rollups
}

// lose tells the model of the lost files, from the foot of each chain up.
func (p *player) lose(missing []past.MissingFile, victims []string) error {
	tables := p.model.Tables()
	slices.SortStableFunc(missing, func(a, b past.MissingFile) int {
		return slices.Index(tables, a.Table) - slices.Index(tables, b.Table)
	})
	for _, f := range missing {
		if !slices.Contains(victims, f.Key) {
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
	deletions, err := p.deletions()
	for _, d := range deletions {
		for _, r := range d.Tables {
			if r.Kept && len(missing) > 0 {
				p.model.Keep(r.Table)
			}
		}
	}
	if errors.As(err, new(refusal)) { // as at an old level
		return nil
	}
	return err
}

// eraseAgain holds a restore to its report: it repeats every delete, and says where that fails.
func (p *player) eraseAgain(e erasure, report *past.Report) error {
	i := slices.IndexFunc(report.Deletes, func(d past.Delete) bool { return d.ID == e.id })
	if i >= 0 && report.Deletes[i].Record != nil && !e.drops {
		return p.eraseByRecord(e, report.Deletes[i], len(report.Missing) > 0)
	}
	if i >= 0 && report.Deletes[i].Stands {
		d := report.Deletes[i]
		p.model.Stand(e.table, d.Below[len(d.Below)-1], d.Window, e.windows(d.Window), e.picks)
		p.Reached["a restore lets a delete stand"] = true
	}
	switch {
	case i < 0:
		return fmt.Errorf("the restore forgot a delete from %s", e.table)
	case report.Deletes[i].NotApplied != "":
		d := report.Deletes[i]
		if p.note("%s", d.NotApplied); d.TookBelow {
			p.model.DeleteBelow(e.table, d.Below, d.Beside, e.windows(d.Window), e.picks)
		}
		if !e.drops { // A drop is repeated in full or not at all.
			p.model.Doubt(e.table, e.span, e.picks)
		}
	default:
		switch d := report.Deletes[i]; {
		case e.drops:
			p.model.ClearRollupsOf(e.table)
			for _, rollup := range d.Widened {
				p.model.Forgo(rollup)
			}
		case d.TookBelow: // Those rows had gone when it was first saved.
			p.model.DeleteBelow(e.table, d.Below, d.Beside, e.windows(d.Window), e.picks)
			p.Reached["a restore deletes below a rollup"] = true
		default:
			p.model.Redact(e.table, e.span)
		}
		p.Reached["a restore repeats a delete"] = true
		return e.tell(p.model)
	}
	return nil
}

// eraseByRecord takes the delete's points from their raw table, whichever rollup it named.
func (p *player) eraseByRecord(e erasure, d past.Delete, lacksFiles bool) error {
	for _, rollup := range d.Resumes {
		if err := p.model.Resume(rollup); err != nil {
			return err
		}
		p.Reached["a restore sets a rollup again for a delete"] = true
	}
	e.tellSpread(p.model)
	switch {
	case d.NotApplied != "":
		p.note("%s", d.NotApplied)
		p.model.Doubt(e.table, e.span, e.picks)
	case d.Record.Raw == e.table:
		e.tellOn(p.model, e.table, e.span)
	default:
		p.Reached["a restore repeats a delete from a rollup on the raw table"] = true
	}
	for _, rollup := range d.Widened {
		if e.keeping[rollup] == p.model.Window(rollup) {
			return fmt.Errorf("%s has lost a window in a restore that the delete had kept", rollup)
		}
		if !lacksFiles && !slices.ContainsFunc(e.spans(), func(span meaning.Span) bool { return p.model.MayWiden(rollup, span) }) {
			return fmt.Errorf("the restore has widened a delete in %s, which can make each window again that it cuts", rollup)
		}
		for _, span := range e.spans() {
			p.model.Widen(rollup, span, e.picks)
		}
		p.Reached["a restore widens a delete"] = true
	}
	p.Reached["a restore repeats a delete"] = true
	return nil
}

func (p *player) pickVictims(w words) (keys []string, err error) {
	for pair := range slices.Chunk(w, 2) {
		files, err := p.node.files(pair[0])
		if err != nil {
			return nil, err
		}
		if len(files) > 0 {
			keys = append(keys, files[must(strconv.Atoi(pair[1]))%len(files)].Key)
		}
	}
	return keys, nil
}

func (p *player) restoreCluster(from *backup, destroy []string) (*past.Report, error) {
	for _, key := range destroy {
		if err := p.cluster.store.Delete(context.Background(), []string{key}); err != nil {
			return nil, err
		}
	}
	source := must(past.ReadBackup(&from.stored))
	request := restore.Request{From: source, To: source.State.Position().Index}
	report, err := p.restoreBy(request, p.cluster.store)
	if _, request.Widen = errors.AsType[*restore.WidenedError](err); request.Widen { // eraseByRecord asks whether that was needed.
		return p.restoreBy(request, p.cluster.store)
	}
	return report, err
}

// restoreBy restores a cluster whose node has stopped. The plan reads the bucket through a store.
func (p *player) restoreBy(request restore.Request, store bucket.Store) (*past.Report, error) {
	if err := p.cluster.archive(); err != nil {
		return nil, err
	}
	cfg := restore.Config{Runtime: machine.System(), Store: store}
	plan, err := restore.Plan(context.Background(), cfg, request)
	if err == nil {
		err = plan.Apply(context.Background(), restore.Options{ExpectWriters: 1})
	}
	if err != nil {
		return nil, err
	}
	widened := slices.ContainsFunc(plan.Deletes, func(d past.Delete) bool { return d.TakesMore() })
	if widened != request.Widen {
		return nil, fmt.Errorf("the restore asked to widen a delete: %t, and has widened one: %t", request.Widen, widened)
	}
	p.refound()
	return &plan.Report, nil
}

// loseEveryDisk restores the cluster to the end of its archive. The model is told nothing, since nothing may change.
func (p *player) loseEveryDisk(w words) error {
	_ = p.heal(w)
	if err := p.awaitCheckpoint(); err != nil {
		return err
	}
	p.node.stop()
	report, err := p.restoreBy(restore.Request{}, p.cluster.store)
	if p.node = startNode(p.cluster, p.options.Logger); err == nil && !report.Lossless {
		err = fmt.Errorf("the restore may have lost something: %+v", report)
	}
	if clear(p.unerased); err != nil { // No delete is erased while the sweep is held.
		return err
	}
	return p.order("ConfirmClock", fields{"time": p.instant(p.now())})
}

// awaitCheckpoint waits until the epoch has one at its level. A real cluster archives and confirms nothing before that.
func (p *player) awaitCheckpoint() error {
	for began := p.now(); p.now() < began+patience; time.Sleep(leeway) {
		if view := p.cluster.replica.View(); view.Jobs().Checkpoint().GetIndex() > view.Roster().Raised {
			return nil
		}
	}
	return errors.New("no checkpoint lands")
}

// refound does what the first writer does after a restore.
func (p *player) refound() {
	ctx, store := context.Background(), p.cluster.store
	claim := must(discovery.ReadClaim(ctx, store))
	first := must(checkpoint.LoadKey(ctx, machine.System(), store, claim.Seed))
	first.Refound(roster.Found(claim.ID, claim.Epoch, founder, 1))
	p.cluster.begin(first)
	time.Sleep(time.Second) // Ids from before the restore are refused.
}
