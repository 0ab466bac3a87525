package adoption

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

func TestNoPartOfATableWithALogIsAdopted(t *testing.T) {
	for _, log := range []string{"_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/00001-c.metadata.json", "metadata/snap-1.avro"} {
		for _, table := range []string{"old/sensor_data", "old/wind.parquet"} {
			file := table + "/data/site=a/f.parquet"
			for _, prefix := range []string{"", "old/", asFolder(table), table + "/data/", table + "/data/site=a/", file} {
				r := newRig(t, 1)
				r.upload(table+"/"+log, "{}")
				r.upload(file, "1")
				a, refused := r.adoption(false), 0
				a.Prefix = prefix
				err := a.Run(t.Context(), func(batch *api.AdoptResponse) error {
					refused += len(batch.Refused)
					return nil
				})
				isTables := func(f model.File) bool { return model.ObjectKey(f.Key) == file }
				if err == nil && (refused == 0 || len(r.files()) != 1) || slices.ContainsFunc(r.files(), isTables) {
					t.Errorf("%q with %s: got %v, %d refusals and the files %v", prefix, log, err, refused, r.files())
				}
			}
		}
	}
}

func TestOnlyTheFilesThatSparkHasCommittedAreAdopted(t *testing.T) {
	r := newRig(t, 0)
	for key, body := range map[string]string{
		"job/_committed_1": `{"added":["part-tid-1-a"],"removed":[]}`, "job/part-tid-1-a": "1",
		"job/_committed_2": `{"added":["part-tid-2-a"],"removed":["part-tid-1-a"]}`, "job/part-tid-2-a": "100", "job/part-tid-2-b": "1",
		"job/_started_3": "", "job/part-tid-3-a": "1", "job/part-tid-4-a": "1",
		"stream/_spark_metadata/0": "v1\n" + `{"path":"s3a://b/stream/day=1/part-a","action":"add"}`, "stream/day=1/part-a": "100", "stream/day=1/part-b": "1",
		"torn/_committed_5": `{"added":["part-tid-5-a"`, "torn/part-tid-5-a": "1",
	} {
		r.upload("old/"+key, body)
	}
	within := r.adoption(false)
	within.Prefix = "old/stream/day=1/"
	if err := within.Run(t.Context(), func(*api.AdoptResponse) error { return nil }); err != nil {
		t.Fatal(err)
	}
	r.expect(false, 1, 1, "no list of Spark's", "cannot be read")
	for _, file := range r.files() {
		if file.Span.Min != 100 {
			t.Errorf("%s was adopted", model.ObjectKey(file.Key))
		}
	}
}

func TestAStreamsLogHidesNoFileOfAnotherJobBeneathIt(t *testing.T) {
	r := newRig(t, 0)
	adds := func(name string) string { return "v1\n" + `{"path":"s3a://b/` + name + `","action":"add"}` }
	for key, body := range map[string]string{
		"_spark_metadata/0": adds("part-a"), "day=1/_committed_vacuum1": "{}", "day=1/part-a": "100", "day=2/part-b": "1",
		"v2/_spark_metadata/0": adds("part-c"), "v2/part-c": "100", "v2/part-d": "1",
		"v=3/_spark_metadata/0": adds("part-e"), "v=3/day=1/part-e": "100", "v=3/day=1/part-f": "1",
		"v=4/_committed_1": `{"added":["part-tid-1-a"]}`, "v=4/part-tid-1-a": "100", "v=4/part-tid-1-b": "1",
		"v=5/_delta_log/0.json": "{}", "v=5/part-g": "1",
		"batch/day=1/part-h": "100",
	} {
		r.upload("old/"+key, body)
	}
	r.expect(false, 5, 0, "Delta Lake")
	for _, file := range r.files() {
		if file.Span.Min != 100 {
			t.Errorf("%s was adopted", model.ObjectKey(file.Key))
		}
	}
}

func TestAFileThatSparkHasReplacedIsNotCountedBesideItsSuccessor(t *testing.T) {
	const named = `removed "old/part-tid-1-a"`
	r := newRig(t, 0)
	r.upload("old/part-tid-1-a", "0")
	r.upload("old/_committed_1", `{"added":["part-tid-1-a"]}`)
	r.expect(false, 1, 0)
	r.upload("old/part-tid-2-a", "0")
	r.upload("old/_committed_2", `{"added":["part-tid-2-a"],"removed":["part-tid-1-a"]}`)
	r.expect(false, 0, 0, named, named)
	r.rewrite()
	if err := r.store.Delete(t.Context(), []string{"old/part-tid-1-a"}); err != nil {
		t.Fatal(err)
	}
	r.expect(false, 0, 0, named)
	r.drop()
	r.expect(false, 1, 0)
}

func TestAReplacementInAnotherPartitionWaitsUntilTheOldRowsAreDeleted(t *testing.T) {
	r := newRig(t, 0)
	r.upload("old/site=a/part-tid-1-a", "0")
	r.upload("old/site=a/_committed_1", `{"added":["part-tid-1-a"]}`)
	r.expect(false, 1, 0)
	r.upload("old/site=a/_committed_2", `{"removed":["part-tid-1-a"]}`)
	r.upload("old/site=b/part-tid-3-a", "0")
	r.upload("old/site=b/_committed_3", `{"added":["part-tid-3-a"]}`)
	r.expect(false, 0, 0, "count twice", "count twice")
	r.erase()
	r.expect(false, 1, 0)
}
