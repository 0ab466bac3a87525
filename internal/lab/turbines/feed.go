package turbines

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"time"
)

// SensorTag tells a turbine's series apart, in the shapes that have several.
const SensorTag = "sensor"

// FullGateways send 1.96 million points a second, in any shape.
const FullGateways = 140

// PointsPerPost is what one gateway sends each second, in any shape.
const PointsPerPost = 14_000

// Shape is how a turbine's 140 points a second are spread over series, lines and fields.
type Shape struct {
	Name string
	// Sensors is the number of a turbine's series, and Rate that of each one's lines a second.
	Sensors, Rate int
	Fields        []string
}

// Shapes returns A, B and C, which at full size have 14,000, 140,000 and 1.96 million series.
func Shapes() []Shape {
	return []Shape{{"A", 1, 14, Fields[:]}, {"B", 10, 14, []string{"value"}}, {"C", 140, 1, []string{"value"}}}
}

// Feed is a farm with a gateway for each site, which posts its last second once a second. The gateways'
// seconds begin at different moments, so all posts overlap in time. Readings have two
// decimals, and the order of lines and of posts keeps changing. All of it is a pure function of the fields.
type Feed struct {
	Shape
	Table    string
	Seed     uint64
	Gateways int
	// Start is in Unix nanoseconds. No line is earlier.
	Start int64
	// Smooth makes readings drift as a sensor's do. Otherwise they are random, and do not compress.
	Smooth bool
}

// Post is one request.
type Post struct {
	Gateway, Second int
	// Due is when it is sent, in Unix nanoseconds: up to 50 ms after its second has ended.
	Due int64
}

// Line is a line of a post.
type Line struct {
	Turbine, Sensor int
	Time            int64
}

// Posts returns every gateway's post of a second, counted from zero, in the order in which they are due.
func (f Feed) Posts(second int) []Post {
	posts := make([]Post, f.Gateways)
	for gateway := range posts {
		delay := f.draw(uint64(gateway), uint64(second)) % uint64(50*time.Millisecond)
		posts[gateway] = Post{gateway, second, f.begin(gateway, second+1) + int64(delay)}
	}
	slices.SortFunc(posts, func(a, b Post) int { return cmp.Compare(a.Due, b.Due) })
	return posts
}

func (f Feed) begin(gateway, second int) int64 {
	return f.Start + int64(second)*int64(time.Second) + int64(gateway)*int64(time.Second)/int64(f.Gateways)
}

// Lines yields the lines of a post, series by series.
func (f Feed) Lines(p Post) iter.Seq[Line] {
	return f.LinesOf(p, p.Gateway*turbinesPerSite, (p.Gateway+1)*turbinesPerSite)
}

// LinesOf is Lines for the gateway's turbines from one up to another.
func (f Feed) LinesOf(p Post, from, to int) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		for turbine := from; turbine < to; turbine++ {
			first, period := f.clock(p, turbine)
			for sensor := range f.Sensors {
				for tick := range int64(f.Rate) {
					if !yield(Line{turbine, sensor, first + tick*period}) {
						return
					}
				}
			}
		}
	}
}

// clock returns when a turbine first reports in a post, and how often. Each has its own, which ticks in milliseconds.
func (f *Feed) clock(p Post, turbine int) (first, period int64) {
	const ms = int64(time.Millisecond)
	every := int64(1000 / f.Rate)
	return f.begin(p.Gateway, p.Second) + below(every, f.draw(uint64(turbine), 0))*ms, every * ms
}

// AppendPost appends the lines of a post, shuffled, as line protocol with nanosecond precision. It spells each tag
// and time once, so that one core can write the load of a whole fleet.
func (f Feed) AppendPost(text []byte, p Post) []byte {
	type report struct {
		Line
		tags, stamp []byte
	}
	spelled := make([]byte, 0, (turbinesPerSite*(1+f.Rate)+f.Sensors)*32)
	keep := func(longer []byte) (added []byte) {
		added, spelled = longer[len(spelled):], longer
		return added
	}
	heads, reports := make([][]byte, f.Sensors), make([]report, 0, turbinesPerSite*f.Rate)
	for sensor := range heads {
		heads[sensor] = keep(f.appendHead(spelled, sensor))
	}
	for turbine := p.Gateway * turbinesPerSite; turbine < (p.Gateway+1)*turbinesPerSite; turbine++ {
		tags := keep(appendTags(spelled, turbine))
		first, period := f.clock(p, turbine)
		for tick := range int64(f.Rate) {
			at := first + tick*period
			reports = append(reports, report{Line{Turbine: turbine, Time: at}, tags, keep(appendStamp(spelled, at))})
		}
	}
	for _, n := range f.shuffled(len(reports)*len(heads), p) {
		r := &reports[n%uint32(len(reports))]
		r.Sensor = int(n / uint32(len(reports)))
		text = append(f.appendFields(append(append(text, heads[r.Sensor]...), r.tags...), r.Line), r.stamp...)
	}
	return text
}

func (f *Feed) shuffled(lines int, p Post) []uint32 {
	order := make([]uint32, lines)
	for i := range order {
		j := below(int64(i+1), f.draw(uint64(p.Due), uint64(i)))
		order[i] = order[j]
		order[j] = uint32(i)
	}
	return order
}

// AppendLine appends one line, which need not be of any post.
func (f Feed) AppendLine(text []byte, l Line) []byte {
	return appendStamp(f.appendFields(appendTags(f.appendHead(text, l.Sensor), l.Turbine), l), l.Time)
}

func (f *Feed) appendHead(text []byte, sensor int) []byte {
	if text = append(text, f.Table...); f.Sensors == 1 {
		return text
	}
	return strconv.AppendInt(append(text, ","+SensorTag+"=n"...), int64(sensor), 10)
}

func appendTags(text []byte, turbine int) []byte {
	text = strconv.AppendInt(append(text, ","+SiteTag+"=s"...), int64(turbine/turbinesPerSite), 10)
	return strconv.AppendInt(append(text, ","+TurbineTag+"=t"...), int64(turbine), 10)
}

func (f *Feed) appendFields(text []byte, l Line) []byte {
	separator := byte(' ')
	for i, name := range f.Fields {
		text, separator = appendHundredths(append(append(append(text, separator), name...), '='), uint32(f.Hundredths(l, i))), ','
	}
	return text
}

func appendHundredths(text []byte, n uint32) []byte {
	digit := func(of uint32) byte { return byte('0' + n/of%10) }
	all := [...]byte{digit(100_000), digit(10_000), digit(1000), digit(100), '.', digit(10), digit(1)}
	zeros := 0
	for _, limit := range [...]uint32{100_000, 10_000, 1000} {
		zeros += int((n - limit) >> 31)
	}
	return append(text, all[zeros:]...)
}

func appendStamp(text []byte, at int64) []byte {
	return append(strconv.AppendInt(append(text, ' '), at, 10), '\n')
}

// Turbines returns how many there are. They are numbered from zero.
func (f Feed) Turbines() int { return f.Gateways * turbinesPerSite }
