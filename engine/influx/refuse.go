package influx

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// createDatabase stores nothing, since a database begins with its first write. It does not pass over a retention
// in silence, or the caller would believe that old points expire.
func (s *session) createDatabase(ctx context.Context, statement *influxql.CreateDatabaseStatement) error {
	if keep := statement.RetentionPolicyDuration; keep != nil && *keep != 0 {
		return refuseStatement(&influxql.CreateRetentionPolicyStatement{})
	}
	if s.out.media == api.Parquet {
		return model.Refuse(model.Invalid, "CREATE DATABASE has no rows, so it cannot be answered as Parquet")
	}
	if s.mayWrite() {
		s.created.add(ctx, statement.Name)
	}
	return nil
}

// refuseStatement names the command that does a statement's work. Those commands show what they would destroy and
// ask first, which InfluxQL cannot.
func refuseStatement(statement influxql.Statement) error {
	instead := func(work, command string) error {
		return model.Refuse(model.Invalid, "InfluxQL cannot %s here: use `keelson %s`", work, command)
	}
	switch statement.(type) {
	case *influxql.DeleteSeriesStatement, *influxql.DeleteStatement, *influxql.DropSeriesStatement, *influxql.DropShardStatement:
		return instead("delete points", "delete")
	case *influxql.DropMeasurementStatement, *influxql.DropDatabaseStatement, *influxql.DropRetentionPolicyStatement:
		return instead("drop tables", "drop")
	case *influxql.CreateRetentionPolicyStatement, *influxql.AlterRetentionPolicyStatement:
		return instead("set a retention", "policy retention")
	case *influxql.SelectStatement, *influxql.CreateContinuousQueryStatement:
		return instead("write into a table", "policy rollup")
	case *influxql.DropContinuousQueryStatement, *influxql.ShowContinuousQueriesStatement:
		return instead("manage rollups", "policy")
	case *influxql.CreateUserStatement, *influxql.GrantStatement, *influxql.GrantAdminStatement, *influxql.SetPasswordUserStatement:
		return instead("give access", "issue token")
	}
	return model.Refuse(model.Invalid, "this statement is not supported: Keelson answers SELECT, and SHOW DATABASES, "+
		"RETENTION POLICIES, MEASUREMENTS, FIELD KEYS, TAG KEYS, TAG VALUES and SERIES")
}

// discreet names no file to a caller who is confined to some series. It may hold only those of others, and the key of
// an adopted one often says whose. An error with no reason may have any words of the store's.
func discreet(ctx context.Context, err error) error {
	if err == nil || len(model.ScopeOf(ctx).Tags) == 0 {
		return err
	}
	switch model.ReasonOf(err) {
	case "", query.ObjectGone, query.ForeignFile:
		return withheld{err}
	}
	if unread, ok := errors.AsType[*reading.FileError](err); ok {
		return unread.Err
	}
	return err
}

type withheld struct{ cause error }

func (withheld) Error() string {
	return "the node could not read all that the statement needs: it tells the cause only to a caller whose scope has no tags"
}

func (w withheld) Unwrap() error { return w.cause }

// statusOf gives 400 to each error that the same request would get again.
func statusOf(err error) int {
	switch model.ReasonOf(err) {
	case model.Denied:
		return http.StatusForbidden
	case model.Unauthenticated:
		return http.StatusUnauthorized
	case model.Overloaded:
		return http.StatusTooManyRequests
	case "", model.Stale, model.NoMajority, model.Unreachable, model.OutOfRange, query.ObjectGone:
		return http.StatusServiceUnavailable
	}
	if errors.Is(err, errLongRequest) {
		return http.StatusRequestEntityTooLarge
	}
	return http.StatusBadRequest
}

func writeError(w http.ResponseWriter, err error) {
	status := statusOf(err)
	if status >= http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	if reason := model.ReasonOf(err); reason != "" {
		w.Header().Set(api.RefusedHeader, string(reason))
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": err.Error()}) // It fails only if the client has left.
}
