package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
)

// fleetHistory is one reading a minute from each turbine of a fleet, which makes its rollups of full size.
type fleetHistory struct {
	fleet turbines.Fleet
	// raw is the table that takes the readings, and byMinute its first rollup.
	raw, byMinute string
	start         time.Time
	minutes       int
	// sites holds the power of each site by minute.
	sites map[string][]powerSummary
}

type powerSummary struct {
	count         uint64
	sum, min, max float64
}

func (s powerSummary) plus(o powerSummary) powerSummary {
	if s.count == 0 {
		return o
	}
	return powerSummary{s.count + o.count, s.sum + o.sum, math.Min(s.min, o.min), math.Max(s.max, o.max)}
}

func (h *fleetHistory) timeOf(minute int) int64 {
	return h.start.Add(time.Duration(minute) * time.Minute).UnixNano()
}

func (h *fleetHistory) reading(turbine, minute int) turbines.Reading {
	return h.fleet.Reading(uint64(minute*h.fleet.Turbines+turbine), h.timeOf(minute))
}

func (h *fleetHistory) power(turbine, minute int) powerSummary {
	value := h.reading(turbine, minute).Values[0]
	return powerSummary{1, value, value, value}
}

// panel is one kind of dashboard query.
type panel struct {
	name string
	// ask sends the n-th query of this kind. It returns a function that judges the answer, which is not timed.
	ask func(ctx context.Context, reader *keelsonNode, n int) (judge func() bool, err error)
}

// refreshes is how many minutes a panel's range can move on before it reaches the end of the history.
const refreshes = 60

func (h *fleetHistory) panels() []panel {
	long := h.minutes - refreshes
	bySite := func(name string, minutes, step int) panel {
		return panel{name, func(ctx context.Context, reader *keelsonNode, n int) (func() bool, error) {
			end := long + n%refreshes
			return h.query(ctx, reader, &api.QueryRequest{GroupBy: []string{turbines.SiteTag}}, end-minutes, end, step, len(h.sites),
				func(row *api.Row, minute int) powerSummary { return h.sites[row.Tags[turbines.SiteTag]][minute] })
		}}
	}
	return []panel{
		bySite("sites-long", long, 10),
		bySite("sites-15m", 15, 1),
		{"turbine-long", func(ctx context.Context, reader *keelsonNode, n int) (func() bool, error) {
			const stride = 7919 // It is prime, so no turbine is asked for again until all have been.
			turbine := n * stride % h.fleet.Turbines
			return h.query(ctx, reader, &api.QueryRequest{Tags: map[string]string{turbines.TurbineTag: turbines.Turbine(turbine)}}, 0, long, 1, 1,
				func(_ *api.Row, minute int) powerSummary { return h.power(turbine, minute) })
		}},
		{"latest", h.latest},
	}
}

// query asks for the power of so many groups, from one minute until another, in steps of some minutes.
func (h *fleetHistory) query(ctx context.Context, reader *keelsonNode, request *api.QueryRequest, from, to, step, groups int,
	want func(row *api.Row, minute int) powerSummary,
) (func() bool, error) {
	request.Table, request.Field, request.Every = h.byMinute, turbines.Fields[0], durationpb.New(time.Duration(step)*time.Minute)
	request.MinTime, request.MaxTime = api.TimeOf(h.timeOf(from)), api.TimeOf(h.timeOf(to)-1)
	answer, err := reader.queries.Query(ctx, connect.NewRequest(request))
	return func() bool {
		for _, row := range answer.Msg.Rows {
			var sum powerSummary
			first := int(row.Time.AsTime().Sub(h.start) / time.Minute)
			for minute := max(first, from); minute < min(first+step, to); minute++ {
				sum = sum.plus(want(row, minute))
			}
			if sum != (powerSummary{row.Count, row.Sum, row.Min, row.Max}) {
				return false
			}
		}
		return len(answer.Msg.Rows) == groups*((to-1)/step-from/step+1)
	}, err
}

// latest asks for the last value of every turbine in InfluxQL, with no lower bound on the time.
func (h *fleetHistory) latest(ctx context.Context, reader *keelsonNode, n int) (func() bool, error) {
	minute := h.minutes - refreshes + n%refreshes
	text := fmt.Sprintf("SELECT last(power) FROM %q WHERE time <= %d GROUP BY turbine", h.raw, h.timeOf(minute))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, reader.url+"/query?db=bench&epoch=ms&q="+url.QueryEscape(text), nil)
	if err != nil {
		return nil, err
	}
	response, err := reader.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%w: this program serves no InfluxQL", ErrUnsupported)
	}
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s: %.200s", response.Status, body), err)
	}
	return func() bool { return h.isLatest(body, minute) }, nil
}

func (h *fleetHistory) isLatest(body []byte, minute int) bool {
	var answer struct {
		Results []struct {
			Series []struct {
				Tags   struct{ Turbine string }
				Values [1][2]float64
			}
		}
	}
	if json.Unmarshal(body, &answer) != nil || len(answer.Results) != 1 {
		return false
	}
	for _, series := range answer.Results[0].Series {
		turbine, err := strconv.Atoi(strings.TrimPrefix(series.Tags.Turbine, "t"))
		if err != nil || series.Values[0][1] != h.power(turbine, minute).sum {
			return false
		}
	}
	return len(answer.Results[0].Series) == h.fleet.Turbines
}
