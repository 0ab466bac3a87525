package cli

import (
	"regexp"

	"github.com/tidewell-grid/keelson/model"
)

var (
	bareComma = regexp.MustCompile(`(?:^|[^\\]),`)
	// strayEdge finds a space or a quote at an end of a name, which a shell or a paste has left there.
	strayEdge = regexp.MustCompile(`^[\s\pZ\x{feff}"'‘’“”]|[^\\][\s\pZ]$|["'‘’“”]$`)
)

// scopeFlags confine a token. Neither is split at commas, or an empty value would be no limit at all.
type scopeFlags struct {
	Table     []string `sep:"none" placeholder:"TABLE" help:"Only this table and its rollups. A * at the end stands for any rest of a name. Repeat it to allow several."`
	Tag       []string `sep:"none" placeholder:"KEY=VALUE" help:"Only series with this tag. Repeat it to require several."`
	MaxTables *int     `placeholder:"N" help:"Begin no new table once so many match --table."`
}

// scope refuses what is likely a slip, since the token would see nothing and never say why.
func (f scopeFlags) scope() (scope model.Scope, err error) {
	for _, table := range f.Table {
		if bareComma.MatchString(table) {
			return scope, usageError(`--table %q could be two tables or one: give each its own --table, or write \, for a comma in a name`, table)
		}
		if strayEdge.MatchString(table) {
			return scope, usageError(`--table %q has a space or a quote at an end: leave it out, or write a backslash before a space that belongs there`, table)
		}
		scope.Tables = append(scope.Tables, unescape(table))
	}
	for _, pair := range f.Tag {
		if parts := tagPair.FindStringSubmatch(pair); parts != nil && (strayEdge.MatchString(parts[1]) || strayEdge.MatchString(parts[2])) {
			return scope, usageError(`--tag %q has a space or a quote around its key or its value: leave it out, or write a backslash before a space that belongs there`, pair)
		}
	}
	if f.MaxTables != nil {
		if *f.MaxTables < 1 {
			return scope, usageError("--max-tables must be at least 1")
		}
		scope.MaxTables = *f.MaxTables
	}
	scope.Tags, err = tagFlags{f.Tag}.tags()
	return scope, err
}
