package points

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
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

func TestAStringThatAlsoReadsAsCutOffIsNotTakenForLines(t *testing.T) {
	parser := Parser{Precision: time.Second, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
	batch := parser.Parse([]byte("logs level=oops,msg=\"rejected:\nwind kw=999 1\nnote text=\",unit=\" 1\n"))
	var wrong error
	if batch.Tables["wind"] != nil {
		wrong = errors.New("a line inside the string was taken")
	}
	known.Bug(t, wrong)
}
