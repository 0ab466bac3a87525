package points

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/model"
)

// maxCounts bounds what a text of many parts keeps, and maxStrays the tables of one part whose lines have reached no door.
// The lines of further tables are in the batch's totals alone.
const maxCounts, maxStrays = 1 << 16, 100

// TableCount is what became of the lines of one table.
type TableCount struct {
	Table          string
	Taken, Refused int
	// Cause is why the first of them was refused.
	Cause string
}

// turnedAway holds the refused lines of one table.
type turnedAway struct {
	lines int
	first string
}

func (t *turnedAway) add(cause error) {
	if t.lines++; t.lines == 1 {
		t.first = fmt.Sprintf("%.*v", excerptRunes, cause)
	}
}

// noteStray counts the present line under its table, if that has been read, so that a table whose lines are all refused can be reported.
func (p *Parser) noteStray(cause error) {
	if !p.line.named || len(p.line.table) > model.MaxTableBytes {
		return
	}
	stray := p.strays[string(p.line.table)]
	if stray == nil && len(p.strays) < maxStrays {
		stray = new(turnedAway)
		p.strays[string(p.line.table)] = stray
	}
	if stray != nil {
		stray.add(cause)
	}
}

func (t *turnedAway) count(table string, taken int) TableCount {
	return TableCount{Table: table, Taken: taken, Refused: t.lines, Cause: t.first}
}

func (p *Parser) counts() []TableCount {
	counts := make([]TableCount, 0, len(p.tables))
	for name, t := range p.tables {
		if stray := p.strays[name]; stray != nil {
			t.closed = turnedAway{t.closed.lines + stray.lines, cmp.Or(t.closed.first, stray.first)}
		}
		counts = append(counts, t.closed.count(name, len(t.Times)))
	}
	for name, stray := range p.strays {
		if p.tables[name] == nil {
			counts = append(counts, stray.count(name, 0))
		}
	}
	slices.SortFunc(counts, func(a, b TableCount) int { return strings.Compare(a.Table, b.Table) })
	return counts
}
