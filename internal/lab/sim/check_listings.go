package sim

import (
	"context"
	"reflect"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// listChance is how often a reader's tick lists a table, if the reader has moved on.
const listChance = 0.2

// checkListings holds a reader's listings against the history. They may fail, but none may be wrong.
func (c *Cluster) checkListings(r *reader) {
	view := r.node.replica.View()
	if r.node.Memory == 0 || view == nil || view.Position().Index == r.listed || !c.chance(listChance) {
		return
	}
	r.listed = view.Position().Index
	r.node.List(view, func(error) {})
}

// List has the node list the tables of one of its views, and the files of one of them. It checks both against the history.
func (n *Node) List(view *state.View, done func(error)) {
	c, p := n.c, n.process
	if c.history.forked() || view.Position().Index > c.history.last() {
		return
	}
	truth, bucketDown := c.history.entries[view.Position().Index-1].view, n.BucketDown
	p.after(0, func() {
		p.spawn(func() {
			err := p.compareListings(view, truth)
			switch {
			case err != nil && model.ReasonOf(err) != model.Unreachable:
				c.violate(Reads, "%s does not say why it cannot list: %v", n.Name, err)
			case err != nil:
				c.note(n.Name, "a paged reader cannot list")
			case view.Catalog().Base() != nil && bucketDown:
				c.note(n.Name, "a paged reader lists with no bucket")
			case view.Catalog().Base() != nil:
				c.note(n.Name, "a paged reader lists")
			}
			done(err)
		})
	})
}

func (p *process) compareListings(view, truth *state.View) error {
	ctx, pager, index := context.Background(), p.member.Pager(), view.Position().Index
	tables, err := pager.Tables(ctx, view)
	if err != nil {
		return err
	}
	if want := slices.Collect(truth.Tables()); !slices.Equal(tables, want) {
		p.c.violate(Reads, "%s lists the tables %q at index %d, where the history has %q", p.node.Name, tables, index, want)
	}
	table := pick(p.c, append(tables, bulkTable)...)
	view, failure := pager.Fetching(ctx, view, 1)
	if got, want := filesOf(view, table), filesOf(truth, table); failure() == nil && !reflect.DeepEqual(got, want) {
		p.c.violate(Reads, "%s lists %d files of %s at index %d, which are not the %d of the history", p.node.Name, len(got), table, index, len(want))
	}
	return failure()
}
