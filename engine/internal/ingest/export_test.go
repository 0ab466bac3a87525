package ingest

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
)

// section holds one point, as `influx_inspect export` writes it. All are of one series and one time.
func section(database, policy string, value int) string {
	return fmt.Sprintf("# CONTEXT-DATABASE:%s\n# CONTEXT-RETENTION-POLICY:%s\n# writing tsm data\nm f=%d 1\n", database, policy, value)
}

func TestNoSectionOfAnExportOverwritesAnother(t *testing.T) {
	t.Parallel()
	const head = "# INFLUXDB EXPORT: 1677-09-21T00:12:43Z - 2262-04-11T23:47:16Z\n# DDL\nCREATE DATABASE prod WITH NAME autogen\n# DML\n"
	prod, hourly, test := section("prod", "autogen", 1), section("prod", "hourly", 2), section("test", "autogen", 4)
	for _, c := range []struct {
		name, target, text string
		status             int
		sum                float64
		origin             string
	}{
		{"one section", "/write?db=prod", head + prod, 204, 1, "bucket=prod"},
		{"its log after its files", "/write?db=prod", head + prod + section("prod", "autogen", 8), 204, 8, "bucket=prod"},
		{"one section under a new name", "/api/v2/write?bucket=new", head + prod, 204, 1, "bucket=new"},
		{"one section and no name", "/api/v2/write?org=o", head + hourly, 204, 2, "bucket=prod%2Fhourly&org=o"},
		{"an empty section beside it", "/write?db=new", prod + "# CONTEXT-DATABASE:test\n", 204, 1, "bucket=new"},
		{"the first of three", "/write?db=prod", head + prod + hourly + test, 400, 1, "bucket=prod"},
		{"the second of three", "/write?db=prod&rp=hourly", head + prod + hourly + test, 400, 2, "bucket=prod%2Fhourly"},
		{"the second, in version 2", "/api/v2/write?org=o&bucket=prod/hourly", head + prod + hourly + test, 400, 2, "bucket=prod%2Fhourly&org=o"},
		{"the last, in version 3", "/api/v3/write_lp?db=test&precision=ns", head + prod + test + hourly, 400, 4, "bucket=test"},
		{"none of them", "/write?db=new", head + prod + test, 400, 0, ""},
		{"no name for several", "/write", head + prod + test, 400, 0, ""},
		{"all or nothing", "/write?db=prod&accept_partial=false", head + prod + test, 400, 0, ""},
		{"a piece that begins within a section", "/write?db=prod", "m f=1 1\n" + test, 400, 1, "bucket=prod"},
		{"a piece that begins within a heading", "/write?db=prod", "m f=1 1\n# CONTEXT-RETENTION-POLICY:hourly\nm f=2 1\n", 400, 1, "bucket=prod"},
		{"CRLF and spaces", "/write?db=prod", strings.NewReplacer("\n", "\r\n", "E:", "E: ").Replace(head + prod + test), 400, 1, "bucket=prod"},
		{"a heading inside a string", "/write?db=prod", "m s=\"\n# CONTEXT-DATABASE:test\n\" 1\nm f=1 1", 204, 1, "bucket=prod"},
	} {
		n := newFakeNode()
		reply := n.PostTo(c.target, c.text)
		if sum := n.Total(t, "m", "f").Sum; reply.Code != c.status || sum != c.sum || n.Origins["m"] != c.origin {
			t.Errorf("%s: %d %s, with the sum %v and the origin %q", c.name, reply.Code, reply.Body, sum, n.Origins["m"])
		}
		if reply.Code == http.StatusBadRequest && !strings.Contains(reply.Body.String(), "several buckets") {
			t.Errorf("%s: the answer does not name the cause: %s", c.name, reply.Body)
		}
	}
}

func TestAnExportThatNamesItsOwnBucketOverwritesNoOther(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, section("prod", "autogen", 1))
	if reply := n.Post(section("test", "autogen", 4)); reply.Code != http.StatusUnprocessableEntity || n.Total(t, "m", "f").Sum != 1 {
		t.Errorf("%d %s", reply.Code, reply.Body)
	}
}

