package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

const twoDatabases = `# DDL
CREATE DATABASE test WITH NAME autogen
# DML
# CONTEXT-DATABASE:prod
# CONTEXT-RETENTION-POLICY:autogen
m f=1 1
m f=2 2
# CONTEXT-DATABASE:test
# CONTEXT-RETENTION-POLICY:year
m f=3 3
`

func TestAnImportSaysWhatBecameOfEachLine(t *testing.T) {
	const (
		prod, test = "prod/autogen m f=1 1\nm f=2 2\n", "test/year m f=3 3\n"
		refusal    = `400 {"saved": 1, "refused": 1, "data": [{"line_number": 2, "error_message": "it has expired"}]}`
	)
	for name, c := range map[string]struct {
		flags, text string
		// answers come before those that say that all was saved.
		answers    []string
		sent, said string
		code       int
	}{
		"all":                       {sent: prod + test, said: "Saved 3 lines"},
		"one database":              {flags: "--database test --as new", sent: "new/autogen m f=3 3\n", said: "Of other buckets: 2"},
		"no such database":          {flags: "--database tset", said: `no line to load; it has those of --database "prod"`, code: exitFailed},
		"two into one":              {flags: "--as new/week", sent: "new/week m f=1 1\nm f=2 2\n", said: "choose with --database and --retention\nSo far: Saved 2 lines. Refused: 0. Of other buckets: 0.\n", code: exitFailed},
		"two into one, in two runs": {flags: "--as new/week --from-line 8", said: "--as takes one bucket", code: exitFailed},
		"broken off":                {answers: []string{"204", "403"}, sent: prod + test, said: "--from-line 8", code: exitFailed},
		"a hidden database": {
			flags: "--database prod", text: strings.Replace(twoDatabases, "2 2\n", "2 2\nskipped missing file: 1.wal", 1),
			sent: prod + "skipped missing file: 1.wal# CONTEXT-DATABASE:test\n", said: "comment is damaged", code: exitFailed,
		},
		"a second policy": {
			text: strings.Replace(twoDatabases, "# DML", "CREATE RETENTION POLICY year ON test DURATION 0s REPLICATION 1\n# DML", 1), sent: prod + test, said: `the bucket "test/year"`,
		},
		"a policy that may be the default": {text: "# CONTEXT-DATABASE:d\n# CONTEXT-RETENTION-POLICY:default\nm f=1 1\n", said: `--as "d" if its agents`, code: exitFailed},
		"carriage returns":                 {flags: "--database prod", text: strings.ReplaceAll(twoDatabases, "\n", "\r"), said: "must end in LF", code: exitFailed},
		"seconds":                          {flags: "--as new", text: "m f=1 1790000000\n", said: "--precision s,", code: exitFailed},
		"milliseconds":                     {flags: "--as new", text: "m f=1 1790000000000\n", said: "--precision ms,", code: exitFailed},
		"truly in 1970":                    {flags: "--as new --precision ns", text: "m f=1 1790000000\n", sent: "new/autogen m f=1 1790000000\n"},
		"exported in 1970":                 {flags: "--as new", text: "# INFLUXDB EXPORT: \nm f=1 1790000000\n", sent: "new/autogen m f=1 1790000000\n"},
		"going on":                         {flags: "--from-line 7", sent: "prod/autogen m f=2 2\n" + test, said: "Saved 2 lines"},
		"no comments":                      {text: "m f=1 1\n", said: "--as", code: exitFailed},
		"another format":                   {flags: "--as new", text: "time,kw\n1,2\n", said: "not line protocol", code: exitFailed},
		"a refused line":                   {answers: []string{refusal}, sent: prod + test, said: "Line 7: it has expired", code: exitAttention},
		"a busy writer":                    {answers: []string{"503", "429"}, sent: prod + prod + prod + test, said: "Saved 3 lines"},
		"a small writer":                   {answers: []string{"413"}, sent: prod + "prod/autogen m f=1 1\nprod/autogen m f=2 2\n" + test, said: "Saved 3 lines"},
		"no right":                         {answers: []string{`403 {"message": "it needs the ingest right"}`}, sent: prod, said: "ingest right", code: exitFailed},
	} {
		var sent, said strings.Builder
		writer := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/ping" {
				return
			}
			body, _ := io.ReadAll(r.Body)
			fmt.Fprintf(&sent, "%s/%s %s", r.URL.Query().Get("db"), r.URL.Query().Get("rp"), body)
			status, answer := http.StatusNoContent, ""
			if len(c.answers) > 0 {
				_, _ = fmt.Sscan(c.answers[0], &status)
				answer, c.answers = c.answers[0][len("000"):], c.answers[1:]
			}
			w.WriteHeader(status)
			_, _ = io.WriteString(w, answer)
		}))
		writer.Config.Protocols = new(http.Protocols)
		writer.Config.Protocols.SetUnencryptedHTTP2(true)
		writer.Start()
		if c.text == "" {
			c.text = twoDatabases
		}
		args := append([]string{"import", "-", "--url", writer.URL}, strings.Fields(c.flags)...)
		code := Run(t.Context(), args, &Console{In: strings.NewReader(c.text), Out: &said, Err: &said})
		if writer.Close(); code != c.code || sent.String() != c.sent || !strings.Contains(said.String(), c.said) {
			t.Errorf("%s: it sent %q, said %q and exited with %d", name, &sent, &said, code)
		}
	}
}
