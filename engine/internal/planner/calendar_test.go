package planner

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestMonthsDivideAllOfTime(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		zone, err := time.LoadLocation(rapid.SampledFrom([]string{"UTC", "America/Asuncion", "Pacific/Apia", "Africa/Cairo"}).Draw(t, "zone"))
		if err != nil {
			t.Fatal(err)
		}
		step := Step{Every: Month * rapid.SampledFrom([]time.Duration{1, 3, 12, 1200}).Draw(t, "months"), Location: zone}
		step.Offset = time.Duration(rapid.Int64Range(1-int64(step.Every), int64(step.Every)-1).Draw(t, "offset"))
		at := rapid.Int64().Draw(t, "instant")
		span := step.Of(at)
		if !span.Holds(at) || step.Of(span.Min) != span || step.Of(span.Max) != span || span.Max < math.MaxInt64 && step.Of(span.Max+1).Min != span.Max+1 {
			t.Fatalf("the step of %d is %v", at, span)
		}
	})
}
