package bucket

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Versions shows what a store may keep of the objects that have been deleted, or take again.
type Versions interface {
	// KeepsVersions reports whether the store has given a version id. It sends nothing.
	KeepsVersions() bool
	// TakesLateUploads reports whether it accepts a signature that has expired.
	TakesLateUploads(ctx context.Context) bool
	// OldestDeletion reads one page of the versions under a prefix, behind a key. It returns the earliest time at which one of them
	// was deleted or replaced, or zero if all are current, and the key behind which the next page lies, or "" if there is none.
	OldestDeletion(ctx context.Context, prefix, after string) (at time.Time, next string, err error)
}

// KeepsVersions implements Versions.
func (s *S3) KeepsVersions() bool { return s.versions.versioned.Load() }

// OldestDeletion implements Versions.
func (s *S3) OldestDeletion(ctx context.Context, prefix, after string) (time.Time, string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	in := &s3.ListObjectVersionsInput{Bucket: &s.location.Bucket, Prefix: s.absolute(prefix)}
	if after != "" {
		in.KeyMarker = s.absolute(after)
	}
	page, err := s.client.ListObjectVersions(ctx, in, s.patiently)
	if err != nil {
		return time.Time{}, "", fmt.Errorf("list the versions of %s: %w", prefix, classify(err))
	}
	next := ""
	if aws.ToBool(page.IsTruncated) {
		next = strings.TrimPrefix(lastWholeKey(page), s.location.Prefix)
	}
	return oldestDeletion(page), next, nil
}

// lastWholeKey is for a page that may end among the versions of one key. The next page then begins with all of those.
func lastWholeKey(page *s3.ListObjectVersionsOutput) string {
	cut, last := aws.ToString(page.NextKeyMarker), ""
	for _, v := range page.Versions {
		if key := aws.ToString(v.Key); key != cut {
			last = key
		}
	}
	if last == "" {
		return cut
	}
	return last
}

// oldestDeletion goes by what followed each old version, since a version bears only the time at which it was written.
func oldestDeletion(page *s3.ListObjectVersionsOutput) (oldest time.Time) {
	written := map[string][]time.Time{}
	for _, v := range page.Versions {
		written[aws.ToString(v.Key)] = append(written[aws.ToString(v.Key)], aws.ToTime(v.LastModified))
	}
	deleted := map[string]bool{} // SeaweedFS calls a version with no id the latest, even beneath a marker.
	for _, marker := range page.DeleteMarkers {
		if aws.ToBool(marker.IsLatest) {
			deleted[aws.ToString(marker.Key)] = true
		}
		written[aws.ToString(marker.Key)] = append(written[aws.ToString(marker.Key)], aws.ToTime(marker.LastModified))
	}
	for _, v := range page.Versions {
		if aws.ToBool(v.IsLatest) && !deleted[aws.ToString(v.Key)] || aws.ToInt64(v.Size) == 0 {
			continue
		}
		times := written[aws.ToString(v.Key)]
		slices.SortFunc(times, time.Time.Compare)
		own, _ := slices.BinarySearchFunc(times, aws.ToTime(v.LastModified), time.Time.Compare)
		if ended := times[min(own+1, len(times)-1)]; oldest.IsZero() || ended.Before(oldest) {
			oldest = ended
		}
	}
	return oldest
}
