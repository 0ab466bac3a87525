// Package turbines makes up the readings of a wind farm, as sample data and as load. A reading is
// a pure function of the seed, so a checker can recompute what it sent.
package turbines

import (
	"math"
	"math/rand/v2"
	"strconv"
)

// Fields names the values of every reading, in order.
var Fields = [...]string{
	"power", "wind", "rpm", "pitch", "yaw", "temperature", "vibration", "voltage", "current", "torque",
}

// The tags of every reading.
const (
	SiteTag    = "site"
	TurbineTag = "turbine"
)

const turbinesPerSite = 100

// Fleet is a farm of at least one turbine, reporting into at least one table.
type Fleet struct {
	Seed     uint64
	Turbines int
	Tables   int
}

// Reading is one line of line protocol, and len(Fields) points.
type Reading struct {
	Table, Turbine int
	// Time is in Unix nanoseconds.
	Time int64
	// Values are multiples of 1/64 below 4096, so that their sums are exact in any order.
	Values [len(Fields)]float64
}

// Reading returns the fleet's n-th reading, taken at the given time. The turbines report in turn,
// each time into a table drawn by Zipf's law. Two readings are of the same point only if they
// share a time and their numbers differ by a multiple of Turbines.
func (f Fleet) Reading(n uint64, time int64) Reading {
	var random rand.PCG
	random.Seed(f.Seed, n)
	uniform := float64(random.Uint64()>>11) / (1 << 53)
	r := Reading{
		Table:   int(math.Pow(float64(f.Tables+1), uniform)) - 1,
		Turbine: int(n % uint64(f.Turbines)),
		Time:    time,
	}
	for i := range r.Values {
		r.Values[i] = float64(random.Uint64()%(4096*64)) / 64
	}
	return r
}

// Table names a table. Table 0 is the busiest.
func Table(table int) string { return string(appendTable(nil, table)) }

// Turbine is the value of a turbine's TurbineTag.
func Turbine(turbine int) string { return "t" + strconv.Itoa(turbine) }

// Site is the value of a turbine's SiteTag.
func Site(turbine int) string { return "s" + strconv.Itoa(turbine/turbinesPerSite) }

// AppendLine appends the reading as a line of line protocol with nanosecond precision.
func (r Reading) AppendLine(line []byte) []byte {
	line = appendTable(line, r.Table)
	line = append(append(line, ","+SiteTag+"="...), Site(r.Turbine)...)
	line = append(append(line, ","+TurbineTag+"="...), Turbine(r.Turbine)...)
	separator := byte(' ')
	for i, value := range r.Values {
		line = append(append(append(line, separator), Fields[i]...), '=')
		line = strconv.AppendFloat(line, value, 'f', -1, 64)
		separator = ','
	}
	return append(strconv.AppendInt(append(line, ' '), r.Time, 10), '\n')
}

func appendTable(line []byte, table int) []byte {
	line = append(line, "turbines"...)
	if table == 0 {
		return line
	}
	return strconv.AppendInt(append(line, '_'), int64(table), 10)
}
