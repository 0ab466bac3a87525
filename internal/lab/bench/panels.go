package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// panel is one kind of dashboard query about a field of a fleet.
type panel struct {
	*fleetModel
	name  string
	field int
	// It shows the means of so long a range in steps. With no step, it shows a selector of the turbines.
	selector     selector
	length, step time.Duration
	// oneTurbine is set if it shows another turbine each time, and oneSite if another site. Otherwise it shows every site.
	oneTurbine, oneSite bool
	// site is that of the query under way.
	site string
	// rpc is set if it asks the rollup by minutes through Query. Otherwise it asks the raw table in InfluxQL, as Grafana does.
	rpc bool
}

// panels puts a turbine's first. Its cost depends most on the newest minutes, and those are merged while later panels are timed.
func (m *fleetModel) panels(history time.Duration) (all []panel) {
	for _, p := range []panel{
		{fleetModel: m, name: "turbine-long", length: history, step: time.Minute, oneTurbine: true},
		{fleetModel: m, name: "sites-15m", length: 15 * time.Minute, step: time.Minute},
		{fleetModel: m, name: "sites-long", length: history, step: 10 * time.Minute},
	} {
		twin := p
		twin.name, twin.rpc = p.name+"-rpc", true
		all = append(all, p, twin)
	}
	site := panel{fleetModel: m, name: "site-long", length: history, step: 10 * time.Minute, oneSite: true}
	return append(all, panel{fleetModel: m, name: "latest", length: history, selector: latest}, site)
}

// panelAnswer is what a reader gave a panel. Its judge is not timed, and is given an instant up to which the reader had every
// point. Of the later points the answer may count any.
type panelAnswer struct {
	staleness time.Duration
	judge     func(settled int64) error
}

// ask sends the n-th query of the panel, whose range ends at a time.
func (p panel) ask(ctx context.Context, reader *keelsonNode, n int, end time.Time) (panelAnswer, error) {
	turbine := everyTurbine
	if p.oneTurbine {
		turbine = n * stride % p.feed.Turbines()
	}
	if p.oneSite {
		p.site = fmt.Sprint("s", n*stride%p.feed.Gateways)
	}
	if p.rpc {
		end = end.Truncate(time.Minute)
		return p.askRPC(ctx, reader, turbine, model.Span{Min: end.Add(-p.length).UnixNano(), Max: end.UnixNano() - 1})
	}
	end = end.Truncate(time.Millisecond)
	return p.askInfluxQL(ctx, reader, turbine, model.Span{Min: end.Add(-p.length).UnixNano(), Max: end.UnixNano()})
}

func (p panel) askRPC(ctx context.Context, reader *keelsonNode, turbine int, span model.Span) (panelAnswer, error) {
	request := &api.QueryRequest{
		Table: p.feed.Table + byMinute, Field: p.feed.Fields[p.field], Every: durationpb.New(p.step),
		MinTime: api.TimeOf(span.Min), MaxTime: api.TimeOf(span.Max), GroupBy: []string{turbines.SiteTag},
	}
	if p.oneTurbine {
		request.GroupBy, request.Tags = nil, map[string]string{turbines.TurbineTag: turbines.Turbine(turbine)}
	}
	reply, err := reader.queries.Query(ctx, connect.NewRequest(request))
	return panelAnswer{judge: func(int64) error {
		for _, row := range reply.Msg.Rows {
			if want := p.want(row.Tags[turbines.SiteTag], turbine, row.Time.AsTime().UnixNano(), span); !want.matches(row) {
				return fmt.Errorf("it has %v for %+v", row, want)
			}
		}
		return p.checkRows(len(reply.Msg.Rows), span)
	}}, err
}

// want returns the summary of the step that begins at an instant, as far as it lies within a span.
func (p panel) want(site string, turbine int, start int64, within model.Span) summary {
	step := model.Span{Min: max(start, within.Min), Max: min(start+int64(p.step)-1, within.Max)}
	if p.oneTurbine {
		return p.sum(p.field, turbine/p.perSite(), turbine, step)
	}
	return p.sum(p.field, numberIn(cmp.Or(p.site, site)), turbine, step)
}

// numberIn returns the number of a site or a turbine.
func numberIn(name string) int {
	number, _ := strconv.Atoi(strings.TrimLeft(name, "st")) // A wrong name is given the values of another.
	return number
}

func (p panel) checkRows(rows int, span model.Span) error {
	want := int(span.Max/int64(p.step) - span.Min/int64(p.step) + 1)
	if !p.oneTurbine && !p.oneSite {
		want *= p.feed.Gateways
	}
	if rows != want {
		return fmt.Errorf("it has %d rows for %d", rows, want)
	}
	return nil
}

