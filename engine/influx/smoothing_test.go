package influx

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	eval "github.com/influxdata/influxdb/query"
)

func TestAForecastIsInfluxDBs(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the search magnifies a last digit, which depends on where the compiler fuses a multiplication with an addition")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		const ahead = 5
		s := smoothing{season: []int{0, 2, 3, 5}[random.IntN(4)], meter: &meter{ctx: t.Context(), worked: math.MinInt}}
		theirs := eval.NewFloatHoltWintersReducer(ahead, s.season, true, 1)
		for step := range 12 {
			value := math.NaN()
			if step%11 == 0 || random.IntN(5) > 0 {
				value = 100 * random.Float64()
				theirs.AggregateFloat(&eval.FloatPoint{Time: int64(step), Value: value})
			}
			s.observed = append(s.observed, value)
		}
		ours := make([]float64, len(s.observed)+ahead)
		s.run(s.fit(), ours)
		want := theirs.Emit()
		for _, p := range want {
			if ours[p.Time] != p.Value {
				t.Fatalf("%v with a season of %d gives %v at step %d, want %v", s.observed, s.season, ours[p.Time], p.Time, p.Value)
			}
		}
		if len(want) != len(ours) {
			t.Fatalf("InfluxDB gives %d steps, and not %d", len(want), len(ours))
		}
	}
}
