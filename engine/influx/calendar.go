package influx

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// calendarStep matches the start of time(3mo) or time(1y), which InfluxDB's parser does not know.
var calendarStep = regexp.MustCompile(`(?i:\btime)\(\s*(\d{1,4})(mo|y)\b`)

// parseWithCalendar spells each such step as the duration that stands for it, if the text does not parse as it is.
func parseWithCalendar(text string, parameters map[string]any) (*influxql.Query, error) {
	parse := func(text string) (*influxql.Query, error) {
		parser := influxql.NewParser(strings.NewReader(text))
		parser.SetParams(parameters)
		return parser.ParseQuery()
	}
	parsed, err := parse(text)
	if err == nil || !strings.Contains(err.Error(), influxql.ErrInvalidDuration.Error()) {
		return parsed, err
	}
	replaced := 0
	parsed, err = parse(calendarStep.ReplaceAllStringFunc(text, func(step string) string {
		match := calendarStep.FindStringSubmatch(step)
		months, _ := strconv.Atoi(match[1]) // It has up to four digits.
		if match[2] == "y" {
			months *= 12
		}
		if months == 0 || months > int(maxStep/query.Month) {
			return step
		}
		replaced++
		return fmt.Sprintf("time(%dns", time.Duration(months)*query.Month)
	}))
	switch {
	case err != nil && strings.Contains(err.Error(), influxql.ErrInvalidDuration.Error()):
		return nil, fmt.Errorf("%w: the units are ns, u, ms, s, m, h, d and w, and only a step of up to 100 years may be in mo or y", err)
	case err == nil && countCalendarSteps(parsed) != replaced:
		return nil, errors.New("it has the likes of time(1mo) both in and outside of GROUP BY: pass a string that has those in params")
	}
	return parsed, err
}

func countCalendarSteps(q *influxql.Query) (count int) {
	influxql.WalkFunc(q, func(n influxql.Node) {
		if statement, ok := n.(*influxql.SelectStatement); ok {
			alone := influxql.SelectStatement{Dimensions: statement.Dimensions} // The statement itself would remember the step.
			if every, _ := alone.GroupByInterval(); (query.Step{Every: every}).Months() > 0 {
				count++
			}
		}
	})
	return count
}

// checkCalendar refuses what needs steps of one length.
func (l *level) checkCalendar(dimensions influxql.Dimensions) error {
	if l.step.Months() == 0 {
		return nil
	}
	for _, d := range dimensions {
		if step, ok := d.Expr.(*influxql.Call); ok && len(step.Args) > 1 {
			// InfluxQL takes whole steps off a longer offset, and the calendar's have no one length.
			if offset, isDuration := step.Args[1].(*influxql.DurationLiteral); !isDuration || offset.Val.Abs() >= l.step.Every {
				return model.Refuse(model.Invalid, "the offset of a step in months or years must be a duration that is shorter than the step, such as 6h")
			}
		}
	}
	if (&plan{level: l}).hasShape(forecasting) {
		return model.Refuse(model.Invalid, "holt_winters needs steps of one length: use days or weeks")
	}
	return nil
}

// checkZoneOf refuses steps over those of a subquery that follow another calendar. Each of the subquery's rows has the time
// of its step's start, so all of it would count in a step that has only a part.
func (l *level) checkZoneOf(inner *level) error {
	if l.step.Every == 0 || inner.step.KeepsEdgesIn(l.step.Location, inner.reach) {
		return nil
	}
	return model.Refuse(model.Invalid, "a subquery has steps in the time zone %s, and the statement around it in %s: give tz() only once, at the very end",
		inner.step.Location, l.step.Location)
}
