package api

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// The headers of a read whose body has no place for its demands or its label, as is so for InfluxQL.
const (
	MaxStalenessHeader = "Keelson-Max-Staleness"
	MinIndexHeader     = "Keelson-Min-Index"
	// LinearizableHeader is both a demand and a label.
	LinearizableHeader = "Keelson-Linearizable"

	IndexHeader     = "Keelson-Index"
	TermHeader      = "Keelson-Term"
	StalenessHeader = "Keelson-Staleness"
	FreshAtHeader   = "Keelson-Fresh-At"
	// RefusedHeader holds the model.Reason of an error.
	RefusedHeader = "Keelson-Refused"
)

// KnowsHeader lists the features of a listing that its caller honours, with commas between them. A page that needs another is refused.
const KnowsHeader = "Keelson-Knows"

// StripingFeature is the striping of a pending delete.
const StripingFeature = "striping"

// SetFreshnessHeaders puts a read's demands on its request.
func SetFreshnessHeaders(header http.Header, fresh model.Freshness) {
	header.Set(LinearizableHeader, strconv.FormatBool(fresh.Linearizable))
	header.Set(MinIndexHeader, strconv.FormatUint(fresh.MinIndex, 10))
	if fresh.MaxStaleness != nil {
		header.Set(MaxStalenessHeader, inSeconds(*fresh.MaxStaleness))
	}
}

// ParseFreshnessHeaders is the inverse of SetFreshnessHeaders. A header that is absent demands nothing.
func ParseFreshnessHeaders(header http.Header) (fresh model.Freshness, err error) {
	malformed := func(name, example string) error {
		return model.Refuse(model.Invalid, "the header %s is %.80q, and should be like %s", name, header.Get(name), example)
	}
	if text := header.Get(LinearizableHeader); text != "" {
		if fresh.Linearizable, err = strconv.ParseBool(text); err != nil {
			return fresh, malformed(LinearizableHeader, "true")
		}
	}
	if text := header.Get(MinIndexHeader); text != "" {
		if fresh.MinIndex, err = strconv.ParseUint(text, 10, 64); err != nil {
			return fresh, malformed(MinIndexHeader, "1234")
		}
	}
	if text := header.Get(MaxStalenessHeader); text != "" {
		limit, err := time.ParseDuration(strings.ReplaceAll(text, " ", ""))
		if fresh.MaxStaleness = &limit; err != nil || limit < 0 {
			return fresh, malformed(MaxStalenessHeader, "30s")
		}
	}
	return fresh, nil
}

// SetReadHeaders puts a read's label on its response.
func SetReadHeaders(header http.Header, read model.Read) {
	header.Set(IndexHeader, strconv.FormatUint(read.Index, 10))
	header.Set(TermHeader, strconv.FormatUint(read.Term, 10))
	header.Set(LinearizableHeader, strconv.FormatBool(read.Linearizable))
	if read.Staleness == model.UnknownStaleness {
		header.Set(StalenessHeader, "unknown")
	} else {
		header.Set(StalenessHeader, inSeconds(read.Staleness))
	}
	if !read.FreshAt.IsZero() {
		header.Set(FreshAtHeader, read.FreshAt.Format(time.RFC3339Nano))
	}
}

// ParseReadHeaders is the inverse of SetReadHeaders. What it cannot parse claims nothing.
func ParseReadHeaders(header http.Header) (read model.Read) {
	read.Index, _ = strconv.ParseUint(header.Get(IndexHeader), 10, 64)
	read.Term, _ = strconv.ParseUint(header.Get(TermHeader), 10, 64)
	read.Linearizable, _ = strconv.ParseBool(header.Get(LinearizableHeader))
	read.FreshAt, _ = time.Parse(time.RFC3339Nano, header.Get(FreshAtHeader))
	read.Staleness = model.UnknownStaleness
	if staleness, err := time.ParseDuration(header.Get(StalenessHeader)); err == nil {
		read.Staleness = staleness
	}
	return read
}

// inSeconds spells a duration as the API's JSON does.
func inSeconds(d time.Duration) string {
	return strconv.FormatFloat(float64(d)/float64(time.Second), 'f', -1, 64) + "s"
}
