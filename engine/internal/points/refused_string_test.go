package points

import (
	"testing"
	"time"
)

func TestTheStringOfARefusedLineIsNotTakenForLines(t *testing.T) {
	for _, end := range []string{"QUJDRA", "QUJDRA==", "a b="} {
		parser := Parser{Precision: time.Second, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
		batch := parser.Parse([]byte("logs level=oops,msg=\"rejected:\nwind kw=999 1\n" + end + "\" 1\nsolar kw=1 1\n"))
		if batch.Refused != 1 || batch.Taken != 1 || batch.Tables["solar"] == nil {
			t.Errorf("with the end %q, %d lines are taken and %d refused", end, batch.Taken, batch.Refused)
		}
	}
}
