package health

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
)

func TestAStandbyIsAProblemFromAMinuteBehind(t *testing.T) {
	for _, c := range []struct {
		standby *api.Standby
		want    string
	}{
		{&api.Standby{Index: 9, Lag: durationpb.New(time.Minute)}, ""},
		{&api.Standby{Index: 9, Lag: durationpb.New(61 * time.Second)}, "is 1m1s behind, and the loss of this bucket would lose that much. Its mirror may have stopped"},
		{&api.Standby{Lag: durationpb.New(time.Hour), Note: "run `keelson drop`"}, `has no whole copy yet. The last news: run \x60keelson drop\x60.`},
	} {
		var found problems
		found.inStandbys(&api.GetStatusResponse{Standbys: []*api.Standby{c.standby}})
		if (len(found) > 0) != (c.want != "") || len(found) > 0 && !strings.Contains(found[0].Message, c.want) {
			t.Errorf("%v gives %v", c.standby, found)
		}
	}
}
