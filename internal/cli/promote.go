package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/tidewell-grid/keelson/engine"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// oldCallLimit is how long a promotion waits for a bucket that falls silent after its first answer.
const oldCallLimit = 20 * time.Second

type promoteCommand struct {
	place
	LoseTheRest   bool   `help:"Go ahead even if the old bucket cannot be fenced or read. Whatever the standby lacks is then lost."`
	OldS3Endpoint string `name:"old-s3-endpoint" placeholder:"URL" help:"The store of the old bucket. The default is the one that the mirror used."`
	OldProfile    string `placeholder:"NAME" help:"The AWS profile that has the keys and the region of the old bucket, in place of the usual AWS_* settings."`
	ConfirmTime   moment `placeholder:"TIME" help:"Confirm that this time has come, so that retention catches up. Otherwise it runs late by the time that the cluster was down."`
	ExpectWriters int    `placeholder:"N" help:"How many writers must vote before the promoted cluster takes changes. The default is as many as last voted."`
	DryRun        bool   `short:"n" help:"Say what the standby has and whether the old bucket answers, and change nothing."`
	Yes           bool   `short:"y" help:"Do not ask. This does not confirm the time."`
	JSON          bool   `env:"KEELSON_JSON" help:"Print the report as JSON."`
}

func (promoteCommand) Help() string {
	return "It ends the old cluster, copies what the standby lacks, and leaves a bucket on which writers with empty directories start. A copy from mirror --once is promoted without touching its original."
}

func (c *promoteCommand) Run(ctx context.Context, console *Console) error {
	switch {
	case c.ExpectWriters < 0 || c.ExpectWriters >= roster.MaxWriters:
		return usageError("--expect-writers must be from 1 to %d", roster.MaxWriters-1)
	case c.ConfirmTime != "" && time.Until(c.ConfirmTime.at(time.Now())) > confirmAhead:
		return usageError("--confirm-time %s is in the future; a time with no offset is in UTC", formatCell(c.ConfirmTime.at(time.Now())))
	}
	text := console.Out
	if c.JSON {
		text = console.Err
	}
	cfg, err := c.open(ctx, console)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	promotion, err := mirror.Prepare(ctx, cfg)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	printPromotion(text, cfg, promotion)
	if c.DryRun {
		fmt.Fprintln(text, "Nothing was changed.")
		return nil
	}
	if err := c.confirm(ctx, console, promotion); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	options := restore.Options{ExpectWriters: c.ExpectWriters}
	if c.ConfirmTime != "" {
		options.ConfirmedTime = c.ConfirmTime.at(time.Now())
	}
	outcome, err := promotion.Apply(ctx, c.LoseTheRest, options)
	if err != nil {
		return explainPromotion(outcome.Fence, err)
	}
	printPromoted(text, cfg, outcome)
	if c.JSON {
		return json.NewEncoder(console.Out).Encode(outcome.Report)
	}
	return nil
}

// open finds the old bucket by the standby's claim.
func (c *promoteCommand) open(ctx context.Context, console *Console) (cfg mirror.Config, err error) {
	cfg = mirror.Config{Runtime: machine.System(), Format: engine.Format{}, NewSpool: newSpool, Ask: restore.AskOverHTTP, Logger: slog.New(slog.NewTextHandler(console.Err, nil))}
	cfg.Standby, err = openSide(ctx, bucket.Config{URL: c.Bucket, Endpoint: c.S3Endpoint}, mirrorCallLimit)
	if err != nil {
		return cfg, err
	}
	mark, err := mirror.ReadMark(ctx, cfg.Standby)
	if err != nil {
		return cfg, err
	}
	endpoint := mark.Endpoint
	if mark.SharesStore {
		endpoint = c.S3Endpoint
	}
	cfg.Primary, err = openSide(ctx, bucket.Config{URL: mark.Primary, Endpoint: cmp.Or(c.OldS3Endpoint, endpoint), Profile: c.OldProfile}, oldCallLimit)
	return cfg, err
}

func (c *promoteCommand) confirm(ctx context.Context, console *Console, p *mirror.Promotion) error {
	switch {
	case p.Name == "":
		return console.confirm(ctx, c.Yes, "This makes a second cluster of the copy.", "promote")
	case p.Unreached == nil:
		return console.confirm(ctx, c.Yes, "This stops the old cluster for good. It is no drill.", "promote")
	case !c.LoseTheRest:
		return fmt.Errorf("%s", wayToLose(p.Held))
	}
	return console.confirm(ctx, c.Yes, fmt.Sprintf("This gives up all that came after %s.", p.Held.Time.Format(time.RFC3339)), "promote")
}

