package e2e_test

import (
	"context"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

// secondBucket is what the pages call the one in a second region.
const secondBucket = "s3://example-standby"

func TestTheTranscriptsOfTheStandbyAreTrueOnSeaweedFS(t *testing.T) {
	need.Long(t)
	t.Parallel()
	seaweed := buckettest.SeaweedFS(t)
	for _, name := range []string{"standby.md", "lost-region.md", "move-the-bucket.md"} {
		t.Run(name, func(t *testing.T) {
			page, err := os.ReadFile(path.Join("../docs/operating", name))
			if err != nil {
				t.Fatal(err)
			}
			store := &local.Store{
				URL: seaweed.Endpoint, Name: strings.TrimPrefix(seaweed.URL, "s3://"), Prefix: name + "/first",
				AccessKey: seaweed.Credentials.AccessKeyID, SecretKey: seaweed.Credentials.SecretAccessKey, Region: "us-east-1",
			}
			(&stage{cluster: cluster{t: t}, page: string(page), store: store}).perform(scenes["operating/"+name])
		})
	}
}

func (s *stage) openBesideASecondBucket() {
	s.openWith(local.Config{Writers: 3, Store: s.store, BucketFlags: []string{"--create", "keelson,second"}})
	s.write("wind", newYear)
	s.second = s.Store
	if s.store == nil {
		s.second.Name = "second"
	} else {
		s.second.Prefix = path.Join(path.Dir(s.Store.Prefix), "second")
	}
	s.actual = append(s.actual, secondBucket, s.second.Location())
}

func (s *stage) openWithStandby() {
	s.openBesideASecondBucket()
	s.run("keelson standby add north s3://example-standby/keelson --yes").expect(s.t, 0)
	s.run("keelson mirror --bucket s3://example-bucket/keelson --to s3://example-standby/keelson 2>mirror.log &")
	s.eventually("the standby is whole", func(context.Context) error { return s.try("standby").is(0, "up to index") })
}

func (s *stage) loseTheRegion() {
	s.kill("writer-1", "writer-2", "writer-3")
	s.empty(s.objects())
}

func (s *stage) startOnTheStandby() {
	store := s.second
	store.Prefix = path.Join(store.Prefix, "keelson")
	north := start(s.t, local.Config{Writers: 3, Store: &store})
	s.shell.run("export KEELSON_URL=" + strings.Join(local.URLs(north.Nodes()), ","))
}
