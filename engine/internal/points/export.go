package points

import (
	"bytes"
	"strings"
)

// Section is the part of an InfluxDB export that holds one retention policy of one database. An export
// names its sections only in comments. The zero value stands for lines that no such comment precedes.
type Section struct{ Database, RetentionPolicy string }

// export follows the comments that `influx_inspect export` writes.
type export struct {
	section Section
	// ddl is set in the export's head, which holds statements in place of points.
	ddl bool
}

func (e *export) follow(comment []byte) {
	directive, value, _ := bytes.Cut(comment[1:], []byte(":"))
	switch string(bytes.TrimSpace(directive)) {
	case "DDL":
		e.ddl = true
	case "DML":
		e.ddl = false
	case "CONTEXT-DATABASE":
		e.section = Section{Database: strings.TrimSpace(string(value))}
	case "CONTEXT-RETENTION-POLICY":
		e.section.RetentionPolicy = strings.TrimSpace(string(value))
	}
}

// createsDatabase reports whether a line makes a database. That needs no work here, since a write makes its table.
func createsDatabase(line []byte) bool {
	return bytes.HasPrefix(line, []byte("CREATE DATABASE ")) && !bytes.ContainsFunc(line, isControl)
}
