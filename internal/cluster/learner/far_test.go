package learner_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestAReaderThatDialsOverLongLinksSettlesOnOneFeed(t *testing.T) {
	need.Long(t)
	s, _, reader := start(t, longTail)
	s.Delay = 650 * ms
	s.Run(30 * time.Second)
	reader.Crash()
	reader.Start()
	s.Run(15 * time.Second)
	source := reader.Source()
	if s.Until(30*time.Second, 10*ms, func() bool { return source == nil || reader.Source() != source }) {
		t.Fatal("it has moved")
	}
	s.Commit(reader).Succeeds(8 * time.Second)
}
