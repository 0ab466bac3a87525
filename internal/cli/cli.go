// Package cli is the keelson program: it turns flags into calls on the other packages, and their
// answers into text. Each command is one file and one field of commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is the command line. A command's Run method may take a context.Context, which ends on
// SIGINT or SIGTERM, and a *Console.
type commands struct {
	Version kong.VersionFlag `help:"Print the version." env:"-"`
}

// The exit codes.
const (
	exitFailed    = 1 // the command was refused, or failed
	exitUsage     = 2 // the command line is wrong
	exitAttention = 3 // the command worked, and found something that needs a person
)

// exitError is an error with an exit code other than exitFailed.
type exitError struct {
	error
	code int
}

// Console is where a command talks to its user. Results go to Out, and all else to Err.
type Console struct {
	In       io.Reader
	Out, Err io.Writer
}

// Main runs the program and exits.
func Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the program at once.
	os.Exit(Run(ctx, os.Args[1:], &Console{os.Stdin, os.Stdout, os.Stderr}))
}

// Run runs one command and returns its exit code.
func Run(ctx context.Context, args []string, console *Console) int {
	err := run(ctx, args, console)
	if err == nil {
		return 0
	}
	fmt.Fprintln(console.Err, "keelson:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return exitFailed
}

func run(ctx context.Context, args []string, console *Console) error {
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := newParser(console).Parse(args)
	if err != nil {
		return exitError{fmt.Errorf("%w (see --help)", err), exitUsage}
	}
	command.BindTo(ctx, (*context.Context)(nil))
	return command.Run(console)
}

func newParser(console *Console) *kong.Kong {
	return kong.Must(&commands{}, append(valueMappers(),
		kong.Name("keelson"),
		kong.Description("The control plane for a database on object storage."),
		kong.Writers(console.Out, console.Err),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.DefaultEnvars("KEELSON"),
		kong.Vars{"version": version()},
	)...)
}
