package points

import (
	"fmt"
	"slices"
	"strings"
)

// maxCounts bounds what a text of many parts keeps. The lines of further tables are in the batch's totals alone.
const maxCounts = 1 << 16

// TableCount is what became of the sound lines of one table.
type TableCount struct {
	Table         string
	Taken, Closed int
	// Cause is why the table's door turned the first of them away.
	Cause string
}

// turnedAway holds what a table's door has refused.
type turnedAway struct {
	lines int
	first error
}

func (t *turnedAway) add(cause error) {
	if t.lines++; t.first == nil {
		t.first = cause
	}
}

func (p *Parser) counts() []TableCount {
	counts := make([]TableCount, 0, len(p.tables))
	for name, t := range p.tables {
		count := TableCount{Table: name, Taken: len(t.Times), Closed: t.closed.lines}
		if t.closed.first != nil {
			count.Cause = fmt.Sprintf("%.*v", excerptRunes, t.closed.first)
		}
		counts = append(counts, count)
	}
	slices.SortFunc(counts, func(a, b TableCount) int { return strings.Compare(a.Table, b.Table) })
	return counts
}
