package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// panelWindows is how many windows a dashboard shows.
const panelWindows = 5

// shownWindows are the latest windows of the first tier that were seen whole.
type shownWindows struct {
	mu      sync.Mutex
	windows []*sums
	// index is one from which on all of them are.
	index uint64
}

func (s *shownWindows) add(window *sums, index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := append(slices.Clone(s.windows), window)
	slices.SortFunc(all, func(a, b *sums) int { return cmp.Compare(a.span.Min, b.span.Min) })
	s.windows, s.index = all[max(0, len(all)-panelWindows):], max(s.index, index)
}

func (s *shownWindows) latest() ([]*sums, uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.windows, s.index
}

// watchedTurbine draws an even turbine by Zipf's law. Late points and erasures go to the odd ones, so a dashboard
// has only one right answer.
func (f *farm) watchedTurbine() int {
	return 2 * (int(math.Pow(float64(f.feed.Turbines()/2+1), rand.Float64())) - 1)
}

func (f *farm) unwatchedTurbine() int { return 2*rand.IntN(f.feed.Turbines()/2) + 1 }

// asker gets the answer to a query of the first tier from some reader.
type asker func(context.Context, *api.QueryRequest) (*api.QueryResponse, error)

// showDashboards queries the first tier on a fixed schedule until ctx ends.
func (f *farm) showDashboards(ctx context.Context, ask asker) {
	var queries sync.WaitGroup
	defer queries.Wait()
	for due := time.Now(); f.Queries > 0 && machine.Sleep(ctx, time.Until(due)); due = due.Add(time.Second / time.Duration(f.Queries)) {
		windows, index := f.shown.latest()
		if len(windows) == 0 {
			continue
		}
		queries.Go(func() {
			err := f.showTurbine(ctx, ask, windows, index)
			t := f.tally.Load()
			if t.query.add(time.Since(due)); err != nil {
				t.failedQueries.Add(1)
			}
		})
	}
}

// showTurbine asks for one field of a turbine in some windows that are whole from an index on, and judges it.
func (f *farm) showTurbine(ctx context.Context, ask asker, windows []*sums, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	turbine, field := f.watchedTurbine(), rand.IntN(len(f.feed.Fields))
	answer, err := ask(ctx, &api.QueryRequest{
		Table: f.tiers[0].table, Field: f.feed.Fields[field], Tags: map[string]string{turbines.TurbineTag: turbines.Turbine(turbine)},
		MinTime: api.TimeOf(windows[0].span.Min), MaxTime: api.TimeOf(windows[len(windows)-1].span.Max),
		Every: durationpb.New(f.tiers[0].width), MinIndex: index,
	})
	if err != nil {
		return err
	}
	for _, window := range windows {
		var want summary
		for sensor := range f.feed.Sensors {
			want.add(window.ofTurbine(turbine)[sensor*len(f.feed.Fields)+field])
		}
		i := slices.IndexFunc(answer.Rows, func(row *api.Row) bool { return row.Time.AsTime().UnixNano() == window.span.Min })
		f.verdicts.expect(i < 0 && want.count == 0 || i >= 0 && want.matches(answer.Rows[i]), func() string {
			return fmt.Sprintf("the dashboard of turbine %d shows %v; in %v the saved points make %+v in hundredths", turbine, answer.Rows, window.span, want)
		})
	}
	return nil
}

// askInfluxQL puts the same question as a panel would: to the raw table, leaving the choice of rollups to the reader.
func (f *farm) askInfluxQL(ctx context.Context, q *api.QueryRequest) (*api.QueryResponse, error) {
	statement := fmt.Sprintf("SELECT count(%[1]q), sum(%[1]q), min(%[1]q), max(%[1]q) FROM %q WHERE %q = '%s' AND time >= %d AND time <= %d GROUP BY time(%ds) fill(none)",
		q.Field, f.feed.Table, turbines.TurbineTag, q.Tags[turbines.TurbineTag], q.MinTime.AsTime().UnixNano(), q.MaxTime.AsTime().UnixNano(), q.Every.Seconds)
	var parsed struct {
		Results [1]struct {
			Series [1]struct{ Values [][5]float64 }
			Error  string
		}
	}
	err := f.callAny(ctx, f.readers, func(ctx context.Context, reader *keelsonNode) error {
		body, read, err := reader.influxQL(ctx, statement)
		if err != nil || read.Index < q.MinIndex {
			return cmp.Or(err, errors.New("the reader is behind"))
		}
		return json.Unmarshal(body, &parsed)
	})
	if refusal := parsed.Results[0].Error; refusal != "" {
		err = errors.New(refusal)
	}
	answer := &api.QueryResponse{}
	for _, v := range parsed.Results[0].Series[0].Values {
		answer.Rows = append(answer.Rows, &api.Row{Time: api.TimeOf(int64(v[0]) * 1e6), Count: uint64(v[1]), Sum: v[2], Min: v[3], Max: v[4]})
	}
	return answer, err
}

// influxQL returns the JSON of a statement's answer, with times in milliseconds.
func (n *keelsonNode) influxQL(ctx context.Context, statement string) (body []byte, read model.Read, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/query?db=bench&epoch=ms&q="+url.QueryEscape(statement), nil)
	if err != nil {
		return nil, read, err
	}
	response, err := n.Do(request)
	if err != nil {
		return nil, read, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if response.StatusCode == http.StatusNotFound {
		return nil, read, fmt.Errorf("%w: this program serves no InfluxQL", ErrUnsupported)
	}
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, read, errors.Join(fmt.Errorf("%s: %.200s", response.Status, body), err)
	}
	return body, api.ParseReadHeaders(response.Header), nil
}
