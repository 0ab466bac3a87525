package ingest

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// A request is of one bucket, or its points could overwrite each other across buckets. An InfluxDB export
// may hold several, each in a section of its own.

// followExport fits a request to the sections that its text has been found to have, and reports whether the
// text must be read again. Of several sections, only those of the request's bucket are taken. A sole one goes
// into the bucket that the request names, as it does in InfluxDB 2, or else names the bucket itself.
func followExport(batch points.Batch, parser *points.Parser, o *options) (again bool, err error) {
	switch {
	case batch.Mixed && parser.SectionDoor == nil:
		parser.SectionDoor = o.admitSection
		return true, nil
	case !batch.Mixed && o.origin == "" && batch.Section.Database != "":
		o.origin, err = o.originOf(batch.Section)
		return true, err
	case !batch.Mixed && o.leavesPolicyOpen(batch.Section):
		return false, model.Refuse(model.Invalid, "nothing was saved: this export is of the retention policy %.60q, whose points could overwrite those of the default one: "+
			"say where they go with rp, or as bucket=DB/RP, where autogen is the default", batch.Section.RetentionPolicy)
	}
	return false, nil
}

// leavesPolicyOpen reports whether a section is of a retention policy of its own, and the request names only a database.
func (o options) leavesPolicyOpen(section points.Section) bool {
	return cmp.Or(section.RetentionPolicy, "autogen") != "autogen" && o.bucket != "" && o.policy == "" && !strings.Contains(o.bucket, "/")
}

func (o options) originOf(section points.Section) (origin, error) {
	if section == (points.Section{}) {
		return o.origin, nil
	}
	database, _, _ := strings.Cut(o.bucket, "/")
	return newOrigin(o.org, cmp.Or(section.Database, database), section.RetentionPolicy)
}

func (o options) admitSection(section points.Section) error {
	if named, err := o.originOf(section); err != nil || named == o.origin {
		return err
	}
	return fmt.Errorf("this export holds several buckets, and a request loads only the one that it names: this line is of the database %.60q "+
		"and the retention policy %.60q, which you can name with db and rp, or as bucket=DB/RP", section.Database, section.RetentionPolicy)
}
