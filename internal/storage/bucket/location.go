package bucket

import (
	"fmt"
	"io/fs"
	"regexp"
	"strings"
)

// Location names a bucket and the part of it that a cluster owns.
type Location struct {
	Bucket string
	// Prefix is empty or ends in a slash, so that the cluster at "a" never lists "ab".
	Prefix string
}

var bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// CheckName reports whether S3 would accept name for a bucket.
func CheckName(name string) error {
	if !bucketName.MatchString(name) {
		return fmt.Errorf("bucket name %q must be 3 to 63 lower-case letters, digits, dots or hyphens", name)
	}
	return nil
}

// ParseLocation reads s3://BUCKET or s3://BUCKET/PREFIX. As in the AWS CLI, the prefix is literal
// text and is not percent-decoded.
func ParseLocation(text string) (Location, error) {
	scheme, rest, _ := strings.Cut(strings.TrimSpace(text), "://")
	if !strings.EqualFold(scheme, "s3") {
		return Location{}, fmt.Errorf("bucket %q must have the form s3://BUCKET/PREFIX", text)
	}
	name, prefix, _ := strings.Cut(rest, "/")
	if err := CheckName(name); err != nil {
		return Location{}, err
	}
	if prefix == "" {
		return Location{Bucket: name}, nil
	}
	prefix = strings.TrimSuffix(prefix, "/")
	if prefix == "." || !fs.ValidPath(prefix) {
		return Location{}, fmt.Errorf(`the prefix of bucket %q has an empty, "." or ".." segment`, text)
	}
	if err := checkKey("", prefix); err != nil {
		return Location{}, fmt.Errorf("bucket prefix: %w", err)
	}
	return Location{Bucket: name, Prefix: prefix + "/"}, nil
}

func (l Location) String() string {
	return "s3://" + l.Bucket + "/" + l.Prefix
}

// Overlaps reports whether one of two locations in the same store holds the other.
func (l Location) Overlaps(other Location) bool {
	return l.Bucket == other.Bucket && (strings.HasPrefix(l.Prefix, other.Prefix) || strings.HasPrefix(other.Prefix, l.Prefix))
}

// IsNamedBy reports whether the text of a Place has this location, at whichever endpoint.
func (l Location) IsNamedBy(place string) bool {
	return place == l.String() || strings.HasPrefix(place, l.String()+" at ")
}

// Place is a Location as one node reaches it. Two endpoints may lead to one store, or to two.
type Place struct {
	Location
	// Endpoint is empty for Amazon S3.
	Endpoint string
}

func (p Place) String() string {
	if p.Endpoint == "" {
		return p.Location.String()
	}
	return p.Location.String() + " at " + p.Endpoint
}
