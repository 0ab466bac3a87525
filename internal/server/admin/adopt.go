package admin

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/adoption"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Adoption implements api.AdoptionServiceHandler.
type Adoption struct {
	Node *service.Service
	// Originals is the bucket as an adoption reads it, and Location the cluster's place there.
	Originals bucket.Store
	Location  bucket.Location
}

// AdoptChecked implements api.AdoptionServiceHandler.
func (s Adoption) AdoptChecked(ctx context.Context, req *connect.Request[api.AdoptRequest], stream *connect.ServerStream[api.AdoptResponse]) error {
	return s.Adopt(ctx, req, stream)
}

// Adopt implements api.AdoptionServiceHandler.
func (s Adoption) Adopt(ctx context.Context, req *connect.Request[api.AdoptRequest], stream *connect.ServerStream[api.AdoptResponse]) error {
	if self := s.Node.Status().Self; self.Role != model.Writer {
		return model.Refuse(model.Unreachable, "%s is a %s, and only a writer adopts: give a writer's URL", self.Name, self.Role)
	}
	executor, _ := s.Node.Format()
	adopter, ok := guard.As[model.Adopter](executor)
	if !ok {
		return model.Refuse(model.Precondition, "this database cannot read another program's files")
	}
	mapping, err := parseMapping(req.Msg)
	if err != nil {
		return err
	}
	prefix, err := adoption.ParsePrefix(req.Msg.Prefix, s.Location)
	if err != nil {
		return err
	}
	run := adoption.Adoption{
		Node: s.Node, Store: s.Originals, Executor: adopter, Memory: s.Node.Budget().Memory(model.RewriteMemory), AllowRepeats: req.Msg.AllowRepeats,
		Table: req.Msg.Table, Prefix: prefix, After: req.Msg.After, Mapping: mapping, Owned: req.Msg.DeleteOriginals, DryRun: req.Msg.DryRun,
		NonFiniteAsNull: req.Msg.NonFiniteAsNull,
	}
	return run.Run(ctx, func(batch *api.AdoptResponse) error {
		if err := stream.Send(batch); err != nil || !s.Node.Stopping() {
			return err
		}
		return model.Refuse(model.Unreachable, "the node is stopping")
	})
}

func parseMapping(req *api.AdoptRequest) (model.Mapping, error) {
	m := model.Mapping{Time: req.Time, TimeUnit: req.TimeUnit.AsDuration(), Tags: req.Tags, Ignored: req.Ignore}
	names := slices.Sorted(slices.Values(slices.Concat(m.Tags, m.Ignored, []string{m.Time})))
	switch {
	case names[0] == "":
		return m, model.Refuse(model.Invalid, "the time, each tag and each ignored column need a name")
	case len(slices.Compact(names)) < len(names):
		return m, model.Refuse(model.Invalid, "a column is named twice among the time, the tags and the ignored columns")
	case !slices.Contains([]time.Duration{0, time.Nanosecond, time.Microsecond, time.Millisecond, time.Second}, m.TimeUnit):
		return m, model.Refuse(model.Invalid, "the unit of time is %s; it must be 1ns, 1us, 1ms or 1s", m.TimeUnit)
	}
	return m, model.ValidateTable(req.Table)
}
