package ingest

import (
	"net/http"
	"strings"
	"testing"
)

func TestACarriageReturnOrATabInANameCostsNoReading(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"m,t=a\r f=5 1", "m f=5,g\r=1 1", "m f=5,g\th=1 1", "m,t\tu=a f=5 1"} {
		for _, target := range []string{"/write", "/api/v2/write"} {
			if n := newFakeNode(); n.PostTo(target, line+"\r\n").Code > http.StatusBadRequest || n.Total(t, "m", "f").Sum != 5 {
				t.Errorf("%q was not saved by %s", line, target)
			}
		}
	}
	for _, mistake := range []string{"m,t=a\tf=5 1", "m,t=a\tf=5\t1", "m,t=a f=5\rm,t=b f=5", "m,t=a f=5 1\rm,t=b f=5 1"} {
		if n := newFakeNode(); n.Post(mistake).Code != http.StatusBadRequest || len(n.Files) > 0 {
			t.Errorf("%q was saved", mistake)
		}
	}
}

// The Java client of InfluxDB 1 gives a batch up only for such a phrase, and those of InfluxDB 2 hide an error that has it.
func TestOnlyTheFinalErrorsOfVersion1HaveInfluxDBsPhrase(t *testing.T) {
	t.Parallel()
	for target, want := range map[string]bool{"/write": true, "/write?precision=d": true, "/api/v2/write": false, "/api/v3/write_lp": false} {
		if reply := newFakeNode().PostTo(target, "m f=1 1\nm f=x 2"); strings.Contains(reply.Body.String(), "unable to parse") != want {
			t.Errorf("%s: %s", target, reply.Body)
		}
	}
	if f := version1.failureOf(errBufferFull); f.inVersions1And3().Error != errBufferFull.Error() {
		t.Errorf("a write that is to be sent again is told %q", f.inVersions1And3().Error)
	}
}
