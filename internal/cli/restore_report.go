package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// printPlan says what the operator gets back, and then lists whatever else the restore does.
func printPlan(out io.Writer, r past.Report, dryRun bool) {
	if r.Alive {
		fmt.Fprintln(out, "The cluster is still saving changes, so a restore would refuse. This is what it would do once the writers have stopped.")
	}
	for _, caveat := range r.Caveats {
		fmt.Fprintln(out, printable(caveat))
	}
	printWriters(out, r)
	verb := "is"
	if dryRun {
		verb = "would be"
	}
	fmt.Fprintf(out, "Cluster %s %s restored to index %d, at %s, with %s.\n", r.Cluster, verb, r.Source.Index, r.Source.Time.Format(time.RFC3339), count(r.Files, "file"))
	switch {
	case r.Lossless && len(r.Lost)+len(r.Missing) > 0:
		fmt.Fprintf(out, "That is the end of its archive, but THE BUCKET LACKS THE OBJECTS OF %s.\n", strings.ToUpper(count(len(r.Lost)+len(r.Missing), "file")))
	case r.Lossless && !r.EveryPoint:
		fmt.Fprintf(out, "That is the end of its archive, which does not account for %s in the bucket. A write that is refused, cut off or uploaded anew can leave such an object, and then nothing is lost.\n", count(len(r.Unaccounted), "recent object"))
		fmt.Fprintf(out, "A confirmed write leaves one too, if it had no_sync=true or the bucket has lost the newest objects under %s. If the bucket may have, put those back first.\n", layout.LogPrefix)
	case r.EveryPoint && r.EveryCommit:
		fmt.Fprintln(out, "That is the end of its archive and of its writers' logs, so it has every point, delete and policy that was confirmed, and every commit.")
	case r.EveryPoint:
		fmt.Fprintln(out, "That is the end of its archive, so it has every point, delete and policy that was confirmed. Only commits that did not wait for the archive can be later.")
	case r.Copy:
		fmt.Fprintf(out, "This bucket is a copy, so it has only what had been copied. The original reached at least index %d.\n", r.Reached)
	case !r.Archived:
		fmt.Fprintf(out, "The bucket has no whole archive of its log, so THE WRITES AND THE POLICIES AFTER INDEX %d ARE LOST. The cluster reached at least index %d.\n", r.Ended.Index, r.Reached)
		fmt.Fprintf(out, "A delete after index %d is applied again only if the bucket has a copy of it.\n", r.Ended.Index)
	}
	if r.Lossless && !r.EveryPoint {
		printCommits(out, r)
	}
	if r.Source.Index < r.Ended.Index {
		fmt.Fprintf(out, "THAT GOES BACK from index %d, at %s. The writes and the policies in between are given up.\n", r.Ended.Index, r.Ended.Time.Format(time.RFC3339))
		fmt.Fprintln(out, "To keep them, leave out --from and --to. `keelson undo` then takes out a mistake that is not final.")
	}
	if !r.Archived && r.EndedLevel <= level.Four && len(r.Unlisted) > 0 {
		fmt.Fprintln(out, "Only release 79c5c2f can take the later objects back. To keep their rows, run its restore and its take-back in place of this restore.")
	}
	for _, gap := range r.DeleteGaps {
		if gap.Before < r.Start.Index {
			fmt.Fprintf(out, "Any delete between index %d and %d may be lost, since the bucket has no whole record of the orders there. Unless it has been repeated, its rows are back.\n", gap.After, gap.Before)
		}
	}
	printAny(out, "Orders that are undone again, as they were in the old cluster", r.UndoneAgain, func(index uint64) string { return fmt.Sprint("index ", index) })
	printAny(out, "Later deletes, which are applied again unless --undo names them", r.Deletes, describeLaterDelete)
	printAny(out, "Retentions that are changed, since they would take rows that the old cluster kept", r.Eased, describeEased)
	printAny(out, "Prefixes that are not swept, since the old cluster had stopped that", r.Unswept, func(prefix string) string { return printable(cmp.Or(prefix, "/")) })
	printAny(out, "Files that are left out, because their objects are gone", r.Missing, describeMissing)
	printAny(out, "Files whose objects are gone, so that their queries fail until you put those back or run `keelson drop-file`", r.Lost, describeMissing)
	printAny(out, "Objects that the catalog will not list, which hold the rows written or compacted since", r.Unlisted, describeUnlisted)
	printAny(out, "Objects that the archive does not account for, whose rows are left out", r.Unaccounted, describeUnlisted)
	printAny(out, "Other times that may lack points which are given up", r.Doubted, func(rows past.Range) string {
		return fmt.Sprintf("%s from %s to %s", printable(rows.Table), formatCell(rows.From), formatCell(rows.To))
	})
}

