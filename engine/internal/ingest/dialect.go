package ingest

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// dialect is what sets one version of InfluxDB's write API apart from the others.
type dialect struct {
	path string
	// bucket is the parameter that names what version 2 calls a bucket.
	bucket     string
	precisions map[string]time.Duration
	// closed is the status for sound lines that a table turns away, and busy for a writer that has no room.
	closed, busy int
	body         func(failure) errorBody
	// final ends the message of a 400.
	final string
}

var (
	// Telegraf drops a batch on any 4xx from version 1, even 429. The Java client ignores the status, and sends
	// a batch again for ever, and nothing behind it, unless the message has one of InfluxDB's phrases.
	version1 = dialect{
		"/write", "db", precisions(time.Nanosecond, map[string]time.Duration{"n": time.Nanosecond, "u": time.Microsecond, "µ": time.Microsecond, "m": time.Minute, "h": time.Hour}),
		http.StatusBadRequest, http.StatusServiceUnavailable, failure.inVersions1And3, "; do not send it again (as for InfluxDB's 'unable to parse')",
	}
	version2 = dialect{
		"/api/v2/write", "bucket", precisions(time.Nanosecond, map[string]time.Duration{}),
		http.StatusUnprocessableEntity, http.StatusTooManyRequests, failure.inVersion2, "",
	}
	version3 = dialect{
		"/api/v3/write_lp", "db", precisions(points.Guessed, map[string]time.Duration{
			"auto": points.Guessed, "nanosecond": time.Nanosecond, "microsecond": time.Microsecond, "millisecond": time.Millisecond, "second": time.Second,
		}),
		http.StatusBadRequest, http.StatusTooManyRequests, failure.inVersions1And3, "",
	}
)

// precisions adds the spellings that every version takes.
func precisions(unnamed time.Duration, own map[string]time.Duration) map[string]time.Duration {
	own[""], own["ns"], own["us"], own["ms"], own["s"] = unnamed, time.Nanosecond, time.Microsecond, time.Millisecond, time.Second
	return own
}

// options are the parameters of a write.
type options struct {
	precision time.Duration
	origin    origin
	// org, bucket and policy are the parameters from which the origin was made.
	org, bucket, policy string
	version1            bool
	// partial saves the good lines of a request that has others.
	partial bool
	// noSync answers without waiting for the archive.
	noSync bool
	// shares is set if the sender has only some of a table's series.
	shares bool
}

func (d *dialect) options(rawQuery string) (o options, err error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return o, model.Refuse(model.Invalid, "the parameters are malformed: %.100v", err)
	}
	var known bool
	if o.precision, known = d.precisions[strings.ToLower(query.Get("precision"))]; !known {
		return o, model.Refuse(model.Invalid, "precision %.20q is not one of ns, us, ms and s", query.Get("precision"))
	}
	if o.partial, err = truthOf(query, "accept_partial", true); err != nil {
		return o, err
	}
	if o.noSync, err = truthOf(query, "no_sync", false); err != nil {
		return o, err
	}
	o.org, o.bucket = cmp.Or(query.Get("org"), query.Get("orgID")), query.Get(d.bucket)
	o.policy, o.version1 = query.Get("rp"), d.path == version1.path
	o.origin, err = newOrigin(o.org, o.bucket, o.policy)
	return o, err
}

func truthOf(query url.Values, name string, unnamed bool) (bool, error) {
	truth, err := strconv.ParseBool(cmp.Or(query.Get(name), strconv.FormatBool(unnamed)))
	if err != nil {
		return false, model.Refuse(model.Invalid, "%s %.20q is neither true nor false", name, query.Get(name))
	}
	return truth, nil
}
