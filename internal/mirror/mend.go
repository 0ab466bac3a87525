package mirror

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/model"
)

// Mend copies the objects of some files back from a standby, and checks each as a mirror does. It returns the keys of those that it has put back.
func Mend(ctx context.Context, cfg Config, cluster string, files []model.File) (mended []string, failure error) {
	for _, side := range []Side{cfg.Primary, cfg.Standby} {
		claim, err := discovery.ReadClaim(ctx, side)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", side.Place, err)
		}
		if claim.ID != cluster {
			return nil, fmt.Errorf("%v holds cluster %s, and not %s", side.Place, claim.ID, cluster)
		}
	}
	cfg.Primary, cfg.Standby = cfg.Standby, cfg.Primary
	gaveUp := newCopier(cfg).copyAll(ctx, slices.Values(files), func(file model.File, err error) {
		switch {
		case err == nil:
			mended = append(mended, file.Key)
		case !isLack(err):
			failure = err
		}
	})
	if gaveUp != nil {
		failure = gaveUp
	}
	return mended, failure
}
