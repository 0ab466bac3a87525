package influx

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// defaultDatabase is the name under which tables are listed whose writes named none.
	defaultDatabase        = "keelson"
	defaultRetentionPolicy = "autogen"
)

// place is a database and a retention policy. A table's is the one that its writes named. An empty part
// matches every other, so a table that was written with no database is in all of them.
type place struct{ database, retentionPolicy string }

func (p place) matches(other place) bool {
	same := func(a, b string) bool { return a == "" || b == "" || a == b }
	return same(p.database, other.database) && same(p.retentionPolicy, other.retentionPolicy)
}

// placeOf reads the origin that ingest has given a table, or the raw table below a rollup. A database may have a
// slash in its name, so the one that is asked for decides where the name ends.
func (s *session) placeOf(table, asked string) place {
	parameters, _ := url.ParseQuery(s.snapshot.State().Lineage(s.rawTable(table)).Origin) // Another program's origin names no bucket.
	bucket := parameters.Get("bucket")
	database, policy, _ := strings.Cut(bucket, "/")
	if rest, ok := strings.CutPrefix(bucket+"/", asked+"/"); ok {
		database, policy = asked, strings.TrimSuffix(rest, "/")
	}
	return place{database, cmp.Or(policy, defaultRetentionPolicy)}
}

func (s *session) rawTable(table string) string {
	for {
		source := s.snapshot.State().Lineage(table).Source
		if source == "" {
			return table
		}
		table = source
	}
}

// storedTables returns, in order, the tables that have a file, apart from those that a drop has hidden, or that have no row for the caller.
// That takes reads for a scope, so it looks only at the wanted raw tables and their rollups.
func (s *session) storedTables(ctx context.Context, wanted func(raw string) bool) (stored []string, _ error) {
	tables, err := s.snapshot.State().Tables(ctx)
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		if !wanted(s.rawTable(table)) {
			continue
		}
		emptied, err := s.isEmptied(ctx, table)
		if err != nil {
			return nil, err
		}
		if emptied {
			continue
		}
		inScope, err := s.names.InScope(ctx, s.snapshot, table)
		if err != nil {
			return nil, err
		}
		if inScope {
			stored = append(stored, table)
		}
	}
	return stored, nil
}

// isEmptied reports whether a table has been dropped, and has got no file since.
func (s *session) isEmptied(ctx context.Context, table string) (bool, error) {
	if !s.snapshot.State().Lineage(table).DropIsRevocable {
		return false, nil
	}
	files, err := s.snapshot.State().Files(ctx, model.Selection{Table: table, Span: model.AllTime()})
	if err != nil {
		return false, err
	}
	hidesAll := func(d model.Delete) bool { return d.Span == model.AllTime() && len(d.Tags) == 0 && d.Striping.All() }
	for file := range files {
		if !slices.ContainsFunc(file.PendingDeletes, hidesAll) {
			return false, nil
		}
	}
	return true, nil
}

// measurements returns, in order, the raw tables in a place that have rows, in themselves or in a rollup.
// With a source, it returns only those that this names.
func (s *session) measurements(ctx context.Context, in place, source *influxql.Measurement) ([]string, error) {
	stored, err := s.storedTables(ctx, func(raw string) bool {
		named := source == nil || source.Name == raw || source.Regex != nil && matcher{ctx}.matches(source.Regex.Val, raw)
		return named && in.matches(s.placeOf(raw, in.database))
	})
	tables := map[string]bool{}
	for _, table := range stored {
		raw := s.rawTable(table)
		if !tables[raw] && (raw == table || s.snapshot.MayOutlive(table, raw)) {
			tables[raw] = true
		}
	}
	return slices.Sorted(maps.Keys(tables)), err
}

