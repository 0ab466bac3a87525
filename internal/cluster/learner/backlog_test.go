package learner

import (
	"testing"
	"time"
)

func TestOnlyABacklogThatRisesForMinutesGrows(t *testing.T) {
	for name, c := range map[string]struct {
		files func(second int) int
		grows bool
	}{
		"rising":                     {func(s int) int { return 100 + 20*s }, true},
		"rising, counted seldom":     {func(s int) int { return 2000 + 2000*(s/100) }, true},
		"rising under each minute's": {func(s int) int { return 10*s + 5000*(59-s%60)/60 + 100 }, true},
		"steady":                     {func(int) int { return 50_000 }, false},
		"cleared each minute":        {func(s int) int { return s * (59 - s%60) }, false},
		"a backfill that drains":     {func(s int) int { return 100_000 - 100*s }, false},
		"small":                      {func(s int) int { return 1 + s }, false},
	} {
		var b backlog
		grew := 0
		for second := range 600 {
			if b.note(time.Duration(second)*time.Second, uint64(c.files(second))); b.grows() {
				grew++
			}
		}
		if c.grows && grew < 300 || !c.grows && grew > 0 {
			t.Errorf("%s: it grew for %d s of 600", name, grew)
		}
	}
}
