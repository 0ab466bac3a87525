package local

import "testing"

func TestFreePortsAvoidTheHostsEphemeralRange(t *testing.T) {
	for ephemeral, want := range map[string][2]int{
		"":               {10000, 32000},
		"32768\t60999\n": {10000, 32000},
		"15000\t65535\n": {1024, 15000},
		"1024\t60999\n":  {61000, 65535},
		"1024\t65535\n":  {10000, 32000}, // No port is safe.
	} {
		if first, last := freePorts(ephemeral); [2]int{first, last} != want {
			t.Errorf("beside %q: %d to %d, want %v", ephemeral, first, last, want)
		}
	}
}
