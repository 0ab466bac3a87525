package mirror_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
)

func TestAStandbyHasTheRevokedNames(t *testing.T) {
	atSite(t, func(s *site) {
		ctx, cfg := s.t.Context(), between(s.from, s.to)
		record, etag := discovery.Revoked{Cluster: discovery.Cluster{ID: "test", Epoch: 1}}, ""
		revoke := func(name string) {
			record.Version, record.Listed = record.Version+1, append(record.Listed, name)
			etag = must(record.Write(ctx, s.from, etag))
		}
		check := func(when string) {
			if copied, _, err := discovery.ReadRevoked(ctx, s.to); !slices.Equal(copied.Names(), record.Names()) {
				s.t.Errorf("%s, the standby has %v: %v", when, copied.Names(), err)
			}
		}
		s.addStandby(cfg.Standby.Place)
		kill := s.run(cfg)
		revoke("alice")
		time.Sleep(10 * time.Second)
		check("while the mirror runs")
		kill()
		revoke("bob")
		must(must(mirror.Prepare(ctx, cfg)).Apply(ctx, false, restore.Options{}))
		check("after a promotion")
	})
}
