package level_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
)

func TestOnlySupportedLevelsPassAndEachSurvivesStorage(t *testing.T) {
	if stored := level.One.Stored(); stored != 0 {
		t.Errorf("level 1 is stored as %d, and the first release stores nothing", stored)
	}
	for l := level.Oldest - 1; l <= level.Newest+1; l++ {
		supported := level.Oldest <= l && l <= level.Newest
		if err := l.Check(); (err == nil) != supported {
			t.Errorf("level %d: %v", l, err)
		}
		if got := level.FromStored(l.Stored()); supported && got != l {
			t.Errorf("level %d comes back as %d", l, got)
		}
	}
}
