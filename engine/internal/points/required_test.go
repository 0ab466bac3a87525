package points

import (
	"testing"
	"time"
)

func TestAFieldCannotPassForARequiredTag(t *testing.T) {
	const sound = "wind,farm=north kw=1,note=\"south\" 1\n"
	parser := Parser{Precision: time.Second, Required: map[string]string{"farm": "north"}, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
	batch := parser.Parse([]byte(sound + sound + sound + "wind,farm=north kw=1,farm=\"south\" 2\nwind,farm=north farm=1 3\n" + sound))
	if batch.Taken != 4 || batch.Closed != 2 {
		t.Errorf("%d lines are taken, and %d are outside the scope", batch.Taken, batch.Closed)
	}
}
