package record

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

func eventsIn(t *testing.T, text string) (*Record, error) {
	path := filepath.Join(t.TempDir(), "events")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	r := &Record{Setup: Setup{Origin: time.Unix(1000, 0)}}
	return r, r.AddEvents(path)
}

func TestEventsAreTimedFromTheOrigin(t *testing.T) {
	r, err := eventsIn(t, "\r\n1002.5  Down\r\n")
	if err != nil || len(r.Ops) != 1 || r.Ops[0].Sent != 2500*time.Millisecond || r.Ops[0].Text != Down {
		t.Fatal(r.Ops, err)
	}
}

func TestAMalformedEventIsRefused(t *testing.T) {
	for _, line := range []string{"down 1002", "1002"} {
		if _, err := eventsIn(t, line); err == nil {
			t.Errorf("%q was accepted", line)
		}
	}
}

func TestASavedRecordReadsBackTheSame(t *testing.T) {
	recorder := NewRecorder(Setup{Lasting: "l", Slack: time.Second}, nil)
	recorder.Add(&Op{Kind: Fault, Majority: Bare, Spared: []string{"r"}, Call: &BucketCall{Key: HeadKey, Term: 2}})
	path := filepath.Join(t.TempDir(), "record")
	if err := recorder.Snapshot().Save(path); err != nil {
		t.Fatal(err)
	}
	r, err := Read(path)
	if err != nil || r.Slack != time.Second || !r.Origin.Equal(recorder.Origin) || !reflect.DeepEqual(r.Ops, recorder.Snapshot().Ops) {
		t.Fatal(r, err)
	}
}
