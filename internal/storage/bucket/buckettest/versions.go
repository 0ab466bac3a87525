package buckettest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Versions is a small store with versions, in this process. It heeds no condition, and lists all in one page.
type Versions struct {
	bucket.Methods
	copies bucket.Copies

	mu      sync.Mutex
	objects map[string][]Version
	uploads int
}

// Version is one upload to a key.
type Version struct {
	Body string
	// ETag defaults to the MD5 of the body, and Modified to now.
	ETag     string
	Modified time.Time

	id string
}

// NewVersions returns an empty store.
func NewVersions() *Versions {
	v := &Versions{objects: map[string][]Version{}}
	v.Client, v.copies.Send = v, v.send
	return v
}

// Upload returns the alias under which the new version would be adopted now.
func (v *Versions) Upload(key string, version Version) model.Alias {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.uploads++
	version.id = fmt.Sprint("v", v.uploads)
	if version.ETag == "" {
		sum := bucket.NewMD5()
		sum.Write([]byte(version.Body))
		version.ETag = fmt.Sprintf("%x", sum.Sum(nil))
	}
	if version.Modified.IsZero() {
		version.Modified = time.Now()
	}
	v.objects[key] = slices.Insert(v.objects[key], 0, version)
	return model.Alias{Object: key, ID: model.NewID(), ETag: version.ETag, VersionID: version.id}
}

// Expire deletes one version.
func (v *Versions) Expire(alias model.Alias) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.objects[alias.Object] = slices.DeleteFunc(v.objects[alias.Object], func(version Version) bool { return version.id == alias.VersionID })
}

// Do implements bucket.Client.
func (v *Versions) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	return v.copies.Do(ctx, r)
}

// Time implements bucket.Client.
func (v *Versions) Time() time.Time { return time.Now() }

func (v *Versions) send(_ context.Context, r bucket.Request) (bucket.Reply, error) {
	switch r.Op {
	case bucket.Create, bucket.Swap:
		return bucket.Reply{ETag: v.Upload(r.Key, Version{Body: string(r.Body)}).ETag}, nil
	case bucket.Delete:
		for _, key := range r.Keys {
			alias, _ := model.ParseAlias(key)
			v.Expire(alias)
		}
		return bucket.Reply{}, nil
	case bucket.List:
		return v.list(r), nil
	default:
		return v.get(r)
	}
}

func (v *Versions) list(r bucket.Request) (reply bucket.Reply) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(v.objects)) {
		if all := v.objects[key]; len(all) > 0 && strings.HasPrefix(key, r.Key) && key > r.After {
			reply.Page = append(reply.Page, bucket.Object{Key: key, Size: int64(len(all[0].Body)), Modified: all[0].Modified, ETag: all[0].ETag})
		}
	}
	return reply
}

func (v *Versions) get(r bucket.Request) (bucket.Reply, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	alias, _ := model.ParseAlias(r.Key)
	for _, version := range v.objects[model.ObjectKey(r.Key)] {
		if alias.VersionID != "" && alias.VersionID != version.id {
			continue
		}
		if alias.ETag != "" && alias.ETag != version.ETag {
			return bucket.Reply{}, bucket.ErrReplaced
		}
		body := version.Body
		if r.Op == bucket.GetRange {
			body = body[r.Offset:min(r.Offset+r.Length, int64(len(body)))]
		}
		return bucket.Reply{Body: []byte(body), ETag: version.ETag, VersionID: version.id, Modified: version.Modified}, nil
	}
	return bucket.Reply{}, bucket.ErrNotFound
}
