package points

import (
	"math"
	"testing"
)

func TestIntegersThatAreLeftOfARoundedSumAddUpToAnInteger(t *testing.T) {
	stored := Summary{Count: 2, Integers: 1, Sum: 8.2}
	if precise := stored.Remove(Float, math.Float64bits(7.2)); !precise || stored.Total() != 1 {
		t.Errorf("got %v, which is precise: %v", stored.Total(), precise)
	}
}