func wayToLose(held mirror.Copy) string {
	return fmt.Sprintf("to go ahead and lose all that came after index %d, at %s, add --lose-the-rest", held.Index, held.Time.Format(time.RFC3339))
}

// explainPromotion says first what has become of the old cluster, since its clients may now be waiting.
func explainPromotion(fence mirror.Fence, err error) error {
	rest, isShort := errors.AsType[*mirror.RestError](err)
	switch {
	case isShort:
		err = fmt.Errorf("the standby was not promoted, since %w. Cure that and run this again, or %s", err, wayToLose(rest.Held))
	case errors.Is(err, mirror.ErrPromoted):
		return fmt.Errorf("%w meanwhile, as by another run of this command. Start the nodes on it", err)
	default:
		err = fmt.Errorf("the promotion did not finish, and is safe to run again: %w", err)
	}
	switch fence {
	case mirror.Fenced:
		return fmt.Errorf("the old cluster has been stopped, but %w", err)
	case mirror.Fencing:
		return fmt.Errorf("the old cluster may be about to stop for good, and %w", err)
	}
	return err
}

func printAbsent(out io.Writer, absent mirror.Absent) {
	if absent.Count > 0 {
		fmt.Fprintf(out, "Note that %s. `%s` lists them.\n", printable(absent.String()), hint.Command("audit"))
	}
}

func printPromotion(out io.Writer, cfg mirror.Config, p *mirror.Promotion) {
	fmt.Fprintf(out, "%v holds cluster %s up to index %d, at %s, with %s.\n",
		cfg.Standby.Place.Location, p.Held.ID, p.Held.Index, p.Held.Time.Format(time.RFC3339), count(p.Held.Files, "file"))
	switch old := cfg.Primary.Place; {
	case p.Name == "":
		fmt.Fprintf(out, "It is a copy of %v, and no standby. The original is left alone.\n", old.Location)
	case p.Unreached == nil:
		fmt.Fprintf(out, "The old bucket answers: %v. A promotion fences it and copies the rest.\n", old)
	case errors.Is(p.Unreached, mirror.ErrRemoved):
		fmt.Fprintf(out, "The cluster in %v has removed this standby, so a promotion leaves it alone, and copies nothing more. For a move, add the standby again.\n", old)
	default:
		fmt.Fprintf(out, "THE OLD BUCKET CANNOT BE FENCED: %v: %s.\n", old, printable(p.Unreached.Error()))
	}
}

func printPromoted(out io.Writer, cfg mirror.Config, o mirror.Outcome) {
	r := o.Report
	for _, caveat := range r.Caveats {
		fmt.Fprintln(out, printable(caveat))
	}
	fmt.Fprintf(out, "Promoted at index %d, of %s, as epoch %d.\n", r.Source.Index, r.Source.Time.Format(time.RFC3339), r.Start.Epoch)
	switch {
	case r.Lossless:
		fmt.Fprintln(out, "The old cluster is fenced, and this one has every point, delete and policy that it confirmed. Stop the old nodes.")
		if !r.EveryCommit {
			fmt.Fprintln(out, "It may lack the last plain commits of other programs, since the old writers had stopped, were out of reach, or had not finished their upgrade.")
		}
	case o.Fence == mirror.Fenced:
		fmt.Fprintf(out, "The old cluster is fenced, but ITS LATER WRITES, DELETES AND POLICIES ARE LOST: %s.\n", printable(o.Shortfall.Error()))
	case errors.Is(o.Shortfall, mirror.ErrRemoved):
		fmt.Fprintln(out, "THE LATER WRITES, DELETES AND POLICIES ARE LOST to this cluster. The old one had removed this standby, and is left alone.")
	case o.Shortfall != nil:
		fmt.Fprintln(out, "THE LATER WRITES, DELETES AND POLICIES ARE LOST. The old cluster is not fenced: if it still runs, it goes on confirming writes until the mirror reaches its bucket. Stop it, and send all clients here.")
	}
	printAbsent(out, o.Absent)
	fmt.Fprintf(out, "Now start the nodes on %v, with empty data directories.\n", cfg.Standby.Place.Location)
	printAfterEpoch(out, r, o.InDoubt())
	fmt.Fprintf(out, "The sweep is held. Once the cluster runs, release it with `%s`.\n", hint.Command("job", "release-sweep"))
}
