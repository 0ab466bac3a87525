package history

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/level"
)

// checkDeviations holds each window's against the points that its sum names. The range is a condition of InfluxQL.
func (p *player) checkDeviations(table, within string, window time.Duration) error {
	rows, refused, err := p.node.selectRows(fmt.Sprintf("SELECT sum(v), stddev(v) FROM %q WHERE %s GROUP BY time(%dns) fill(none)", table, within, window))
	switch {
	case err != nil:
		return err
	case isOutweighed(refused), strings.Contains(refused, "did not record") && p.firstLevel < level.Seven:
		return nil
	case refused != "":
		return fmt.Errorf("%s shows no deviation: %s", table, refused)
	}
	for _, row := range rows {
		points := p.values.named(uint64(row[1]), time.UnixMilli(int64(row[0])).Sub(p.start))
		if want := meaning.Deviation(p.values.readings(points)); !(math.Abs(row[2]-want) <= 1e-12*want) {
			return fmt.Errorf("%s takes %v for the deviation of %v, which is %v", table, row[2], points, want)
		}
		if len(points) > 1 {
			p.Reached["a rollup shows a deviation"] = true
		}
	}
	return nil
}
