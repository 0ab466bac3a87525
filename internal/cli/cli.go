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
	"github.com/willabides/kongplete"
	"golang.org/x/term"

	"github.com/tidewell-grid/keelson/internal/lab/bench"
)

// commands is the command line. A command's Run method may take a context.Context, which ends on
// SIGINT or SIGTERM, and a *Console. If it embeds remote, it may take a *session.
type commands struct {
	Dev    devCommand    `cmd:"" group:"Run" help:"Run a whole cluster on this machine, with sample data."`
	Serve  serveCommand  `cmd:"" group:"Run" help:"Run one node."`
	Mirror mirrorCommand `cmd:"" group:"Run" help:"Keep a standby bucket up with a cluster, or make one copy with all the data."`
	Bucket bucketCommand `cmd:"" group:"Run" help:"Run the local S3 server."`

	Init  initCommand  `cmd:"" group:"Secure" help:"Make a cluster's authority, and a credential for each role."`
	Issue issueCommand `cmd:"" group:"Secure" help:"Issue a token or a certificate, or renew one."`

	Status   statusCommand   `cmd:"" group:"Operate" help:"Show who leads, who votes, who lags and what is stuck."`
	Usage    usageCommand    `cmd:"" group:"Operate" help:"Show each table's bytes, the requests to the bucket, and a month's cost."`
	Transfer transferCommand `cmd:"" group:"Operate" help:"Hand the lead to another writer."`
	Member   memberCommand   `cmd:"" group:"Operate" help:"List, check, replace and remove members."`
	Upgrade  upgradeCommand  `cmd:"" group:"Operate" help:"Show the cluster's level and each member's build, and finish an upgrade."`
	Policy   policyCommand   `cmd:"" group:"Operate" help:"Manage retention and rollups."`
	Job      jobCommand      `cmd:"" group:"Operate" help:"See and unblock the maintenance that is under way."`
	History  historyCommand  `cmd:"" group:"Operate" help:"Show who changed a policy or deleted what, and what can still be undone."`
	Adopt    adoptCommand    `cmd:"" group:"Operate" help:"Add existing Parquet files to a table, where they lie."`
	Import   importCommand   `cmd:"" group:"Operate" help:"Load an InfluxDB export."`
	Delete   deleteCommand   `cmd:"" group:"Operate" help:"Delete the rows of a table in a time range."`
	Drop     dropCommand     `cmd:"" group:"Operate" help:"Delete a table with its rows and its policies."`
	Files    filesCommand    `cmd:"" group:"Operate" help:"List the live files of a table."`
	Query    queryCommand    `cmd:"" group:"Operate" help:"Run InfluxQL, or aggregate a field of a table."`
	Fields   fieldsCommand   `cmd:"" group:"Operate" help:"List the fields and tags of a table."`
	Values   valuesCommand   `cmd:"" group:"Operate" help:"List the values of a tag."`

	Undo     undoCommand     `cmd:"" group:"Recover" help:"Take back a delete, a drop, a reopen or a change of policy, while the cluster runs."`
	Backup   backupCommand   `cmd:"" group:"Recover" help:"Save the catalog and the policies to a file, and hold its objects."`
	Backups  backupsCommand  `cmd:"" group:"Recover" help:"List and release the backups whose objects are held, or copy a table out of one."`
	Restore  restoreCommand  `cmd:"" group:"Recover" help:"Bring the cluster back from its bucket, after losing the majority or to go back in time."`
	Standby  standbyCommand  `cmd:"" group:"Recover" help:"Add, list and remove the second buckets that outlast the loss of the cluster's own."`
	Promote  promoteCommand  `cmd:"" group:"Recover" help:"Make a standby the cluster's bucket, after a loss or for a move."`
	DropFile dropFileCommand `cmd:"" group:"Recover" help:"Take a file whose object is lost out of the catalog."`
	Audit    auditCommand    `cmd:"" group:"Recover" help:"Compare the catalog with the bucket, and the replicas with each other."`

	Bench benchCommand `cmd:"" group:"Check" help:"Measure service gaps, latency and scale, checking every answer."`
	Chaos chaosCommand `cmd:"" group:"Check" help:"Inject faults under load, and check every promise."`

	Completion completionCommand `cmd:"" help:"Print the script that completes commands in a shell."`
	Version    kong.VersionFlag  `help:"Print the version."`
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

func usageError(format string, args ...any) error {
	return exitError{fmt.Errorf(format, args...), exitUsage}
}

// Console is where a command talks to its user. Results go to Out, and all else to Err.
type Console struct {
	In       io.Reader
	Out, Err io.Writer
	// Interactive is set if In is a terminal, so that a question can be answered.
	Interactive bool
}

// Main runs the program and exits.
func Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the program at once.
	os.Exit(Run(ctx, os.Args[1:], &Console{os.Stdin, os.Stdout, os.Stderr, term.IsTerminal(syscall.Stdin)}))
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
	parser := newParser(console)
	kongplete.Complete(parser) // Exits if it was a shell that asked.
	command, err := parser.Parse(args)
	if err != nil {
		return usageError("%w (see --help)", err)
	}
	command.BindTo(ctx, (*context.Context)(nil))
	return command.Run()
}

func newParser(console *Console) *kong.Kong {
	return kong.Must(&commands{}, append(valueMappers(),
		kong.Bind(console),
		kong.Name("keelson"),
		kong.Description("The control plane for a database on object storage."),
		kong.Writers(console.Out, console.Err),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"version": version(), "defaultURLs": defaultURLs, "scenarios": bench.ScenarioHelp()},
	)...)
}
