package influx

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

func TestTheRowsOfAShowArePaidForAndKeptOnlyUpToTheirPage(t *testing.T) {
	const count, room = 100_000, 1 << 20
	name := func(n int) nameRow { return nameRow{fmt.Sprintf("%0300d", n)} }
	gather := func(p page) *nameRows {
		var paid int64
		rows := &nameRows{page: p, set: map[nameRow]bool{}, grow: func(bytes int64) error {
			if paid += bytes; paid > room {
				return errNoMemory
			}
			return nil
		}}
		for i := range 2 * count {
			rows.add(name(i * 7919 % count))
		}
		return rows
	}
	rows := gather(page{limit: 2, offset: 500})
	if got := paged(rows.sorted(), rows.page); rows.err != nil || !slices.Equal(got, []nameRow{name(500), name(501)}) {
		t.Errorf("the page is %v: %v", got, rows.err)
	}
	if rows = gather(page{}); !errors.Is(rows.err, errNoMemory) || len(rows.set)*300 > room {
		t.Errorf("with no limit it holds %d rows: %v", len(rows.set), rows.err)
	}
}
