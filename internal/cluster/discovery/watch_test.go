package discovery_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWriterUsesABucketIfItsWitnessNamesItOrChanges(t *testing.T) {
	type witnesses = []discovery.Witness
	original := discovery.Witness{Writer: 1, Address: "a", Bucket: "there"}
	for _, tc := range []struct {
		name   string
		second discovery.Witness
		want   bool
	}{
		{"a copy", original, false},
		{"another endpoint", discovery.Witness{Writer: 1, Address: "a", Bucket: "there", Count: 1}, true},
		{"this place", discovery.Witness{Writer: 1, Address: "a", Bucket: "here"}, true},
		{"a clone of its directory", discovery.Witness{Writer: 1, Address: "b", Bucket: "here"}, false},
		{"another writer", discovery.Witness{Writer: 2, Address: "a", Bucket: "here"}, false},
	} {
		users := discovery.Users{}.After(witnesses{original}, "here").After(witnesses{tc.second}, "here")
		if got := users.Has(original.Member()); got != tc.want {
			t.Errorf("%s: got %v", tc.name, got)
		}
	}
}

func TestOnlyRepeatedProgressShowsThatAClusterSaves(t *testing.T) {
	var pace discovery.Pace
	for _, look := range []struct {
		name    string
		indexes []uint64
		want    bool
	}{
		{"the first look", []uint64{1, 5, 9}, false},
		{"one catches up", []uint64{3, 5, 9}, false},
		{"and goes on", []uint64{8, 5, 9}, false},
		{"one applies the end of its log", []uint64{8, 11, 9}, false},
		{"so does another", []uint64{12, 11, 9}, false},
		{"nothing moves", []uint64{12, 11, 9}, false},
		{"a change is saved", []uint64{13, 11, 9}, true},
	} {
		var witnesses []discovery.Witness
		for boot, index := range look.indexes {
			witnesses = append(witnesses, discovery.Witness{Boot: uint64(boot), Progress: discovery.Progress{Commit: model.Position{Index: index, Term: 1}}})
		}
		if got := pace.Saving(witnesses); got != look.want {
			t.Fatalf("%s: got %v", look.name, got)
		}
	}
}
