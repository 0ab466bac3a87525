package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/engine/export"
)

// importPlan decides which lines of a file are loaded, and into which bucket. Where the file leaves that open, it stops the load.
type importPlan struct {
	*importCommand
	head  export.Head
	notes io.Writer
	// sections holds those that have been met, in order.
	sections []export.Section
	// renamed is the section that is saved under As.
	renamed *export.Section
	// noted is the last section whose bucket has been pointed out.
	noted export.Section
	// malformed is the fault of the first piece that was not chosen, if it has no sound line.
	malformed error
}

// planError is a stop that no repeat of the same command gets past.
type planError struct{ error }

func stopImport(format string, args ...any) error { return planError{fmt.Errorf(format, args...)} }

// monitoringDatabase is where InfluxDB writes of itself. No agent does.
const monitoringDatabase = "_internal"

// wants is true of a section that is not known, since it may be one of those that were chosen.
func (p *importPlan) wants(section export.Section) bool {
	if !slices.Contains(p.sections, section) {
		p.sections = append(p.sections, section)
	}
	return section.Unknown || (p.Database == "" || p.Database == section.Database) && (p.Retention == "" || p.Retention == section.RetentionPolicy)
}

// skip takes a piece that an earlier run has saved, so that this run stops where that one would have.
func (p *importPlan) skip(piece export.Piece) error {
	if !p.wants(piece.Section) || p.As == "" {
		return nil
	}
	return p.rename(piece)
}

// rename never gives two sections one bucket, in which their points could overwrite each other.
func (p *importPlan) rename(piece export.Piece) error {
	if section := piece.Section; p.renamed != nil && *p.renamed != section {
		return stopImport("--as takes one bucket, and line %d begins another, of the database %q and the retention policy %q: choose with --database and --retention",
			piece.Line, section.Database, section.RetentionPolicy)
	}
	p.renamed = &piece.Section
	return nil
}

func (p *importPlan) bucketOf(piece export.Piece) (database, policy string, err error) {
	switch section := piece.Section; {
	case section.Unknown:
		return "", "", stopImport("line %d: %w", piece.Line, export.ErrUnknownSection)
	case piece.Unit != 0 && p.Precision == "" && !p.head.Nanoseconds:
		return "", "", stopImport("from line %d on, there are times that lie in early 1970 if they count nanoseconds: add --precision %s, or --precision ns if they do",
			piece.Line, map[time.Duration]string{time.Second: "s", time.Millisecond: "ms", time.Microsecond: "us", time.Nanosecond: "us"}[piece.Unit])
	case p.As != "":
		database, policy, _ = strings.Cut(p.As, "/")
		return database, policy, p.rename(piece)
	case section.Database == "":
		return "", "", stopImport("no comment names the database of line %d: name its bucket with --as", piece.Line)
	default:
		return section.Database, section.RetentionPolicy, p.checkPolicy(section)
	}
}

// checkPolicy looks after the agents that name only a database. In InfluxDB they write to its default policy, and an export does
// not say which that is. Here they would be refused by a table that has been loaded under the name of a policy.
func (p *importPlan) checkPolicy(section export.Section) error {
	database, policy := section.Database, cmp.Or(section.RetentionPolicy, export.DefaultPolicy)
	if policy == export.DefaultPolicy || database == monitoringDatabase || section == p.noted {
		return nil
	}
	if !p.head.HasDefault[database] && !slices.Contains(p.sections, export.Section{Database: database, RetentionPolicy: export.DefaultPolicy}) {
		return stopImport("the export does not say whether %[2]q is the default retention policy of %[1]q: load it with --database %[1]q --retention %[2]q, "+
			"and add --as %[1]q if its agents name only the database, or else --as %[3]q", database, policy, database+"/"+policy)
	}
	p.noted = section
	fmt.Fprintf(p.notes, "The retention policy %q is loaded as the bucket %q. Only agents that name it can write to its tables.\n", policy, database+"/"+policy)
	return nil
}

// passedOver names the first sections of a file of which none was chosen, as the end of a sentence.
func (p *importPlan) passedOver() string {
	if p.malformed != nil {
		return fmt.Sprintf(", and does not begin as line protocol: %.200s", printable(p.malformed.Error()))
	}
	var names []string
	for _, section := range p.sections[:min(len(p.sections), shownFaults)] {
		names = append(names, fmt.Sprintf("--database %q --retention %q", section.Database, section.RetentionPolicy))
	}
	if len(names) == 0 || p.Database+p.Retention == "" {
		return ""
	}
	return "; it has those of " + strings.Join(names, ", and of ")
}
