package model

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// Scope confines a caller to some tables and series. The zero Scope confines nobody.
type Scope struct {
	// Tables holds names of tables. One that ends in * stands for all that begin like it. With none, every table is in the scope.
	Tables []string `json:"tables,omitempty"`
	// Tags holds those that a series must all carry.
	Tags map[string]string `json:"tags,omitempty"`
	// MaxTables, unless it is zero, is how many of the Tables there may be. No write of the caller begins a further one.
	MaxTables int `json:"maxTables,omitempty"`
}

// IsZero reports whether the scope leaves out nothing.
func (s Scope) IsZero() bool { return len(s.Tables) == 0 && len(s.Tags) == 0 }

// HasTable reports whether a table of that name is in the scope.
func (s Scope) HasTable(table string) bool {
	return len(s.Tables) == 0 || slices.ContainsFunc(s.Tables, func(pattern string) bool {
		prefix, open := strings.CutSuffix(pattern, "*")
		return table == prefix || open && strings.HasPrefix(table, prefix)
	})
}

// SeriesKey is equal for two scopes only if they have the same series of a table. It is empty for all series.
func (s Scope) SeriesKey() string {
	if len(s.Tags) == 0 {
		return ""
	}
	return fmt.Sprintf("%q", s.Tags)
}

// Validate returns an Invalid refusal for a name that no table or tag can have.
func (s Scope) Validate() error {
	if s.MaxTables < 0 || s.MaxTables > 0 && len(s.Tables) == 0 {
		return Refuse(Invalid, "a limit on tables must be above zero, and needs the tables that it counts")
	}
	for _, pattern := range s.Tables {
		if err := ValidateTable(pattern); err != nil {
			return err
		}
		if strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			return Refuse(Invalid, "table %q has a * that is not at its end: give a name, or its beginning and a *", pattern)
		}
	}
	for name, value := range s.Tags {
		if name == "" || value == "" {
			return Refuse(Invalid, "a tag needs a name and a value")
		}
		if err := validateText("tag", name+"="+value, MaxKeyBytes); err != nil {
			return err
		}
	}
	return nil
}

type scopeKey struct{}

// WithScope returns a context whose work is confined to a scope.
func WithScope(ctx context.Context, scope Scope) context.Context {
	return context.WithValue(ctx, scopeKey{}, scope)
}

// ScopeOf returns the scope of the caller whose request is being served.
func ScopeOf(ctx context.Context) Scope {
	scope, _ := ctx.Value(scopeKey{}).(Scope)
	return scope
}
