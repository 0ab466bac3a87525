// Package history checks what retention, rollups and deletes do to points. It plays a history of
// writes, orders and faults on the real server, engine, state machine and maintenance, in one process
// and in fake time, and after each step holds every table against package meaning.
//
// Raft is left out: the log commits at once. Package sim tests the other half, with a toy for an engine.
//
// A seed always draws the same history. The product's goroutines are not scheduled by the seed, so a
// failure that hangs on a tie between two of them may take a few replays.
package history

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell-grid/keelson/internal/level"
)

// History is a list of steps, each a verb and its arguments. Times count from its start. The verbs are
// those of player.verbs.
type History []string

// Parse reads one step from each line. A # begins a comment.
func Parse(text string) (h History) {
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line != "" {
			h = append(h, line)
		}
	}
	return h
}

func (h History) String() string { return strings.Join(h, "\n") }

// level returns the one at which the history's cluster is founded.
func (h History) level() level.Level {
	if len(h) > 0 && strings.HasPrefix(h[0], "level ") {
		return level.Level(must(strconv.Atoi(strings.Fields(h[0])[1])))
	}
	return level.Newest
}

// atLevel6 returns the history on a cluster that is founded at level 6.
func (h History) atLevel6() History {
	if strings.HasPrefix(h[0], "level ") {
		h = h[1:]
	}
	return append(History{"level 6"}, h...)
}

// atLevel3 returns the history with level 3 as the newest.
func (h History) atLevel3() History {
	h = slices.Clone(h)
	if i := slices.Index(h, "raise"); i >= 0 {
		h[i] = "raise 3"
	}
	if !strings.HasPrefix(h[0], "level ") {
		h = slices.Insert(h, 0, "level 3")
	}
	return h
}

// Shrink returns a history that still fails, from which no step and no point can be taken.
func Shrink(h History, fails func(History) bool) History {
	for before := ""; h.String() != before; {
		before = h.String()
		for size := max(1, len(h)/2); size > 0; size /= 2 {
			for end := len(h); end >= size; end -= size {
				if shorter := slices.Concat(h[:end-size], h[end:]); fails(shorter) {
					h = shorter
				}
			}
		}
		for i := range h {
			h = dropPoints(h, i, fails)
		}
	}
	return h
}

func dropPoints(h History, step int, fails func(History) bool) History {
	const firstPoint = 2 // after the verb and the table
	words := strings.Fields(h[step])
	for i := len(words) - 1; words[0] == "write" && i >= firstPoint && len(words) > firstPoint+1; i-- {
		fewer, shorter := slices.Concat(words[:i], words[i+1:]), slices.Clone(h)
		if shorter[step] = strings.Join(fewer, " "); fails(shorter) {
			h, words = shorter, fewer
		}
	}
	return h
}
