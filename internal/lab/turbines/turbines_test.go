package turbines_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
)

func TestReadingsRepeatFromTheSeed(t *testing.T) {
	fleet, other := turbines.Fleet{Seed: 1, Turbines: 9, Tables: 3}, turbines.Fleet{Seed: 2, Turbines: 9, Tables: 3}
	first := fleet.Reading(7, 0)
	if fleet.Reading(7, 0) != first || other.Reading(7, 0) == first {
		t.Fatal("a reading must depend on the seed, and on nothing hidden")
	}
}

func TestTablesAreUneven(t *testing.T) {
	fleet := turbines.Fleet{Turbines: 14000, Tables: 8}
	var readings [8]int
	for n := range uint64(100_000) {
		readings[fleet.Reading(n, 0).Table]++
	}
	if readings[7] == 0 || readings[0] < 5*readings[7] {
		t.Fatalf("readings by table: %v", readings)
	}
}

func TestLine(t *testing.T) {
	reading := turbines.Reading{Table: 2, Turbine: 104, Time: 5, Values: [10]float64{1.5, 2}}
	const want = "turbines_2,site=s1,turbine=t104 power=1.5,wind=2,rpm=0,pitch=0,yaw=0," +
		"temperature=0,vibration=0,voltage=0,current=0,torque=0 5\n"
	if got := string(reading.AppendLine(nil)); got != want {
		t.Fatalf("got %q", got)
	}
}
