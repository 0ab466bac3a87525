package keelson

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/retry"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Get returns one of the database's own values, on any node. Without demands in fresh it answers from the node's
// own memory, even when there is no leader.
func (n *Node) Get(ctx context.Context, key string, fresh model.Freshness) (model.Value, error) {
	view, read, err := n.service.ReadCatalog(ctx, fresh)
	if err != nil {
		return model.Value{}, err
	}
	value := view.Value(key)
	value.Read = read
	return value, nil
}

// CompareAndSet gives a key a value if it has the given version, which is zero for a key that holds nothing. An empty
// value removes the key. It returns the index of the change, which is the value's new version. It needs a writer.
//
// Another version is refused as a model.Conflict. With the context of a call by [Node.WhileLeading], the change is
// refused as a model.Precondition unless it enters the log in that call's term. After an error that is no
// *model.Refusal the change may yet be saved, though only over the given version.
func (n *Node) CompareAndSet(ctx context.Context, key string, version uint64, value []byte) (index uint64, err error) {
	if n.config.Role != model.Writer {
		return 0, model.Refuse(model.Denied, "only a writer can set a value")
	}
	term, _ := ctx.Value(termKey{}).(uint64)
	command, err := state.EncodeSetValue(n.NewID(), &logpb.SetValue{Key: key, Value: value, IfVersion: version, InTerm: term})
	if err != nil {
		return 0, err
	}
	err = retry.Do(ctx, func() bool { return !n.stopped.Load() }, func() error {
		at, err := n.service.Propose(ctx, command)
		index = at.Index
		return err
	})
	return index, err
}
