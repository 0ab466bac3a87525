package meaning

import (
	"fmt"
	"slices"
	"time"
)

type retention struct {
	keep   time.Duration
	status Status
}

func (t *table) noteRetention() { t.retentions = append(t.retentions, retention{t.keep, t.expiring}) }

// mostKeptSince returns the most that the retention has kept since an earlier state of the table.
func (t *table) mostKeptSince(earlier *table) retention {
	most := retention{t.keep, t.expiring}
	for _, r := range t.retentions[len(earlier.retentions):] {
		if most.keep = max(most.keep, r.keep); most.status != Cleared && r.status != Active {
			most.status = r.status
		}
	}
	return most
}

// Ease follows a restore that went back to this model from a later one. Each retention keeps what it kept there: it is
// cleared, longer or paused if it ever was. One that ran on must be paused for a rollup that held it and would not now, and may
// be for one that has been set or paused since. The restore names those rollups in awaits, by table.
func (m *Model) Ease(later *Model, awaits map[string][]string) error {
	for _, name := range m.Tables() {
		t, last := m.table(name), later.table(name)
		for _, into := range awaits[name] {
			if t.expiring != Active || later.table(into).ordered == m.table(into).ordered {
				return fmt.Errorf("the restore paused the retention of %s for %s, which has not changed", name, into)
			}
		}
		most := last.mostKeptSince(t)
		if t.expiring == Cleared || most.status == Cleared {
			t.expiring = Cleared
			continue
		}
		for _, above := range later.upward(last)[1:] {
			unheld := above.Source == name && above.holdsLonger(m.table(above.name))
			if unheld && t.expiring == Active && last.expiring == Active && !slices.Contains(awaits[name], above.name) {
				return fmt.Errorf("the restored retention of %s does not wait for %s, which held it", name, above.name)
			}
		}
		if t.keep = max(t.keep, most.keep); most.status == Paused || len(awaits[name]) > 0 {
			t.expiring = Paused
		}
	}
	return nil
}

// holdsLonger reports whether a rollup holds back its source's retention where an earlier state of it would not.
func (t *table) holdsLonger(earlier *table) bool {
	if t.filling == Cleared {
		return false
	}
	return earlier.filling == Cleared || earlier.Source != t.Source || t.filling == Paused && earlier.filling != Paused
}
