package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/tidewell-grid/keelson/internal/node"
)

// absorb adds to the digest, which differs between two runs unless they are the same.
func (c *Cluster) absorb(value uint64) {
	c.digest = (c.digest ^ value ^ uint64(c.now)<<16) * 0x100000001b3
}

func (c *Cluster) tracef(who, format string, args ...any) {
	if c.Trace != nil {
		fmt.Fprintf(c.Trace, "%10.6f %-11s %s\n", c.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

// note counts and traces something notable.
func (c *Cluster) note(who, what string) {
	c.Reached[what]++
	c.tracef(who, "%s", what)
}

// recorder takes a node's log. What production code logs is the evidence that it reached a path.
type recorder struct{ node *Node }

func (recorder) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (r recorder) WithAttrs([]slog.Attr) slog.Handler             { return r }
func (r recorder) WithGroup(string) slog.Handler                  { return r }

func (r recorder) Handle(_ context.Context, record slog.Record) error {
	c := r.node.c
	what, rest, _ := strings.Cut(record.Message, ": ") // What follows is an error, in its own words.
	var details strings.Builder
	details.WriteString(" " + rest)
	for attr := range record.Attrs {
		if cause, ok := attr.Value.Any().(string); ok && (attr.Key == "by" || attr.Key == "reason") {
			what += ": " + cause
		} else if c.Trace != nil {
			details.WriteString(" " + attr.String())
		}
	}
	c.Reached[what]++
	c.tracef(r.node.Name, "%s%s", what, details.String())
	if w := r.node.writer; w != nil && what == "cleared to take part: the bucket" {
		w.shown = newest(w.shown, w.recorded)
	}
	if w := r.node.writer; w != nil && strings.HasPrefix(what, "cleared to take part") {
		w.cleared = true
	}
	if w := r.node.writer; w != nil && what == "fetching a snapshot" {
		w.fetching = true
	}
	if what == node.AnsweredTwice {
		c.violate(Lead, "%s answered one request twice", r.node.Name)
	}
	return nil
}
