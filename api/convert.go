package api

import (
	"math"
	"time"

	"github.com/oklog/ulid/v2"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/model"
)

// The instants that Unix nanoseconds can name.
var (
	earliest = time.Unix(0, math.MinInt64)
	latest   = time.Unix(0, math.MaxInt64)
)

// ParseID parses the ULID in the named field.
func ParseID(field, text string) (model.ID, error) {
	id, err := ulid.ParseStrict(text)
	if err != nil {
		return id, model.Refuse(model.Invalid, "%s %.64q is not a ULID (26 characters of Crockford base32)", field, text)
	}
	return id, nil
}

// TimeOf converts Unix nanoseconds.
func TimeOf(nanos int64) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, nanos)) }

// OptionalTimeOf converts a time. The zero time is nil.
func OptionalTimeOf(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

// ParseTime converts the named field, which is required, to Unix nanoseconds.
func ParseTime(field string, t *timestamppb.Timestamp) (int64, error) {
	if t == nil {
		return 0, model.Refuse(model.Invalid, "%s is missing", field)
	}
	at := t.AsTime()
	if !t.IsValid() || at.Before(earliest) || at.After(latest) {
		return 0, model.Refuse(model.Invalid, "%s is not a time between the years 1678 and 2261", field)
	}
	return at.UnixNano(), nil
}

// ParseDuration converts the named field, which is required. AsDuration would cut a long one short.
func ParseDuration(field string, d *durationpb.Duration) (time.Duration, error) {
	if !d.IsValid() {
		return 0, model.Refuse(model.Invalid, `%s is missing, or is not a duration such as "90s"`, field)
	}
	if kept := durationpb.New(d.AsDuration()); kept.Seconds != d.Seconds || kept.Nanos != d.Nanos {
		return 0, model.Refuse(model.Invalid, "%s is too long: the most is 292 years", field)
	}
	return d.AsDuration(), nil
}

// ParseSpan converts the optional bounds of a selection. One that is absent, or beyond what Unix
// nanoseconds can name, leaves that end open.
func ParseSpan(minTime, maxTime *timestamppb.Timestamp) (model.Span, error) {
	if (minTime != nil && !minTime.IsValid()) || (maxTime != nil && !maxTime.IsValid()) {
		return model.Span{}, model.Refuse(model.Invalid, "minTime or maxTime is not a valid timestamp")
	}
	span := model.AllTime()
	if minTime != nil {
		span.Min = saturate(minTime)
	}
	if maxTime != nil {
		span.Max = saturate(maxTime)
	}
	if span.Min > span.Max {
		return model.Span{}, model.Refuse(model.Invalid, "minTime is after maxTime")
	}
	return span, nil
}

// saturate relies on Sub, which stops at the limits of int64.
func saturate(t *timestamppb.Timestamp) int64 { return int64(t.AsTime().Sub(time.Unix(0, 0))) }

// ReadOptions is any request that says how fresh its answer must be.
type ReadOptions interface {
	GetLinearizable() bool
	GetMinIndex() uint64
	GetMaxStaleness() *durationpb.Duration
}

// ParseFreshness converts the read options of a request.
func ParseFreshness(r ReadOptions) (model.Freshness, error) {
	fresh := model.Freshness{Linearizable: r.GetLinearizable(), MinIndex: r.GetMinIndex()}
	if limit := r.GetMaxStaleness(); limit != nil {
		if !limit.IsValid() || limit.AsDuration() < 0 {
			return model.Freshness{}, model.Refuse(model.Invalid, "maxStaleness is negative or not a valid duration")
		}
		fresh.MaxStaleness = new(limit.AsDuration())
	}
	return fresh, nil
}

// StalenessOf converts a staleness bound. An unknown one is nil.
func StalenessOf(bound time.Duration) *durationpb.Duration {
	if bound == model.UnknownStaleness {
		return nil
	}
	return durationpb.New(bound)
}

// ReadOf converts a read label.
func ReadOf(r model.Read) *Read {
	return &Read{
		Index: r.Index, Term: r.Term, Linearizable: r.Linearizable,
		Staleness: StalenessOf(r.Staleness), StalenessUnknown: r.Staleness == model.UnknownStaleness,
		FreshAt: OptionalTimeOf(r.FreshAt),
	}
}

// Model converts a read label.
func (r *Read) Model() model.Read {
	read := model.Read{
		Position:     model.Position{Index: r.GetIndex(), Term: r.GetTerm()},
		Staleness:    model.UnknownStaleness,
		Linearizable: r.GetLinearizable(),
	}
	if r.GetStaleness() != nil {
		read.Staleness = r.Staleness.AsDuration()
	}
	if r.GetFreshAt() != nil {
		read.FreshAt = r.FreshAt.AsTime()
	}
	return read
}

// Label converts the label of a page.
func (r *ListFilesResponse) Label() model.Read {
	read := r.GetRead().Model()
	if r.GetWholeUntil() != nil {
		read.WholeUntil = r.WholeUntil.AsTime()
	}
	return read
}

// ListFilesRequestOf asks for the first page of a listing.
func ListFilesRequestOf(sel model.Selection, fresh model.Freshness) *ListFilesRequest {
	r := &ListFilesRequest{
		Table: sel.Table, Shard: sel.Shard, MinTime: TimeOf(sel.Span.Min), MaxTime: TimeOf(sel.Span.Max),
		Linearizable: fresh.Linearizable, MinIndex: fresh.MinIndex,
	}
	if fresh.MaxStaleness != nil {
		r.MaxStaleness = durationpb.New(*fresh.MaxStaleness)
	}
	return r
}

// Model converts what a listing selects.
func (r *ListFilesRequest) Model() (model.Selection, error) {
	span, err := ParseSpan(r.MinTime, r.MaxTime)
	return model.Selection{Table: r.Table, Shard: r.Shard, Span: span}, err
}