func TestAnExportOfASecondPolicyGoesNowhereUnasked(t *testing.T) {
	n := newFakeNode()
	n.PostTo("/write?db=grid", section("grid", "autogen", 1))
	for _, target := range []string{"/write?db=grid", "/api/v2/write?bucket=grid", "/write?db=grid&rp=year"} {
		if reply := n.PostTo(target, section("grid", "year", 2)); reply.Code != http.StatusBadRequest || n.Total(t, "m", "f").Sum != 1 {
			t.Errorf("%s: %d %s", target, reply.Code, reply.Body)
		}
	}
	if reply := n.PostTo("/write?db=grid&rp=autogen", section("grid", "year", 2)); reply.Code != http.StatusNoContent {
		t.Errorf("into the default policy, by name: %d %s", reply.Code, reply.Body)
	}
}

func TestAnEmptyDatabaseOverwritesNoOther(t *testing.T) {
	n := newFakeNode()
	n.PostTo("/write?db=grid", "m f=1 1")
	if reply := n.PostTo("/write?db=&rp=", "m f=2 1"); reply.Code != http.StatusBadRequest || n.Total(t, "m", "f").Sum != 1 {
		t.Errorf("%d %s", reply.Code, reply.Body)
	}
}

func TestAPieceOfAnExportThatHasLostItsCommentsOverwritesNothing(t *testing.T) {
	n := newFakeNode()
	n.PostTo("/write?db=prod", section("prod", "autogen", 1))
	_, piece, _ := strings.Cut(section("test", "autogen", 4), "data\n")
	if reply := n.PostTo("/write", piece); reply.Code != http.StatusBadRequest || n.Total(t, "m", "f").Sum != 1 {
		t.Errorf("%d %s", reply.Code, reply.Body)
	}
}

func TestAPieceThatIsSentUnderAnotherBucketsNameCountsAsACorrection(t *testing.T) {
	n := newFakeNode()
	n.PostTo("/write?db=prod", section("prod", "autogen", 1))
	_, piece, _ := strings.Cut(section("test", "autogen", 4), "data\n")
	n.PostTo("/write?db=prod", piece)
	var harm error
	if sum := n.Total(t, "m", "f").Sum; sum != 1 {
		harm = fmt.Errorf("the point of prod has become %v", sum)
	}
	known.Needs(t, known.RequestsMayLandLate, harm)
}

// The writer learns of the table's bucket only as it reserves the write's index.
func TestAWriteThatNamesNoBucketOverwritesNothingOnAWriterThatLags(t *testing.T) {
	n := newFakeNode()
	n.OnRecheck = func(context.Context) error {
		n.Origins["m"] = "bucket=prod"
		return nil
	}
	if reply := n.Post("m f=1 1\nother f=1 1"); reply.Code != http.StatusUnprocessableEntity || len(n.Files) != 1 || n.Files[0].Table != "other" {
		t.Errorf("%d %s, and the files %v", reply.Code, reply.Body, n.Files)
	}
}

func TestADamagedCommentLetsNoSectionOverwriteAnother(t *testing.T) {
	t.Parallel()
	prod, test := section("prod", "autogen", 1), section("test", "autogen", 4)
	for _, damaged := range []string{
		"skipped missing file: /wal/_00012.wal" + test, "\t" + test, "\uFEFF" + test, "#" + test, "# writing wal data" + test, `m s="cut` + test,
		strings.ToLower(test), strings.Replace(test, ":", " ", 1), strings.Replace(test, "\n", "", 1),
	} {
		n := newFakeNode()
		reply := n.PostTo("/write?db=prod", prod+damaged+section("prod", "autogen", 0)+"m g=1 1\n")
		if !strings.Contains(reply.Body.String(), "comment is damaged") || n.Total(t, "m", "g").Count != 1 {
			t.Errorf("%q: %d %s", damaged, reply.Code, reply.Body)
		}
		if n.PostTo("/write?db=prod", prod+damaged); n.Total(t, "m", "f").Sum != 1 {
			t.Errorf("%q has overwritten the point before it", damaged)
		}
	}
}

func TestARefusedStringThatQuotesAnExportCostsNoOtherLine(t *testing.T) {
	n := newFakeNode()
	if n.Post("logs level=oops,text=\"# CONTEXT-DATABASE:test\" 1\nm f=1 1"); n.Total(t, "m", "f").Count != 1 {
		t.Error("the second line was not saved")
	}
}