// placeAsked returns the one that a source names, or else its statement, or else the request.
func (s *session) placeAsked(m *influxql.Measurement, database string) place {
	asked := place{cmp.Or(m.Database, database, s.database), cmp.Or(m.RetentionPolicy, s.retentionPolicy)}
	if asked.retentionPolicy == "default" { // Grafana's editor offers this name.
		asked.retentionPolicy = ""
	}
	return asked
}

// tablesToSelect keeps a pattern to the default retention policy of its database, if it matches tables of several.
// The others often hold the same points, downsampled.
func (s *session) tablesToSelect(ctx context.Context, m *influxql.Measurement) ([]string, error) {
	asked := s.placeAsked(m, "")
	tables, err := s.tablesOf(ctx, m, asked)
	if err != nil || asked.database == "" {
		return tables, err
	}
	byPolicy := map[string][]string{}
	for _, table := range tables {
		policy := s.placeOf(table, asked.database).retentionPolicy
		if policy == "default" {
			policy = defaultRetentionPolicy
		}
		byPolicy[policy] = append(byPolicy[policy], table)
	}
	switch {
	case len(byPolicy) <= 1:
		return tables, nil
	case byPolicy[defaultRetentionPolicy] == nil:
		return nil, model.Refuse(model.Invalid, "the pattern matches tables of several retention policies: name one")
	}
	return byPolicy[defaultRetentionPolicy], nil
}

// tablesOf expands a pattern, which matches no rollup. A table that is named in the wrong place is refused, since
// an empty panel would not say why.
func (s *session) tablesOf(ctx context.Context, m *influxql.Measurement, asked place) ([]string, error) {
	if m.Regex != nil {
		return s.measurements(ctx, asked, m)
	}
	if model.ValidateTable(m.Name) != nil {
		return nil, nil
	}
	if found := s.placeOf(m.Name, asked.database); !asked.matches(found) {
		if tables, err := s.onlyStored(ctx, []string{m.Name}); len(tables) == 0 {
			return nil, err
		}
		return nil, model.Refuse(model.Invalid, "measurement %q is not in database %.255q with retention policy %.255q: it was written to database %q with retention policy %q",
			m.Name, cmp.Or(asked.database, found.database), cmp.Or(asked.retentionPolicy, found.retentionPolicy), cmp.Or(found.database, asked.database), found.retentionPolicy)
	}
	return []string{m.Name}, nil
}

// tablesIn returns the tables of a SHOW statement, in order. One with no sources is about all of its database.
func (s *session) tablesIn(ctx context.Context, sources influxql.Sources, database string) ([]string, error) {
	if len(sources) == 0 {
		return s.measurements(ctx, place{database: cmp.Or(database, s.database)}, nil)
	}
	all, named := map[string]bool{}, 0
	for _, m := range sources.Measurements() {
		tables, err := s.tablesOf(ctx, m, s.placeAsked(m, database))
		if err != nil {
			return nil, err
		}
		for _, table := range tables {
			all[table] = true
		}
		if named += len(tables); named-len(all) > maxInputs {
			return nil, model.Refuse(model.Invalid, "the statement's sources repeat tables over %d times", maxInputs)
		}
	}
	return s.onlyStored(ctx, slices.Sorted(maps.Keys(all)))
}

// onlyStored returns those of some tables that have rows, in themselves or in a rollup.
func (s *session) onlyStored(ctx context.Context, tables []string) ([]string, error) {
	raws := map[string]bool{}
	for _, table := range tables {
		raws[s.rawTable(table)] = true
	}
	stored, err := s.storedTables(ctx, func(raw string) bool { return raws[raw] })
	return slices.DeleteFunc(tables, func(table string) bool { return !s.hasFiles(table, stored) }), err
}

// hasFiles reports whether a table or a rollup above it is among the stored ones.
func (s *session) hasFiles(table string, stored []string) bool {
	_, found := slices.BinarySearch(stored, table)
	return found || slices.ContainsFunc(s.snapshot.State().Lineage(table).Rollups, func(rollup string) bool { return s.hasFiles(rollup, stored) })
}