// influxSeries has rows of a time in milliseconds and a value. A null reads as zero.
type influxSeries struct {
	Tags   struct{ Site, Turbine string }
	Values influxRows
}

type influxRows [][2]float64

// UnmarshalJSON takes a fraction of the time that reflection would, of which thousands of answers a second have none to spare.
func (r *influxRows) UnmarshalJSON(text []byte) (err error) {
	*r = make(influxRows, 0, bytes.Count(text, []byte("[")))
	for row := range strings.SplitSeq(strings.Trim(string(text), "[]"), "],[") {
		var cells [2]float64
		at, value, _ := strings.Cut(row, ",")
		if cells[0], err = strconv.ParseFloat(at, 64); err == nil && value != "null" {
			cells[1], err = strconv.ParseFloat(value, 64)
		}
		if err != nil {
			return err
		}
		*r = append(*r, cells)
	}
	return nil
}

func (p panel) statement(turbine int, span model.Span) string {
	function, where := "mean", fmt.Sprintf("time >= %dms and time <= %dms", span.Min/1e6, span.Max/1e6)
	groups := fmt.Sprintf(`time(%.0fm), "site"::tag fill(null)`, p.step.Minutes())
	switch {
	case p.selector == latest:
		function, groups = "last", `"turbine"::tag`
	case p.selector == peaks:
		function, where, groups = "max", fmt.Sprintf(`("site"::tag = '%s') AND %s`, p.site, where), `"turbine"::tag`
	case p.selector == ranking:
		return fmt.Sprintf(`SELECT top("mean", "turbine", %d) FROM (SELECT mean(%q) FROM %q WHERE %s GROUP BY "turbine"::tag)`, ranked, p.feed.Fields[p.field], p.feed.Table, where)
	case p.oneSite:
		where, groups = fmt.Sprintf(`("site"::tag = '%s') AND %s`, p.site, where), fmt.Sprintf("time(%.0fm) fill(null)", p.step.Minutes())
	case p.oneTurbine:
		where, groups = fmt.Sprintf(`("turbine"::tag =~ /^%s$/) AND %s`, turbines.Turbine(turbine), where), fmt.Sprintf("time(%.0fm) fill(null)", p.step.Minutes())
	}
	return fmt.Sprintf("SELECT %s(%q) FROM %q WHERE %s GROUP BY %s ORDER BY time ASC", function, p.feed.Fields[p.field], p.feed.Table, where, groups)
}

func (p panel) askInfluxQL(ctx context.Context, reader *keelsonNode, turbine int, span model.Span) (panelAnswer, error) {
	body, read, err := reader.influxQL(ctx, p.statement(turbine, span))
	if err != nil {
		return panelAnswer{}, err
	}
	return panelAnswer{read.Staleness, func(settled int64) error {
		settled = min(settled, span.Max)
		if p.selector == ranking {
			return p.judgeRanking(parseRanking(body), sampleOf(span), span, settled)
		}
		var parsed struct {
			Results [1]struct{ Series []influxSeries }
		}
		if err := json.Unmarshal(body, &parsed); err != nil || len(parsed.Results[0].Series) == 0 {
			return fmt.Errorf("it is %.200s", body)
		}
		switch series := parsed.Results[0].Series; p.selector {
		case latest:
			return p.judgeLatest(series, span, settled)
		case peaks:
			return p.judgePeaks(series, sampleOf(span), span, settled)
		default:
			return p.judgeMeans(series, turbine, span, settled)
		}
	}}, nil
}

// mayBeMean holds a mean between the bounds that follow from the settled points and from all. No reading is negative.
func mayBeMean(mean float64, least, most summary) bool {
	const rounding = 1 + 1e-9
	return 100*mean*float64(most.count)*rounding >= float64(least.sum) && 100*mean*float64(max(least.count, 1)) <= float64(most.sum)*rounding
}

func (p panel) judgeMeans(all []influxSeries, turbine int, span model.Span, settled int64) error {
	rows := 0
	for _, series := range all {
		for _, row := range series.Values {
			start, mean := int64(row[0])*1e6, row[1]
			most := p.want(series.Tags.Site, turbine, start, span)
			least := most
			if start+int64(p.step) > settled && settled < span.Max {
				least = p.want(series.Tags.Site, turbine, start, model.Span{Min: span.Min, Max: settled})
			}
			if !mayBeMean(mean, least, most) {
				return fmt.Errorf("%+v has %f for a step from %+v to %+v", series.Tags, row, least, most)
			}
			rows++
		}
	}
	return p.checkRows(rows, span)
}
