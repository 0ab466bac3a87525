package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/model"
)

// auditWidth is the members that are asked at once.
const auditWidth = 64

type auditCommand struct {
	mending
	remote
}

func (c *auditCommand) Run(ctx context.Context, s *session) error {
	audit, err := s.compareReplicas(ctx)
	if err != nil {
		return err
	}
	audit.Bucket, err = c.auditBucket(ctx, s)
	if err != nil {
		return err
	}
	if err := s.show(audit, func() { printAudit(s.Out, audit) }); err != nil {
		return err
	}
	return verdictOf(audit)
}

// auditBucket lists the bucket again after each mending, so that its findings are what is left.
func (c *auditCommand) auditBucket(ctx context.Context, s *session) (*api.AuditBucketResponse, error) {
	for lacked := uint64(math.MaxUint64); ; {
		fmt.Fprintln(s.Err, "Listing the bucket, which takes one request for each thousand objects.")
		listed, err := s.Recovery.AuditBucket(ctx, connect.NewRequest(&api.AuditBucketRequest{}))
		if err != nil {
			return nil, explain(err)
		}
		found := listed.Msg
		lacks := found.MissingCount + found.WrongSizeCount + found.MissingHeldCount
		if !c.Mend || lacks >= lacked {
			return found, nil
		}
		lacked = lacks
		if mended, err := c.mend(ctx, s, found); !mended || err != nil {
			return found, err
		}
	}
}

func (s *session) compareReplicas(ctx context.Context) (*api.Audit, error) {
	mark, err := call(ctx, s, s.Recovery.MarkState, &api.MarkStateRequest{Id: model.NewID().String()})
	if err != nil {
		return nil, err
	}
	status, err := s.status(ctx)
	if err != nil {
		return nil, err
	}
	audit := &api.Audit{Index: mark.Index}
	var group errgroup.Group
	group.SetLimit(auditWidth)
	for _, m := range status.Members {
		replica := &api.Audit_Replica{Name: m.Name}
		audit.Replicas = append(audit.Replicas, replica)
		group.Go(func() error {
			if answer, err := s.hashOf(ctx, m, mark.Index); err != nil {
				replica.Failure = strings.ToValidUTF8(err.Error(), "")
			} else {
				replica.Hash, replica.VerdictHash = answer.Hash, answer.VerdictHash
			}
			return ctx.Err()
		})
	}
	return audit, group.Wait()
}

func (s *session) hashOf(ctx context.Context, m *api.Member, index uint64) (*api.GetStateHashResponse, error) {
	return askMember(ctx, s, m, func(node *session) rpc[api.GetStateHashRequest, api.GetStateHashResponse] {
		return node.Recovery.GetStateHash
	}, &api.GetStateHashRequest{Index: index})
}

// namesBy groups the members that gave a hash.
func namesBy(hashOf func(*api.Audit_Replica) string, audit *api.Audit) map[string][]string {
	groups := map[string][]string{}
	for _, r := range audit.Replicas {
		if hash := hashOf(r); hash != "" {
			groups[hash] = append(groups[hash], r.Name)
		}
	}
	return groups
}

func verdictOf(audit *api.Audit) error {
	var findings []string
	if n := audit.Bucket.MissingCount + audit.Bucket.WrongSizeCount; n > 0 {
		findings = append(findings, "the bucket lacks "+count(n, "live file")+" as listed")
	}
	if n := audit.Bucket.MissingHeldCount; n > 0 {
		findings = append(findings, "the bucket lacks "+count(n, "object")+" of held backups")
	}
	if len(audit.Bucket.Locked) > 0 {
		findings = append(findings, "the store refuses to read some adopted originals")
	}
	if len(namesBy((*api.Audit_Replica).GetHash, audit)) > 1 {
		findings = append(findings, "the replicas differ")
	}
	if len(namesBy((*api.Audit_Replica).GetVerdictHash, audit)) > 1 {
		findings = append(findings, "the writers remember different ids; --json shows which")
	}
	if slices.ContainsFunc(audit.Replicas, func(r *api.Audit_Replica) bool { return r.Hash == "" }) {
		findings = append(findings, "not every member was compared")
	}
	if len(findings) == 0 {
		return nil
	}
	return exitError{errors.New(strings.Join(findings, "; ")), exitAttention}
}

func printAudit(out io.Writer, audit *api.Audit) {
	groups := namesBy((*api.Audit_Replica).GetHash, audit)
	for _, hash := range slices.Sorted(maps.Keys(groups)) {
		if names := groups[hash]; len(groups) == 1 {
			fmt.Fprintf(out, "The same state at index %d on %s.\n", audit.Index, count(len(names), "member"))
		} else {
			fmt.Fprintf(out, "State %s at index %d: %s\n", hash, audit.Index, strings.Join(slices.Sorted(slices.Values(names)), ", "))
		}
	}
	for _, r := range audit.Replicas {
		if r.Hash == "" {
			fmt.Fprintf(out, "Not compared: %s: %s\n", r.Name, printable(r.Failure))
		}
	}
	b := audit.Bucket
	key := func(f *api.File) string { return printable(f.Key) }
	fmt.Fprintf(out, "Compared %s with %s.\n", count(b.Files, "live file"), count(b.Objects, "object"))
	if b.RecognizedCount > 0 {
		printFindings(out, "Adopted originals that were recognized under a new ETag or version id", b.RecognizedCount, b.Recognized, printable)
	}
	printFindings(out, "Files with no object", b.MissingCount, b.Missing, key)
	printFindings(out, "Files whose object has another size", b.WrongSizeCount, b.WrongSize, key)
	fate := "which the sweep will delete"
	if b.SweepHeld {
		fate = "kept while the sweep is held"
	}
	printFindings(out, fmt.Sprintf("Orphaned objects (%s), %s", formatBytes(b.OrphanBytes), fate), b.OrphanCount, b.Orphans, printable)
	printFindings(out, fmt.Sprintf("Unlisted objects that may be another program's (%s), which nothing deletes", formatBytes(b.StrayBytes)), b.StrayCount, b.Strays, printable)
	fmt.Fprintf(out, "The sweep deletes only under: %s\n", printable(cmp.Or(strings.Join(b.SweptPrefixes, ", "), "/")))
	if n := uint64(len(b.Unrecognized)); n > 0 {
		printFindings(out, "Adopted files whose key holds an object of their size, which is not known to have their bytes", n, b.Unrecognized, printable)
		fmt.Fprintln(out, `Keep those objects, and see "If an original changes" in docs/operating/bring-your-own-data.md.`)
	}
	if n := uint64(len(b.Locked)); n > 0 {
		printFindings(out, "Adopted originals that are archived, or that the node may not read", n, b.Locked, printable)
	}
	if b.MissingHeldCount > 0 {
		printFindings(out, "Absent objects that held backups need", b.MissingHeldCount, b.MissingHeld, printable)
		fmt.Fprintln(out, "One that is cut short counts as absent. Put those back if you can. Otherwise take a new backup, and release the older ones.")
	}
	printDrops(out, b)
}

func printDrops(out io.Writer, b *api.AuditBucketResponse) {
	var commands []string
	for _, f := range b.Missing {
		if !slices.Contains(b.Unrecognized, f.Key) {
			commands = append(commands, hint.Command("drop-file", f.Table, f.Key))
		}
	}
	for _, f := range b.WrongSize {
		commands = append(commands, hint.Command("drop-file", f.Table, f.Key, "--damaged"))
	}
	printCommands(out, "Put each lost object back if you can, as `keelson audit --mend` does from a standby. Otherwise give up its rows:", commands[:min(len(commands), shownFindings)])
}
