package cli

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

var update = flag.Bool("update", false, "write the reference of flags anew")

const flagsPage = "../../docs/reference/flags.md"

func TestTheReferenceOfFlagsIsCurrent(t *testing.T) {
	want := flagsReference(newParser(&Console{Out: io.Discard, Err: io.Discard}).Model)
	if *update {
		if err := os.WriteFile(flagsPage, []byte(want), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(flagsPage); err != nil || string(got) != want {
		t.Errorf("%s is out of date (%v): run go test ./internal/cli -run Reference -update", flagsPage, err)
	}
}

// flagsReference lists the flags that all clients of a cluster share only once.
func flagsReference(app *kong.Application) string {
	commands := app.Leaves(true)
	status := commands[slices.IndexFunc(commands, func(n *kong.Node) bool { return n.Name == "status" })]
	shared := slices.DeleteFunc(slices.Clone(status.Flags), func(f *kong.Flag) bool { return len(f.Envs) == 0 })

	var page strings.Builder
	page.WriteString("# Flags\n\nThis page is generated from the program, and says what `--help` does. [Commands](commands.md) gives the forms of durations and times.\n")
	page.WriteString("\n## The flags of a client\n\nEach command that calls a cluster takes these.\n")
	writeValues(&page, nil, shared)
	for _, command := range commands {
		var flags []*kong.Flag
		for n := command; n.Parent != nil; n = n.Parent {
			flags = slices.Concat(n.Flags, flags)
		}
		own := slices.DeleteFunc(slices.Clone(flags), func(f *kong.Flag) bool {
			return slices.ContainsFunc(shared, func(s *kong.Flag) bool { return s.Name == f.Name && s.Help == f.Help })
		})
		fmt.Fprintf(&page, "\n## keelson %s\n\n%s", command.Path(), command.Help)
		if len(flags)-len(own) == len(shared) {
			page.WriteString(" It takes [the flags of a client](#the-flags-of-a-client).")
		} else {
			own = flags
		}
		page.WriteString("\n")
		writeValues(&page, command.Positional, own)
	}
	return page.String()
}

func writeValues(page *strings.Builder, arguments []*kong.Value, flags []*kong.Flag) {
	var rows []string
	row := func(name, help string) {
		rows = append(rows, strings.NewReplacer("|", `\|`, "\n", " ").Replace(fmt.Sprintf("`%s`\t%s", name, help)))
	}
	for _, argument := range arguments {
		row(argument.Summary(), argument.Help)
	}
	for _, f := range flags {
		if !f.Hidden {
			row(f.String(), kong.DefaultHelpValueFormatter(f.Value))
		}
	}
	if len(rows) > 0 {
		fmt.Fprintf(page, "\n| Argument or flag | Meaning |\n|---|---|\n| %s |\n", strings.ReplaceAll(strings.Join(rows, " |\n| "), "\t", " | "))
	}
}
