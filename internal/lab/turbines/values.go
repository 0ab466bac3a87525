package turbines

import (
	"math/bits"
	"time"
)

// A gauge drifts from one random level to the next in each period. It is rounded to its step, and has some steps of
// noise. Values are in hundredths.
type gauge struct {
	low, span, step, noise int64
	period                 time.Duration
}

// gauges has one for each of Fields. In a shape with one field, the sensors take them in turn.
var gauges = [len(Fields)]gauge{
	{0, 300_000, 10, 5, 5 * time.Minute}, {200, 1800, 10, 3, time.Minute},
	{600, 1000, 1, 3, 2 * time.Minute}, {0, 2000, 10, 1, 5 * time.Minute},
	{0, 36_000, 100, 1, time.Hour}, {4000, 3000, 10, 1, time.Hour},
	{100, 300, 1, 40, time.Minute}, {68_000, 2000, 10, 7, 10 * time.Minute},
	{0, 250_000, 10, 5, 5 * time.Minute}, {0, 200_000, 100, 3, 5 * time.Minute},
}

// Hundredths returns a hundred times the value of one of a line's fields, which is below 4,096.
func (f *Feed) Hundredths(l Line, field int) int64 {
	cell := uint64(l.Turbine)<<24 | uint64(l.Sensor)<<8 | uint64(field)
	random := f.draw(cell, uint64(l.Time))
	if !f.Smooth {
		return below(409_600, random)
	}
	g := &gauges[uint(l.Sensor+field)%uint(len(gauges))]
	knot, past := l.Time/int64(g.period), l.Time%int64(g.period)
	from, to := below(g.span, f.draw(cell, uint64(knot))), below(g.span, f.draw(cell, uint64(knot+1)))
	level := float64(g.low+from) + float64(to-from)*float64(past)/float64(g.period)
	return (int64(level/float64(g.step)) + below(g.noise, random)) * g.step
}

// draw is a random function of the seed and two numbers. It ends as SplitMix64 does.
func (f *Feed) draw(a, b uint64) uint64 {
	x := (a+f.Seed*0xd1342543de82ef95)*0x9e3779b97f4a7c15 + b
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// below maps a random number evenly to those from zero to just under n.
func below(n int64, random uint64) int64 {
	high, _ := bits.Mul64(random, uint64(n))
	return int64(high)
}
