package points

import (
	"strings"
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

func TestAStringThatAlsoReadsAsCutOffIsNotTakenForLines(t *testing.T) {
	const inside = "rejected:\nwind kw=999 1\nnote text="
	for _, entry := range []string{
		`logs level=oops,msg="` + inside + `",unit=" 1`,
		`logs msg="` + inside + "\",trace=\"\nat Pitch.run\",level=oops 1",
		`logs level=oops,msg="` + inside + "\"\nlogs level=oops,trace=\"",
	} {
		parser := Parser{Precision: time.Second, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
		batch := parser.Parse([]byte(entry + "\nsolar kw=1 1\n"))
		if batch.Taken != 1 || batch.Tables["solar"] == nil || batch.Refused != 1+strings.Count(entry, "\n") {
			t.Errorf("with %q, %d lines are taken and %d refused", entry, batch.Taken, batch.Refused)
		}
	}
}
