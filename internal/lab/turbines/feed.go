package turbines

import (
	"cmp"
	"iter"
	"math/rand/v2"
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
// seconds begin at different moments, so all posts overlap in time. Readings are random and have two
// decimals, and the order of lines and of posts keeps changing. All of it is a pure function of the fields.
type Feed struct {
	Shape
	Table    string
	Seed     uint64
	Gateways int
	// Start is in Unix nanoseconds. No line is earlier.
	Start int64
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

// Lines yields the lines of a post, shuffled. Each turbine has a clock of its own, which ticks in milliseconds.
func (f Feed) Lines(p Post) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		period := 1000 / f.Rate
		for _, n := range rand.New(rand.NewPCG(f.Seed, uint64(p.Due))).Perm(turbinesPerSite * f.Sensors * f.Rate) {
			turbine, sensor, tick := p.Gateway*turbinesPerSite+n%turbinesPerSite, n/turbinesPerSite%f.Sensors, n/turbinesPerSite/f.Sensors
			offset := time.Duration(tick*period+int(f.draw(uint64(turbine), 0)%uint64(period))) * time.Millisecond
			if !yield(Line{turbine, sensor, f.begin(p.Gateway, p.Second) + int64(offset)}) {
				return
			}
		}
	}
}

// Hundredths returns a hundred times the value of one of a line's fields, which is below 4,096.
func (f Feed) Hundredths(l Line, field int) int64 {
	return int64(f.draw(uint64(l.Turbine)<<24|uint64(l.Sensor)<<8|uint64(field), uint64(l.Time)) % 409_600)
}

// AppendPost appends a post as line protocol with nanosecond precision.
func (f Feed) AppendPost(text []byte, p Post) []byte {
	for l := range f.Lines(p) {
		text = f.AppendLine(text, l)
	}
	return text
}

// AppendLine appends one line, which need not be of any post.
func (f Feed) AppendLine(text []byte, l Line) []byte {
	text = append(text, f.Table...)
	if f.Sensors > 1 {
		text = strconv.AppendInt(append(text, ","+SensorTag+"=n"...), int64(l.Sensor), 10)
	}
	text = strconv.AppendInt(append(text, ","+SiteTag+"=s"...), int64(l.Turbine/turbinesPerSite), 10)
	text = strconv.AppendInt(append(text, ","+TurbineTag+"=t"...), int64(l.Turbine), 10)
	separator := byte(' ')
	for i, name := range f.Fields {
		value := f.Hundredths(l, i)
		text = strconv.AppendInt(append(append(append(text, separator), name...), '='), value/100, 10)
		text, separator = append(text, '.', byte('0'+value/10%10), byte('0'+value%10)), ','
	}
	text = append(strconv.AppendInt(append(text, ' '), l.Time, 10), '\n')
	return text
}

// Turbines returns how many there are. They are numbered from zero.
func (f Feed) Turbines() int { return f.Gateways * turbinesPerSite }

// draw is a random function of the seed and two numbers.
func (f Feed) draw(a, b uint64) uint64 {
	var random rand.PCG
	random.Seed(f.Seed, a)
	random.Seed(random.Uint64(), b)
	return random.Uint64()
}
