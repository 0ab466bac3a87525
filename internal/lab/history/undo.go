package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// What an undo on a running cluster may meet.
const (
	undoIsTooLate = "an undo is too late"
	undoDies      = "an undo dies, and is made again"
	undoIsRaced   = "an undo's switch is refused, and made again"
	undoCrosses   = "an undo passes another"
	undoVoidsJob  = "an undo voids a job"
)

// DrawUndone returns a history whose mistakes are undone while the cluster runs. It ends with a short grace, so an object
// that is wrongly condemned is deleted.
func DrawUndone(seed uint64) History {
	d := newRegretter(seed, []string{"2h", "2h", "40s"}[seed%3])
	for range 1 + d.IntN(3) {
		mistakes := pick(d, 1, 1, 2)
		for range mistakes {
			pick(d, d.destroyByMistake, d.destroyByMistake, d.destroyByMistake, d.dropRawByMistake, d.changePolicyByMistake)()
			d.draw(d.IntN(12))
		}
		for left := mistakes; left > 0; left-- {
			if d.chance(8) {
				d.say("disaster")
			}
			d.undo(left < mistakes && d.chance(3))
			d.draw(d.IntN(8))
		}
	}
	d.say("grace 10s")
	d.say("sleep 3m")
	d.say("crash") // The caches would hide the loss.
	d.windUp()
	return d.history
}

func (d *drawer) dropRawByMistake() {
	for _, t := range d.tiers {
		if t.source == raw {
			d.say("clear raw %s", t.into)
		}
	}
	if !d.chance(4) { // A later write that its retention would not have taken refuses the undo, which ends the history.
		d.say("clear raw")
	}
	d.say("mistake drop raw")
}

func (d *drawer) changePolicyByMistake() {
	t := pick(d, d.tiers...)
	d.say("mistake %s", pick(d, "clear "+t.source+" "+t.into, "pause "+t.source+" "+t.into, "clear "+d.table(), "retain "+d.table()+" 1h", "rollup raw needless 2s 0s"))
}

func (d *drawer) undo(byRestore bool) {
	if byRestore {
		d.say("undo restore")
		return
	}
	before := len(d.history)
	d.say("undo %s", pick(d, "first", "last"))
	for range d.IntN(8) {
		pick(d, d.write, d.write, func() { d.draw(1) }, func() { d.say("%s", pick(d, "die", "elect", "sleep 1s", "crash")) })()
	}
	// A barrage waits for maintenance, which waits for the undo. So it is played afterwards, with all that follows it.
	end := len(d.history)
	if i := slices.IndexFunc(d.history[before:], func(step string) bool { return strings.HasPrefix(step, "barrage") }); i >= 0 {
		end = before + i
	}
	d.history = slices.Replace(d.history, before, end, strings.Join(d.history[before:end], " ; "))
}

// undo takes back the first or the last of the mistakes. It plays one further step before each of its entries.
func (p *player) undo(w words) error {
	if p.regrets == nil {
		return refusal("there is no mistake")
	} else if w[0] == "restore" {
		return p.undoByRestore()
	}
	place := map[string]int{"last": len(p.regrets.indexes) - 1}[w[0]]
	index, writer := p.regrets.indexes[place], &undoer{player: p, steps: strings.Split(strings.Join(w, " "), " ; ")[1:]}
	undo := recovery.Undo{Runtime: machine.System(), Store: p.cluster.store, Writer: writer, ID: model.NewID(), Indexes: []uint64{index}}
	order, err := writer.run(undo)
	switch text := fmt.Sprint(err); {
	case strings.Contains(text, "later commands depend"), strings.Contains(text, "a restore has since"):
		p.note("%s", text)
		p.Reached[undoIsRefused] = true
		return errPlayed
	case strings.Contains(text, "too late") && !p.isOffered(index):
		p.Reached[undoIsTooLate] = true
		return errPlayed
	case err != nil:
		return err
	}
	for _, table := range order.GetUndo().Tables {
		if !p.regrets.reached[table.Name] {
			return fmt.Errorf("the undo has switched %s, which no mistake can reach", table.Name)
		}
	}
	p.reach(undoCrosses, len(order.GetUndo().LeftOut) > 1)
	p.reach(undoVoidsJob, slices.ContainsFunc(p.cluster.replica.View().Jobs().Open(), (*logpb.Job).GetVoid))
	if p.regrets.indexes = slices.Delete(p.regrets.indexes, place, place+1); len(p.regrets.indexes) > 0 {
		return nil
	}
	return p.endRegrets()
}

func (p *player) reach(what string, reached bool) {
	if reached {
		p.Reached[what] = true
	}
}

// isOffered reports whether the history of orders says that one can still be undone.
func (p *player) isOffered(index uint64) bool {
	var listing struct {
		Orders []struct{ UndoUntil *time.Time }
	}
	err := p.node.call("MaintenanceService/ListOrders", fields{"index": index}, &listing)
	return err != nil || listing.Orders[0].UndoUntil != nil
}

// undoer is the recovery.Writer on which an undo runs. Its proposals take the link of maintenance.
type undoer struct {
	player *player
	steps  []string
	// life ends when it dies.
	life  context.Context
	die   context.CancelFunc
	fault error
}

// run repeats an undo under its id whenever it has died.
func (u *undoer) run(undo recovery.Undo) (*logpb.Order, error) {
	for {
		u.life, u.die = context.WithCancel(context.Background())
		order, err := undo.Run(u.life)
		died := u.life.Err() != nil
		if u.die(); u.fault != nil {
			return nil, u.fault
		} else if !died {
			return order, err
		}
		u.player.Reached[undoDies] = true
	}
}

func (u *undoer) Current(ctx context.Context) (*state.View, error) {
	return u.player.cluster.replica.View(), ctx.Err()
}

func (u *undoer) AwaitArchived(context.Context, uint64) error { return u.player.cluster.archive() }

func (u *undoer) Applied(after, through uint64) []state.Entry {
	c := u.player.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	if first := c.latest[0].Index; after+1 >= first {
		return slices.Clone(c.latest[after+1-first : through+1-first])
	}
	return nil
}

func (u *undoer) Propose(_ context.Context, command []byte) (model.Position, error) {
	p, decoded := u.player, new(logpb.Command)
	if err := errors.Join(proto.Unmarshal(command, decoded), u.life.Err()); err != nil {
		return model.Position{}, err
	}
	step := decoded.GetJobs().GetUndo()
	if step.GetStep() == nil { // A renewal comes from a goroutine of its own.
		return p.cluster.proposeIn(anyTerm, command)
	}
	if len(u.steps) > 0 && !step.GetTidy() {
		if u.steps[0] == "die" {
			u.die()
		} else {
			p.playUnseen(u.steps[0])
			u.fault = errors.Join(u.fault, p.observe())
		}
		u.steps = u.steps[1:]
	}
	before := p.frozenFiles()
	at, err := proposer{p.cluster, p.node.work, anyTerm}.Propose(u.life, command)
	if after := p.frozenFiles(); step.GetStage() != nil && !slices.Equal(before, after) {
		u.fault = fmt.Errorf("staging has changed the files that are listed from %v to %v", before, after)
	}
	p.reach(undoIsRaced, step.GetSwitch() != nil && model.ReasonOf(err) == model.Conflict)
	return at, err
}

func (p *player) frozenFiles() (ids []model.ID) {
	view := p.cluster.replica.View()
	for _, table := range view.Jobs().Undo().GetTables() {
		for file := range view.Files(model.Selection{Table: table, Span: model.AllTime()}) {
			ids = append(ids, file.ID)
		}
	}
	return ids
}
