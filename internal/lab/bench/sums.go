package bench

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// summary is what a rollup must say of some points. Values are in hundredths, so it is exact.
type summary struct {
	count, sum int64
	min, max   int32
}

func summaryOf(hundredths int64) summary {
	return summary{1, hundredths, int32(hundredths), int32(hundredths)}
}

func (c *summary) add(o summary) {
	if c.count == 0 {
		*c = o
	} else if o.count > 0 {
		*c = summary{c.count + o.count, c.sum + o.sum, min(c.min, o.min), max(c.max, o.max)}
	}
}

// matches allows a sum only the rounding of doubles, which is far below one hundredth.
func (c summary) matches(row *api.Row) bool {
	sum := float64(c.sum) / 100
	return row.Count == uint64(c.count) && math.Abs(row.Sum-sum) <= 0.001+sum*1e-14 && row.Min == float64(c.min)/100 && row.Max == float64(c.max)/100
}

// sums is the model of a span of a feed: a summary for each field of each series.
type sums struct {
	shape  turbines.Shape
	span   model.Span
	fields []summary
}

func newSums(feed turbines.Feed, span model.Span) *sums {
	return &sums{feed.Shape, span, make([]summary, feed.Turbines()*feed.Sensors*len(feed.Fields))}
}

// sumsOf adds up every line that the feed has in a span.
func sumsOf(feed turbines.Feed, span model.Span) *sums {
	s, second := newSums(feed, span), int64(time.Second)
	for n := max(0, (span.Min-feed.Start)/second-1); n <= (span.Max-feed.Start)/second; n++ {
		for _, post := range feed.Posts(int(n)) {
			for line := range feed.Lines(post) {
				if span.Min <= line.Time && line.Time <= span.Max {
					s.addLine(&feed, line)
				}
			}
		}
	}
	return s
}

func (s *sums) addLine(feed *turbines.Feed, line turbines.Line) {
	for field := range feed.Fields {
		s.ofTurbine(line.Turbine)[line.Sensor*len(feed.Fields)+field].add(summaryOf(feed.Hundredths(line, field)))
	}
}

func (s *sums) ofTurbine(turbine int) []summary {
	each := s.shape.Sensors * len(s.shape.Fields)
	return s.fields[turbine*each:][:each]
}

func (s *sums) add(o *sums) {
	for i, c := range o.fields {
		s.fields[i].add(c)
	}
}

func (s *sums) series() int { return len(s.fields) / len(s.shape.Fields) }

// lines is the count of any one field.
func (s *sums) lines() (n int64) {
	for i := 0; i < len(s.fields); i += len(s.shape.Fields) {
		n += s.fields[i].count
	}
	return n
}

// group is the tags of a row of an answer. One that the query does not group by is empty.
type group struct{ turbine, sensor string }

// question is a query of one field of a span.
type question struct {
	field               int
	site                string // empty for all
	byTurbine, bySensor bool
}

func (q question) request(table string, of *sums) *api.QueryRequest {
	request := &api.QueryRequest{
		Table: table, Field: of.shape.Fields[q.field], MinTime: api.TimeOf(of.span.Min), MaxTime: api.TimeOf(of.span.Max), Linearizable: true,
	}
	if q.site != "" {
		request.Tags = map[string]string{turbines.SiteTag: q.site}
	}
	if q.byTurbine {
		request.GroupBy = append(request.GroupBy, turbines.TurbineTag)
	}
	if q.bySensor {
		request.GroupBy = append(request.GroupBy, turbines.SensorTag)
	}
	return request
}

// answer returns the rows that a question must get.
func (s *sums) answer(q question) map[group]summary {
	rows := map[group]summary{}
	for turbine := range s.series() / s.shape.Sensors {
		if q.site != "" && turbines.Site(turbine) != q.site {
			continue
		}
		var g group
		if q.byTurbine {
			g.turbine = turbines.Turbine(turbine)
		}
		for sensor := range s.shape.Sensors {
			if q.bySensor && s.shape.Sensors > 1 {
				g.sensor = "n" + strconv.Itoa(sensor)
			}
			if c := s.ofTurbine(turbine)[sensor*len(s.shape.Fields)+q.field]; c.count > 0 {
				c.add(rows[g])
				rows[g] = c
			}
		}
	}
	return rows
}

// judge gives a verdict on each row of an answer, and on each that it lacks.
func (s *sums) judge(v *verdicts, table string, q question, rows []*api.Row) {
	want := s.answer(q)
	explain := func(g group, got any) string {
		return fmt.Sprintf("%s of %v in %s in %v is %v; the saved points make %+v in hundredths", s.shape.Fields[q.field], g, table, s.span, got, want[g])
	}
	for _, row := range rows {
		g := group{row.Tags[turbines.TurbineTag], row.Tags[turbines.SensorTag]}
		v.expect(want[g].matches(row), func() string { return explain(g, row) })
		delete(want, g)
	}
	for g := range want {
		v.reject(explain(g, "missing"))
	}
}
