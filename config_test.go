package keelson

import (
	"os"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

func TestTheAdvertisedAddress(t *testing.T) {
	machine, err := os.Hostname()
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ listen, advertise, want string }{
		{"127.0.0.1:0", "", "127.0.0.1:7401"},
		{"[::1]:7401", "", "[::1]:7401"},
		{":7401", "", machine + ":7401"},
		{"0.0.0.0:7401", "", machine + ":7401"},
		{"0.0.0.0:7401", "writer-0.keelson.svc:443", "writer-0.keelson.svc:443"},
	} {
		if got, err := (Config{Listen: c.listen, Advertise: c.advertise}).address(7401); err != nil || got != c.want {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}

func TestTheLeastSilenceStaysWithinWhatThePromisedTimeAllows(t *testing.T) {
	const ms = time.Millisecond
	for silence, valid := range map[time.Duration]bool{0: true, 40 * ms: true, 1000 * ms: true, -ms: false, 500: false, 39 * ms: false, 1001 * ms: false} {
		c := Config{Name: "writer-1", Role: model.Writer, Listen: "127.0.0.1:7401", Dir: "data", MinSilence: silence}
		if err := c.validate(); (err == nil) != valid {
			t.Errorf("%v: got %v", silence, err)
		}
	}
}
