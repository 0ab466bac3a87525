package ingest

import (
	"net/url"
	"strings"

	"github.com/tidewell-grid/keelson/model"
)

// origin is the InfluxDB bucket that a write names, spelled as version 2's parameters, or empty.
//
// InfluxDB keeps its buckets apart, and Keelson has one table for a measurement. A point from staging
// would overwrite production's, so a table takes points from the first bucket that is named for it, and
// from no other. A write that names none could be of any.
type origin string

// newOrigin spells a database and a retention policy as InfluxDB maps them to a bucket.
func newOrigin(org, bucket, retentionPolicy string) (origin, error) {
	if bucket == "" {
		return "", nil
	}
	bucket = strings.TrimSuffix(strings.TrimSuffix(bucket+"/"+retentionPolicy, "/"), "/")
	parameters := url.Values{"bucket": {strings.TrimSuffix(bucket, "/autogen")}}
	if org != "" {
		parameters.Set("org", org)
	}
	spelled := parameters.Encode()
	if len(spelled) > model.MaxOriginBytes {
		return "", model.Refuse(model.Invalid, "the names of the bucket and the organisation take %d bytes; the limit is %d", len(spelled), model.MaxOriginBytes)
	}
	return origin(spelled), nil
}

// isBucket tells those that newOrigin spells from what else a table may have, such as the copy of a rollup.
func (o origin) isBucket() bool { return strings.HasPrefix(string(o), "bucket=") }

// agrees reports whether nothing that both name differs. Only version 2 has organisations.
func (o origin) agrees(other origin) bool {
	a, b := string(min(o, other)), string(max(o, other))
	return a == "" || a == b || strings.HasPrefix(b, a+"&")
}

// admits reports whether a table of this origin takes a write of another.
func (o origin) admits(write origin) bool { return o.agrees(write) && (write != "" || !o.isBucket()) }
