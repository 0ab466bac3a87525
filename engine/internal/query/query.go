package query

import (
	"context"
	"math/big"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Inexact says that the answer has an integer that no double holds, and the query did not ask for exact ones,
// or that an old window has made it imprecise, and the query did not allow that.
const Inexact model.Reason = "inexact"

// messageBytes is about what a row takes as a message, and while that is encoded as JSON.
const messageBytes = 768

// maxGroupBy is the most tags that a query may group by.
const maxGroupBy = 16

// Query implements api.QueryServiceHandler.
func (s *Service) Query(ctx context.Context, request *connect.Request[api.QueryRequest]) (*connect.Response[api.QueryResponse], error) {
	m := request.Msg
	q, err := parseQuestion(m)
	if err == nil {
		err = checkQuery(m)
	}
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	q.Fields = []string{m.Field}
	how := Aggregation{GroupBy: m.GroupBy, Step: Step{Every: m.Every.AsDuration()}, Needs: Sums}
	var rows []*api.Row
	label, err := s.serve(ctx, q, func(snapshot *Snapshot) error {
		groups, err := snapshot.aggregateAndNote(ctx, q.Selector, how, []planner.Tier{snapshot.tier(q.Table)})
		for i := 0; i < len(groups) && err == nil; i++ {
			err = snapshot.Grow(int64(len(groups[i].Fields.Of(m.Field))) * messageBytes)
		}
		if err == nil {
			rows, err = rowsOf(groups, m)
		}
		return err
	})
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	return connect.NewResponse(&api.QueryResponse{Rows: rows, Read: api.ReadOf(label), WholeUntil: api.OptionalTimeOf(label.WholeUntil)}), nil
}

func checkQuery(m *api.QueryRequest) error {
	if m.Every != nil {
		if _, err := api.ParseDuration("every", m.Every); err != nil {
			return err
		}
	}
	switch {
	case m.Field == "":
		return model.Refuse(model.Invalid, "field is empty")
	case m.Every.AsDuration() < 0:
		return model.Refuse(model.Invalid, "every is negative")
	case len(m.GroupBy) > maxGroupBy:
		return model.Refuse(model.Invalid, "groupBy names %d tags; the limit is %d", len(m.GroupBy), maxGroupBy)
	case slices.ContainsFunc(m.GroupBy, func(name string) bool { return !points.MayNameTag(name) }):
		return model.Refuse(model.Invalid, "groupBy has a name that is empty or holds a zero byte")
	}
	return nil
}

// rowsOf returns the rows of an answer, in order of their tags and then of time.
func rowsOf(groups []Group, m *api.QueryRequest) (rows []*api.Row, _ error) {
	for _, group := range groups {
		var tags map[string]string
		if len(m.GroupBy) > 0 {
			tags = map[string]string{}
		}
		for _, name := range m.GroupBy {
			tags[name] = group.Tags.Tag(name)
		}
		for _, s := range group.Fields.Of(m.Field) {
			sum, least, most := s.Exact()
			switch doubtful := s.old && s.MayBeRounded(); {
			case doubtful && !m.Rounded:
				return nil, model.Refuse(Inexact, "the row at %s counts windows from before an upgrade, which may have rounded integers of 2^53 or more: "+
					"set rounded (--rounded) to take it as doubles", points.FormatTime(s.Start))
			case s.old && s.HidesTexts() && !m.Rounded:
				return nil, model.Refuse(Inexact, "the row at %s counts windows from before an upgrade, which did not record how many of their points are strings: "+
					"set rounded (--rounded) to take it with those as zeros in its mean", points.FormatTime(s.Start))
			case doubtful:
				sum, least, most = nil, nil, nil
			case !m.Exact && (sum != nil || least != nil || most != nil):
				return nil, model.Refuse(Inexact, "the row at %s has an integer that a double cannot hold: set exact, and read exactSum, exactMin and exactMax", points.FormatTime(s.Start))
			}
			rows = append(rows, &api.Row{
				Time: api.TimeOf(s.Start), Tags: tags, Count: s.Count, Strings: s.Strings(), Sum: s.Total(), Min: s.Min, Max: s.Max,
				ExactSum: digits(sum), ExactMin: digits(least), ExactMax: digits(most), StringsUnknown: s.old && s.MayHideTexts(),
			})
		}
	}
	return rows, nil
}

func digits(number *big.Int) string {
	if number == nil {
		return ""
	}
	return number.String()
}