// printCommits says whether plain commits may be missing, for a report whose first sentences are about objects.
func printCommits(out io.Writer, r past.Report) {
	if r.EveryCommit {
		fmt.Fprintln(out, "Its writers' logs show that it has every commit.")
		return
	}
	fmt.Fprintln(out, "Commits that did not wait for the archive may be lost, since its writers' logs do not rule that out.")
}

// printWriters says what has become of the old writers, and what their logs have added.
func printWriters(out io.Writer, r past.Report) {
	if r.Alive || r.Copy {
		return
	}
	for _, group := range []struct {
		account past.Account
		title   string
	}{
		{past.Answered, "Writers that still run, and have left their logs in the bucket"},
		{past.Stopped, "Writers whose directories were read"},
		{past.Lost, "Writers that are lost"},
		{past.Silent, "Writers that neither --dir nor --lost accounts for"},
	} {
		var names []string
		for _, writer := range r.Writers {
			if writer.Account == group.account {
				names = append(names, writer.Name)
			}
		}
		if len(names) > 0 {
			fmt.Fprintf(out, "%s: %s.\n", group.title, printable(strings.Join(names, ", ")))
		}
	}
	if r.Recovered > 0 {
		fmt.Fprintf(out, "The survivors' logs reach %d beyond the bucket's last index.\n", r.Recovered)
	}
}

func printAny[T any](out io.Writer, title string, findings []T, describe func(T) string) {
	if len(findings) > 0 {
		printFindings(out, title, uint64(len(findings)), findings, describe)
	}
}

func describeUnlisted(o past.Object) string {
	return fmt.Sprintf("%s  (%s, written %s)", printable(o.Key), formatBytes(uint64(o.Bytes)), o.Modified.Format(time.RFC3339))
}

func describeMissing(f past.MissingFile) string {
	return fmt.Sprintf("%s  (%s, %s to %s)", printable(f.Key), count(f.Rows, "row"), formatCell(f.MinTime), formatCell(f.MaxTime))
}

func describeLaterDelete(d past.Delete) string {
	terms := []string{fmt.Sprintf("index %d, by %s at %s: %s from %s to %s", d.Index, d.By, formatCell(d.Time), d.Table, formatCell(d.From), formatCell(d.To))}
	if d.Shard != nil {
		terms = append(terms, "shard "+*d.Shard)
	}
	for _, name := range slices.Sorted(maps.Keys(d.Tags)) {
		terms = append(terms, name+"="+d.Tags[name])
	}
	if d.TagKey != "" {
		terms = append(terms, "by the hashes of those values")
	}
	if d.Record != nil && d.Record.Raw != d.Table {
		terms = append(terms, "and so from "+d.Record.Raw+" and all of its rollups")
	}
	if len(d.Below) > 0 {
		terms = append(terms, "and if need be from "+strings.Join(d.Below, " and ")+", where those rows had expired")
	}
	if len(d.Beside) > 0 {
		terms = append(terms, "so that "+strings.Join(d.Beside, " and ")+" would lack them in a window that is yet to be made")
	}
	if d.NotApplied != "" {
		terms = append(terms, "NOT APPLIED: "+d.NotApplied)
	}
	return printable(strings.Join(terms, ", "))
}

