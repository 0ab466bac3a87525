// Package hint writes the commands that Keelson suggests to an operator.
package hint

import (
	"regexp"
	"strconv"
	"strings"
)

var needsNoQuotes = regexp.MustCompile(`^[\w@%+:,./-]+$`)

// Command returns a keelson command that can be pasted into a shell. Clients choose the names of tables and
// objects, so each argument is quoted such that it can neither run another command nor drive the terminal.
// The result has no backtick, so a message can set it between two.
func Command(args ...string) string {
	words := []string{"keelson"}
	for _, arg := range args {
		words = append(words, quote(arg))
	}
	return strings.Join(words, " ")
}

func quote(arg string) string {
	if needsNoQuotes.MatchString(arg) {
		return arg
	}
	quoted := strconv.Quote(arg)
	escaped := strings.NewReplacer("'", `\x27`, "`", `\x60`).Replace(quoted[1 : len(quoted)-1])
	if escaped == arg {
		return "'" + arg + "'"
	}
	return "$'" + escaped + "'"
}
