package points

import (
	"bytes"
	"errors"
	"strings"

	"github.com/tidewell-grid/keelson/model"
)

// Section is the part of an InfluxDB export that holds one retention policy of one database. An export
// names its sections only in comments. The zero value stands for lines that no such comment precedes.
type Section struct {
	Database, RetentionPolicy string
	// Unknown is set behind such a comment that cannot be read. The names are then those of the section before it.
	Unknown bool
}

// ErrUnknownSection is the refusal of the lines of such a section, which could overwrite those of another.
var ErrUnknownSection = errors.New("an earlier # CONTEXT- comment is damaged, so this line may be of any database or retention policy: mend that, on a line of its own")

const databaseMark, policyMark = "CONTEXT-DATABASE", "CONTEXT-RETENTION-POLICY"

// missingFile is what influx_inspect writes into an export, with no line feed, if a running InfluxDB has just removed a file.
const missingFile = "skipped missing file: "

// export follows the comments that `influx_inspect export` writes.
type export struct {
	section Section
	// ddl is set in the export's head, which holds statements in place of points.
	ddl bool
}

func (e *export) follow(comment []byte) {
	directive, value, hasValue := bytes.Cut(comment[1:], []byte(":"))
	isName := hasValue && len(value) <= model.MaxOriginBytes && !namesSection(value) // Each change of section works on the names.
	switch name := string(bytes.TrimSpace(directive)); {
	case name == "DDL":
		e.ddl = true
	case name == "DML":
		e.ddl = false
	case name == databaseMark && isName:
		e.section = Section{Database: strings.TrimSpace(string(value))}
	case name == policyMark && isName:
		e.section.RetentionPolicy = strings.TrimSpace(string(value))
	case namesSection(comment):
		e.section.Unknown = true
	}
}

// followMalformed looks for a comment that has become part of a malformed entry. Outside an export, a string may say anything.
func (e *export) followMalformed(entry []byte) {
	if e.section == (Section{}) {
		entry, _, _ = bytes.Cut(entry, []byte(`="`))
	}
	e.section.Unknown = e.section.Unknown || namesSection(entry)
}

func namesSection(text []byte) bool {
	text = bytes.ToUpper(text)
	return bytes.Contains(text, []byte(databaseMark)) || bytes.Contains(text, []byte(policyMark))
}

// createsBucket reports whether a line makes a database or a retention policy. That needs no work here, since a write makes its table.
func createsBucket(line []byte) bool {
	creates := bytes.HasPrefix(line, []byte("CREATE DATABASE ")) || bytes.HasPrefix(line, []byte("CREATE RETENTION POLICY "))
	return creates && !bytes.ContainsFunc(line, isControl) && !namesSection(line)
}
