package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
)

type adoptCommand struct {
	Table           string   `arg:"" help:"The table that gets the rows. It may have others."`
	Prefix          string   `arg:"" help:"The folder of the Parquet files, within the cluster's own prefix, such as old/wind/."`
	Time            string   `required:"" placeholder:"COLUMN" help:"The column that holds each row's time."`
	TimeUnit        string   `enum:",s,ms,us,ns" default:"" placeholder:"UNIT" help:"What that column counts since 1970, if it holds plain integers: s, ms, us or ns."`
	Tag             []string `placeholder:"NAME" help:"A column, or a folder of the form NAME=VALUE, that tells series apart. Repeat it for each."`
	Ignore          []string `placeholder:"COLUMN" help:"A column that is never read. Every other becomes a field."`
	AllowRepeats    bool     `help:"Say that rows with the same tags and time are meant, and that the last counts. Otherwise their files are refused."`
	NonFiniteAsNull bool     `help:"Say that NaN and the infinities stand for no value. Otherwise their files are refused."`
	DeleteOriginals bool     `help:"Let the cluster merge the files, and delete each one that has expired or been rewritten. In a bucket without versions, this hands their keys over for good."`
	DryRun          bool     `short:"n" help:"Read the files, report what would be adopted, and change nothing."`
	Yes             bool     `short:"y" help:"Do not ask."`
	remote
}

func (adoptCommand) Help() string {
	return "Nothing is copied. It adds no object twice, so it can be stopped and run again. It exits with 3 if a file cannot be used."
}

const (
	keepsOriginals = "The originals are never deleted, and must not be changed."
	takesOriginals = "The cluster will delete each original once it has expired or been rewritten, by its version id if it has one. " +
		"In a bucket without versions the keys are handed over for good: nothing that is written to one later is adopted, and the same bytes may be deleted again."
)

func (c *adoptCommand) request(dryRun bool) *api.AdoptRequest {
	request := &api.AdoptRequest{
		Table: c.Table, Prefix: c.Prefix, Time: c.Time, Tags: c.Tag, Ignore: c.Ignore,
		AllowRepeats: c.AllowRepeats, NonFiniteAsNull: c.NonFiniteAsNull, DeleteOriginals: c.DeleteOriginals, DryRun: dryRun,
	}
	if unit, err := time.ParseDuration("1" + c.TimeUnit); err == nil {
		request.TimeUnit = durationpb.New(unit)
	}
	return request
}

func (c *adoptCommand) fate() string {
	if c.DeleteOriginals {
		return takesOriginals
	}
	return keepsOriginals
}

func (c *adoptCommand) Run(ctx context.Context, s *session) error {
	shown := shownRemarks{}
	if !c.DryRun && !c.Yes {
		if err := c.ask(ctx, s, shown); err != nil {
			return unchanged(err)
		}
	}
	var total adoptionTotal
	progress := rate.Sometimes{Interval: 2 * time.Second}
	progress.Do(func() {}) // A short run shows none.
	err := s.Adopt(ctx, c.request(c.DryRun), func(batch *api.AdoptResponse) {
		total.add(batch)
		_ = s.show(batch, func() { printBatch(s.Out, batch, shown) }) // The adoption matters more than its report.
		progress.Do(func() { fmt.Fprintf(s.Err, "So far: %s\n", total.describe(c.Table, c.DryRun)) })
	})
	switch {
	case err != nil && total.listed() == 0 && api.RefusalIn(err) != nil:
		return explain(err)
	case err != nil:
		return fmt.Errorf("the adoption was broken off, so run the command again: %w\nSo far: %s", explain(err), total.describe(c.Table, c.DryRun))
	case total.listed() == 0:
		return c.errNoObjects()
	}
	if !s.JSON {
		c.printTotal(s.Out, total)
	}
	if total.refused > 0 {
		return exitError{fmt.Errorf("%s cannot be used", count(total.refused, "object")), exitAttention}
	}
	return nil
}

func (c *adoptCommand) errNoObjects() error {
	return fmt.Errorf("no object lies under %q: give a folder, with no wildcard, relative to the cluster's own prefix in its bucket", c.Prefix)
}

func (c *adoptCommand) printTotal(out io.Writer, total adoptionTotal) {
	fmt.Fprintln(out, total.describe(c.Table, c.DryRun))
	if total.adopted > 0 {
		fmt.Fprintln(out, c.fate())
	}
	if total.adopted > 0 && c.DeleteOriginals {
		fmt.Fprintf(out, "Of the %s, %d had a version id.\n", count(total.adopted, "file"), total.versioned)
	}
	if c.DryRun {
		fmt.Fprintln(out, "Nothing was changed.")
	}
}

// ask shows how the first batch would be read. A whole dry run would take as long as the adoption.
func (c *adoptCommand) ask(ctx context.Context, s *session, shown shownRemarks) error {
	var first *api.AdoptResponse
	sampling, enough := context.WithCancel(ctx)
	defer enough()
	err := s.Adopt(sampling, c.request(true), func(batch *api.AdoptResponse) {
		if first == nil {
			first = batch
		}
		enough()
	})
	switch {
	case first == nil && err != nil:
		return explain(err)
	case first == nil:
		return c.errNoObjects()
	}
	var sample adoptionTotal
	sample.add(first)
	printBatch(s.Err, first, shown)
	fmt.Fprintf(s.Err, "Of the first %s: %s\n", count(sample.listed(), "object"), sample.describe(c.Table, true))
	return s.confirm(ctx, false, c.fate(), c.Table)
}

// shownRemarks keeps the run from repeating those of its sample.
type shownRemarks map[string]bool

func printBatch(out io.Writer, batch *api.AdoptResponse, shown shownRemarks) {
	for _, remark := range batch.Remarks {
		if !shown[remark] {
			shown[remark] = true
			fmt.Fprintf(out, "Note: %s.\n", printable(remark))
		}
	}
	for _, o := range batch.Refused {
		fmt.Fprintf(out, "Cannot use %s: %s\n", printable(o.Key), printable(o.Reason))
	}
}

// adoptionTotal adds batches up.
type adoptionTotal struct{ adopted, rows, bytes, versioned, known, skipped, refused uint64 }

func (t *adoptionTotal) add(b *api.AdoptResponse) {
	t.adopted, t.rows, t.bytes, t.versioned = t.adopted+b.Adopted, t.rows+b.Rows, t.bytes+b.Bytes, t.versioned+b.Versioned
	t.known, t.skipped, t.refused = t.known+b.Known, t.skipped+b.Skipped, t.refused+uint64(len(b.Refused))
}

func (t *adoptionTotal) listed() uint64 { return t.adopted + t.known + t.skipped + t.refused }

func (t *adoptionTotal) describe(table string, dryRun bool) string {
	verb := "Adopted"
	if dryRun {
		verb = "Would adopt"
	}
	return fmt.Sprintf("%s %s (%s, %s) into %s. Adopted before: %d. Without rows: %d. Refused: %d.",
		verb, count(t.adopted, "file"), count(t.rows, "row"), formatBytes(t.bytes), printable(table), t.known, t.skipped, t.refused)
}
