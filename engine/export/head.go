package export

import (
	"bytes"

	"github.com/influxdata/influxql"
)

// DefaultPolicy is the retention policy that a write means if it names only a database.
const DefaultPolicy = "autogen"

// Head is what the lines before an export's first point say. It is zero for other line protocol.
type Head struct {
	// Nanoseconds is set if influx_inspect wrote the file, which never uses another unit.
	Nanoseconds bool
	// HasDefault holds the databases for which a statement creates the DefaultPolicy.
	HasDefault map[string]bool
}

// maxStatementBytes is far above any that influx_inspect writes.
const maxStatementBytes = 4 << 10

func headOf(text []byte) Head {
	head := Head{Nanoseconds: bytes.HasPrefix(text, []byte("# INFLUXDB EXPORT")), HasDefault: map[string]bool{}}
	for line := range bytes.Lines(text) {
		switch line = bytes.TrimSpace(line); {
		case len(line) == 0 || line[0] == '#':
		case !bytes.HasPrefix(line, []byte("CREATE ")) || len(line) > maxStatementBytes:
			return head
		default:
			head.note(string(line))
		}
	}
	return head
}

func (h Head) note(line string) {
	statement, _ := influxql.ParseStatement(line) // One that cannot be read creates nothing.
	switch s := statement.(type) {
	case *influxql.CreateDatabaseStatement:
		h.HasDefault[s.Name] = h.HasDefault[s.Name] || s.RetentionPolicyName == DefaultPolicy
	case *influxql.CreateRetentionPolicyStatement:
		h.HasDefault[s.Database] = h.HasDefault[s.Database] || s.Name == DefaultPolicy
	}
}
