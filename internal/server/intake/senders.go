package intake

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// Patience is how long most of a sender's writes, or of its points of one table, are refused before that needs a person.
	Patience = time.Minute
	// fading is the time in which the weight of a write falls to a third. A sender that is mended is cleared in less.
	fading = 20 * time.Second
	// streakLifetime is the longest pause between the refusals of one streak.
	streakLifetime = time.Hour

	maxSenders         = 1000
	maxTablesPerSender = 16
	maxCauseRunes      = 240
)

// Refusal describes a sender that keeps being refused.
type Refusal struct {
	Sender string
	// Table is empty if most of the sender's writes are refused, and not just its points of one table.
	Table  string
	Lasted time.Duration
	// Cause is that of the latest refusal. It may hold the sender's own text.
	Cause string
}

// String returns a sentence without its full stop.
func (r Refusal) String() string {
	what := fmt.Sprintf("Most writes of %q", r.Sender)
	if r.Table != "" {
		what = fmt.Sprintf("Most points that %q sends to table %q", r.Sender, r.Table)
	}
	return fmt.Sprintf("%s have been refused for %v: %s", what, r.Lasted.Round(time.Second), r.Cause)
}

func summarize(refusals []Refusal) string {
	switch len(refusals) {
	case 0:
		return ""
	case 1:
		return refusals[0].String()
	}
	return fmt.Sprintf("%d senders are refused, and that node's own status names each. %s", len(refusals), refusals[0])
}

// streak lasts from a refusal until the refused no longer outweigh the saved. Both weights fade alike, so it
// judges a sender that writes once in ten minutes as it does one that never rests.
type streak struct {
	// lead is the weight of the refused, less that of the saved, at the time weighed.
	lead    float64
	weighed time.Time
	// pause is the time between the last refusal and the one before it.
	began, last time.Time
	pause       time.Duration
	cause       string
}

func (s *streak) weigh(saved, refused int, cause string, now time.Time) {
	s.lead *= math.Exp(-max(0, now.Sub(s.weighed)).Seconds() / fading.Seconds())
	s.lead += float64(refused - saved)
	s.weighed = now
	if refused > 0 {
		s.pause, s.last = now.Sub(s.last), now
		s.cause = strings.ToValidUTF8(fmt.Sprintf("%.*s", maxCauseRunes, cause), "?")
	}
}

// needsAPerson is false again once the sender has given up, which shows when its next write is overdue.
func (s *streak) needsAPerson(now time.Time) bool {
	return s.last.Sub(s.began) >= Patience && now.Sub(s.last) < max(Patience, 2*s.pause)
}

func (s *streak) isOver(now time.Time) bool { return now.Sub(s.last) > streakLifetime }

// streaks holds those of one sender, by table. The one with no name weighs its requests, and the others its points.
type streaks map[string]*streak

func (all streaks) weigh(table string, saved, refused int, cause string, now time.Time) {
	s := all[table]
	if s == nil || s.isOver(now) {
		if refused <= saved || s == nil && table != "" && len(all) > maxTablesPerSender && !all.dropStray(now) {
			return
		}
		s = &streak{began: now, last: now, weighed: now}
		all[strings.Clone(table)] = s
	}
	if s.weigh(saved, refused, cause, now); s.lead <= 0 {
		delete(all, table)
	}
}

// dropStray frees the place of a table that was refused only once, a while ago. Each garbled line may name another.
func (all streaks) dropStray(now time.Time) (dropped bool) {
	for table, s := range all {
		if table != "" && s.last.Equal(s.began) && now.Sub(s.last) > Patience {
			delete(all, table)
			return true
		}
	}
	return false
}

// gravest prefers the streak of all requests, and else takes the oldest.
func (all streaks) gravest(now time.Time) (table string, gravest *streak) {
	for name, s := range all {
		switch {
		case !s.needsAPerson(now):
		case name == "":
			return "", s
		case gravest == nil || cmp.Or(s.began.Compare(gravest.began), strings.Compare(name, table)) < 0:
			table, gravest = name, s
		}
	}
	return table, gravest
}

// senders holds only those that have a streak.
type senders map[string]streaks

// note leaves out a request that may pass when it is sent again. The fault is then the cluster's, and has a name of its own.
func (all *senders) note(sender string, receipt *model.Receipt, points Points, now time.Time) {
	own := (*all)[sender]
	if points.Failed > 0 || own == nil && (receipt.Refusal == "" || len(*all) >= maxSenders) {
		return
	}
	if own == nil {
		own = streaks{}
	}
	if receipt.Refusal != "" && (points.Saved == 0 || points.Refused > points.Saved) {
		own.weigh("", 0, 1, receipt.Refusal, now)
	} else {
		own.weigh("", 1, 0, "", now)
	}
	for _, t := range receipt.Tables {
		if t.Table != "" && len(t.Table) <= model.MaxTableBytes {
			own.weigh(t.Table, t.Saved, t.Refused, cmp.Or(t.Cause, receipt.Refusal), now)
		}
	}
	all.keep(sender, own)
}

func (all *senders) keep(sender string, own streaks) {
	switch {
	case len(own) == 0:
		delete(*all, sender)
	case *all == nil:
		*all = senders{sender: own}
	default:
		(*all)[sender] = own
	}
}

func (all *senders) refusals(now time.Time) (found []Refusal) {
	for sender, own := range *all {
		maps.DeleteFunc(own, func(_ string, s *streak) bool { return s.isOver(now) })
		if len(own) == 0 {
			delete(*all, sender)
		} else if table, s := own.gravest(now); s != nil {
			found = append(found, Refusal{Sender: sender, Table: table, Lasted: s.last.Sub(s.began), Cause: s.cause})
		}
	}
	slices.SortFunc(found, func(a, b Refusal) int {
		return cmp.Or(cmp.Compare(b.Lasted, a.Lasted), strings.Compare(a.Sender, b.Sender))
	})
	return found
}