func describeEased(e past.Eased) string {
	var changes []string
	if e.Cleared {
		changes = append(changes, "cleared")
	}
	if e.Keep > 0 {
		changes = append(changes, "keeps "+formatCell(e.Keep))
	}
	if len(e.Awaits) > 0 {
		changes = append(changes, "paused: resume it once you have repeated the changes to the rollup into "+strings.Join(e.Awaits, " and "))
	} else if e.Paused {
		changes = append(changes, "paused")
	}
	return printable(e.Table + ": " + strings.Join(changes, ", "))
}

// printOutcome follows a restore that has been applied.
func printOutcome(out io.Writer, r past.Report, inDoubt []past.Range) {
	fmt.Fprintf(out, "Restored as epoch %d, from index %d and term %d. The full report is %s in the bucket.\n", r.Start.Epoch, r.Start.Index, r.Start.Term, layout.ReportKey(r.Start.Epoch))
	back := slices.DeleteFunc(slices.Clone(r.Deletes), func(d past.Delete) bool { return d.NotApplied == "" })
	printAny(out, "Deletes whose rows are back", back, describeLaterDelete)
	for _, d := range r.Deletes {
		if d.Stands || d.Redacted {
			fmt.Fprintln(out, printable(fmt.Sprintf("The rows that index %d deleted from %s are back in %s, where they had expired. A reopen or another rollup would count them again. To erase them, delete them there.",
				d.Index, d.Table, strings.Join(d.Below, " and "))))
		}
		if len(d.Resumes) > 0 {
			fmt.Fprintln(out, printable(fmt.Sprintf("The rollup into %s is set again, as it was before the delete at index %d, so that it makes the windows again which that cuts.",
				strings.Join(d.Resumes, " and "), d.Index)))
		}
		if len(d.Uncounted) > 0 {
			fmt.Fprintln(out, printable(fmt.Sprintf("%s had yet to count some rows of %s, which the drop has taken.", strings.Join(d.Uncounted, " and "), d.Table)))
		}
		if len(d.Widened) > 0 && !d.Drop {
			fmt.Fprintln(out, printable(fmt.Sprintf("%s cannot make a window again that the delete at index %d cuts, so its series are gone from all of that window.",
				strings.Join(d.Widened, " and "), d.Index)))
		}
		if len(d.Widened) > 0 && d.Drop {
			fmt.Fprintln(out, printable(fmt.Sprintf("%s had yet to make windows again after a delete when %s was dropped, so the deleted series are gone from all of those windows.",
				strings.Join(d.Widened, " and "), d.Table)))
		}
	}
	fmt.Fprintln(out, "Now start the writers as usual. They set their old directories aside, and readers reload by themselves.")
	printAfterEpoch(out, r, inDoubt)
	fmt.Fprintln(out, "The sweep is held, so the objects of any lost commits stay. Once you need none of them, run `keelson job release-sweep`.")
}

// printAfterEpoch says what a restore or a promotion has left to the operator.
func printAfterEpoch(out io.Writer, r past.Report, inDoubt []past.Range) {
	if late := r.Start.Time.Sub(r.RetentionTime).Round(time.Second); r.ConfirmedTime.IsZero() && late > 0 {
		fmt.Fprintf(out, "Retention resumes %v late. If the clocks are right, `keelson job confirm-clock now` lets it catch up.\n", late)
	}
	if !r.Lossless {
		fmt.Fprintln(out, "Repeat the later changes of policy that you want. Rollups are not called whole where points may be missing, until you vouch for them.")
	}
	var vouch []string
	for _, rows := range inDoubt {
		vouch = append(vouch, hint.Command("policy", "vouch", rows.Table, "--from", formatCell(rows.From), "--to", formatCell(rows.To)))
	}
	printCommands(out, "Once you have written the lost points again, or know that there were none, run:", vouch)
}
