package cli

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// table prints aligned columns.
type table struct {
	out *tabwriter.Writer
	// buffer spares a system call for each cell.
	buffer *bufio.Writer
}

func newTable(out io.Writer, headings ...any) table {
	buffer := bufio.NewWriter(out)
	t := table{tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0), buffer}
	if len(headings) > 0 {
		t.row(headings...)
	}
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = formatCell(cell)
	}
	fmt.Fprintln(t.out, strings.Join(texts, "\t"))
}

func (t table) flush() { _, _ = t.out.Flush(), t.buffer.Flush() }

func formatCell(cell any) string {
	switch v := cell.(type) {
	case time.Time:
		return v.UTC().Format(time.RFC3339Nano)
	case time.Duration:
		return formatDuration(v)
	case float64:
		return strconv.FormatFloat(v, 'g', 10, 64)
	}
	if text := fmt.Sprint(cell); text != "" {
		return printable(text)
	}
	return "-"
}

// printable quotes text that could break a line or drive the terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// formatDuration writes d exactly, in a form that parseDuration reads.
func formatDuration(d time.Duration) string {
	if d < time.Minute {
		return d.String()
	}
	var text strings.Builder
	for _, unit := range []struct {
		size   time.Duration
		suffix string
	}{{day, "d"}, {time.Hour, "h"}, {time.Minute, "m"}} {
		if d >= unit.size {
			fmt.Fprintf(&text, "%d%s", d/unit.size, unit.suffix)
			d %= unit.size
		}
	}
	if d > 0 {
		text.WriteString(d.String())
	}
	return text.String()
}

// roughly rounds a measured duration to what a person wants to know of it.
func roughly(d time.Duration) time.Duration {
	switch {
	case d < time.Second:
		return d.Round(time.Millisecond)
	case d < time.Hour:
		return d.Round(time.Second)
	}
	return d.Round(time.Minute)
}

func formatBytes(n uint64) string {
	size, unit := float64(n), "B"
	for _, larger := range []string{"kB", "MB", "GB", "TB", "PB"} {
		if size < 999.5 {
			break
		}
		size, unit = size/1000, larger
	}
	return fmt.Sprintf("%.3g %s", size, unit)
}

// count writes "1 file" or "2 files".
func count[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// shownFindings is how many items of a list the text shows. JSON has more.
const shownFindings = 10

// printFindings prints a count and the first few items, which may be fewer than total.
func printFindings[T any](out io.Writer, heading string, total uint64, items []T, describe func(T) string) {
	fmt.Fprintf(out, "%s: %d\n", heading, total)
	items = items[:min(len(items), shownFindings)]
	for _, item := range items {
		fmt.Fprintf(out, "  %s\n", describe(item))
	}
	if rest := total - uint64(len(items)); rest > 0 {
		fmt.Fprintf(out, "  and %d more; see --json\n", rest)
	}
}

// printCommands prints the commands that the operator may want next, if there are any.
func printCommands(out io.Writer, heading string, commands []string) {
	if len(commands) > 0 {
		fmt.Fprintf(out, "%s\n  %s\n", heading, strings.Join(commands, "\n  "))
	}
}
