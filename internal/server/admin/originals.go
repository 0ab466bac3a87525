package admin

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const remnantsAtOnce, remnantsLimit = 64, 3 * time.Second

// nameRemnants corrects the originals that a delete asks its operator to delete. The state knows only the versions that were
// adopted. Once one of those is gone, the delete waits for what its key holds instead.
func (s Maintenance) nameRemnants(ctx context.Context, view *state.View, erasure *logpb.Erasure, d *api.Deletion) {
	aliases := view.Jobs().KeptFor([]*logpb.Erasure{erasure}, listedOriginals)[erasure].Unused
	remains, remnants := maintenance.NewRemains(view, s.store), make([]maintenance.Remnant, len(aliases))
	ctx, cancel := context.WithTimeout(ctx, remnantsLimit)
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(remnantsAtOnce)
	for i, key := range aliases {
		asking.Go(func() error {
			alias, _ := model.ParseAlias(key)
			remnants[i] = remains.ForOperator(ctx, alias)
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	d.Originals, d.WaitsFor = nil, "the leader to notice that the kept originals are gone"
	for i, remnant := range remnants {
		switch {
		case remnant.Name != "":
			d.Originals = append(d.Originals, remnant.Name)
		case remnant.Readopted:
			d.WaitsFor = health.AwaitsAnotherDelete(aliases[i])
		case !remnant.Gone:
			d.WaitsFor = fmt.Sprintf("the key %q to be empty, since the later upload to it may hold the same rows", model.ObjectKey(aliases[i]))
		}
	}
	if len(d.Originals) > 0 {
		d.WaitsFor = health.AwaitsDeletionOf(d.Originals[0])
	}
	health.WithholdLive(view, d)
}
