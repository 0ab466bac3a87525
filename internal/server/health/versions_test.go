package health

import (
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

func TestNoDeleteIsErasedWhileOldVersionsMayHoldItsRows(t *testing.T) {
	for _, c := range []struct {
		erasure       *logpb.Erasure
		keepsVersions bool
		want          string
	}{
		{&logpb.Erasure{}, false, "erased"},
		{&logpb.Erasure{}, true, "removed"},
		{&logpb.Erasure{Settled: true, VersionsUntil: 1}, false, "removed"},
		{&logpb.Erasure{Settled: true}, true, "erased"},
	} {
		d := &api.Deletion{State: "erased"}
		if AwaitVersions([]*api.Deletion{d}, []*logpb.Erasure{c.erasure}, c.keepsVersions); d.State != c.want {
			t.Errorf("%+v is %s", c, d.State)
		}
	}
}
