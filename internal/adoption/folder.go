package adoption

import (
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// ParsePrefix returns the start of the keys that an operator means, relative to the cluster's place. Unless it names one
// Parquet file it is a folder, so that "old/wind" leaves "old/wind2" alone.
func ParsePrefix(typed string, cluster bucket.Location) (string, error) {
	prefix := strings.TrimPrefix(strings.TrimPrefix(typed, "./"), "/")
	if scheme, rest, isURL := strings.Cut(typed, "://"); isURL && (scheme == "s3" || scheme == "s3a") {
		var within bool
		own := cluster.Bucket + "/" + cluster.Prefix
		if prefix, within = strings.CutPrefix(asFolder(rest), own); !within {
			return "", model.Refuse(model.Invalid, "%q is not within the cluster's own prefix, s3://%s", typed, own)
		}
	}
	switch {
	case typed == "":
		return "", model.Refuse(model.Invalid, `the prefix is empty; "/" stands for all of the cluster's own`)
	case strings.HasPrefix(asFolder(prefix), model.OwnPrefix):
		return "", model.Refuse(model.Invalid, "%s is Keelson's own", model.OwnPrefix)
	}
	return asFolder(prefix), nil
}

func asFolder(prefix string) string {
	if prefix == "" || strings.HasSuffix(prefix, "/") || strings.HasSuffix(prefix, ".parquet") {
		return prefix
	}
	return prefix + "/"
}

// holdsNoRows goes by the convention of Hadoop, which Spark and pyarrow keep: a name that starts with "_" or "." is no
// data, such as _SUCCESS, a checksum, or the folder of a job that has not finished. An empty object marks a folder.
func holdsNoRows(o bucket.Object, prefix string) bool {
	rest := o.Key[len(prefix):]
	if strings.HasSuffix(prefix, ".parquet") && rest != "" && rest[0] != '/' { // It is a neighbour of the file that was named.
		return true
	}
	hidden := func(name string) bool {
		return strings.HasPrefix(name, ".") || strings.HasPrefix(name, "_") && !strings.Contains(name, "=")
	}
	return slices.ContainsFunc(strings.Split(rest, "/"), hidden) || o.Size == 0 && !strings.HasSuffix(o.Key, ".parquet")
}
