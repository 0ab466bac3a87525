package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/level"
)

// checkEnds holds the first and last value of each window of a rollup against the points that its sum names. Only InfluxQL
// shows such values. It may read a rollup above that has the same windows, so it is asked for the sums again.
func (p *player) checkEnds(table string, sight meaning.Sight) error {
	window := p.model.Window(table)
	if window == 0 || len(sight.Points) == 0 {
		return nil
	}
	from, to := meaning.WindowOf(slices.MinFunc(sight.Points, byTime).Time, window).From, meaning.WindowOf(slices.MaxFunc(sight.Points, byTime).Time, window).To
	within := fmt.Sprintf("time >= %d AND time < %d", p.start.Add(from).UnixNano(), p.start.Add(to).UnixNano())
	rows, refused, err := p.node.selectRows(fmt.Sprintf("SELECT sum(v), first(v), last(v) FROM %q WHERE %s GROUP BY time(%dns) fill(none)", table, within, window))
	switch {
	case err != nil:
		return err
	case isOutweighed(refused):
		return nil
	case strings.Contains(refused, "did not record") && p.firstLevel < level.Five:
		return nil
	case refused != "":
		return fmt.Errorf("%s shows no first and last values: %s", table, refused)
	}
	for _, row := range rows {
		at := time.UnixMilli(int64(row[0])).Sub(p.start)
		points := p.values.named(uint64(row[1]), at)
		slices.Reverse(points) // Of two at one instant, both functions take the larger value.
		got := append(p.values.named(uint64(row[2]), at), p.values.named(uint64(row[3]), at)...)
		if len(points) == 0 || !slices.Equal(got, []meaning.Point{slices.MinFunc(points, byTime), slices.MaxFunc(points, byTime)}) {
			return fmt.Errorf("%s takes %v for the first and last of %v", table, got, points)
		}
		p.Reached["a rollup shows its first and last values"] = true
	}
	if err := p.checkDeviations(table, within, window); err != nil {
		return err
	}
	isWhole := func(span meaning.Span) bool { return span.From <= from && to <= span.To }
	if p.detailing.retracted && !slices.ContainsFunc(sight.Whole, isWhole) { // The undo has yet to make some windows again.
		return nil
	}
	return p.checkDetails(table, within, window, sight.Points)
}

// isOutweighed reports whether a refusal says that a wider rollup has points that the named one lacks. No answer may leave those out.
func isOutweighed(refused string) bool {
	return strings.Contains(refused, "use a step that is a multiple") || strings.Contains(refused, "may each hold points that the other lacks")
}

func byTime(a, b meaning.Point) int { return cmp.Compare(a.Time, b.Time) }

// selectRows returns the rows of an InfluxQL statement, with their times in milliseconds, or why it was refused.
func (n *node) selectRows(statement string) (rows [][]float64, refused string, err error) {
	_, body, err := n.post(n.ctx, "/query?epoch=ms", "application/x-www-form-urlencoded", []byte("q="+url.QueryEscape(statement)))
	if err != nil {
		return nil, "", err
	}
	var answer struct {
		Results []struct {
			Error  string
			Series []struct{ Values [][]float64 }
		}
	}
	if json.Unmarshal(body, &answer) != nil || len(answer.Results) != 1 {
		return nil, "", fmt.Errorf("%s was answered with %s", statement, body)
	}
	for _, series := range answer.Results[0].Series {
		rows = append(rows, series.Values...)
	}
	return rows, answer.Results[0].Error, nil
}
