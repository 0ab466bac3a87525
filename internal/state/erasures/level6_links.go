package erasures

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Links holds the rollup that fills each table, as orders change that. Only a delete from below level 6 needs it, since
// that does not say what its table was made from.
type Links map[string]Link

// Link is one rollup.
type Link struct {
	Source string
	Window time.Duration
	// Lapses is set once the rollup is cleared. It is then forgotten, with no order, as soon as it has no rows.
	Lapses bool
}

// Follow takes the next order.
func (l Links) Follow(order *logpb.Order) {
	switch policy := order.GetSet(); {
	case policy.GetKind() == logpb.JobKind_JOB_KIND_ROLLUP:
		l[policy.Into] = Link{Source: order.Table, Window: time.Duration(policy.Window)}
	case order.GetDrop() != nil:
		delete(l, order.Table)
	case order.GetClear() == logpb.JobKind_JOB_KIND_ROLLUP:
		for table, link := range l {
			if link.Source == order.Table && cmp.Or(order.Into, table) == table {
				l.LetLapse(table)
			}
		}
	}
}

// LetLapse notes that the rollup which fills a table may have been forgotten.
func (l Links) LetLapse(table string) {
	if link, found := l[table]; found {
		link.Lapses = true
		l[table] = link
	}
}

// Below returns the tables that one is made from, down to the raw one.
func (l Links) Below(table string) (tables []string) {
	for link, found := l[table]; found && !slices.Contains(tables, link.Source); link, found = l[link.Source] {
		tables = append(tables, link.Source)
	}
	return tables
}
