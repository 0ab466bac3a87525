package keelson

import (
	"os"
	"testing"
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
