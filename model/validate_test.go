package model_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestValidateNamesTheCause(t *testing.T) {
	id := model.NewID()
	name := id.String()
	key := func(key string) func(*model.Change) { return func(c *model.Change) { c.Add[0].Key = key } }
	table := func(table string) func(*model.Change) { return func(c *model.Change) { c.Add[0].Table = table } }
	for _, test := range []struct {
		cause string // empty if the change is valid
		spoil func(*model.Change)
	}{
		{"", key(name)},
		{"", key("größe/..a/_keelson/" + name + " 1.parquet")},
		{"", table("wind speed \uFFFD")},
		{"key is empty", key("")},
		{"starts with a slash", key("/" + name)},
		{"Keelson's own", key("_keelson/" + name)},
		{`segment ".."`, key("a/../" + name)},
		{`segment "."`, key("./" + name)},
		{`segment ""`, key("a//" + name)},
		{`segment ""`, key(name + "/")},
		{"starts with the file's id", key(name + "/data.parquet")},
		{"starts with the file's id", key("8" + name[1:])},
		{"upper case", key(strings.ToLower(name))},
		{"not with the file's id", key(model.NewID().String())},
		{"U+000D", key(name + "\r")},
		{"U+FFFF", key(name + "\uFFFF")},
		{"limit is 768", key(name + strings.Repeat("x", model.MaxKeyBytes))},
		{"table is empty", table("")},
		{"U+FEFF", table("\uFEFFt")},
		{"U+0000", table("a\x00")},
		{"UTF-8", table("gr\xf6\xdfe")},
		{"limit is 255", table(strings.Repeat("x", 256))},
		{"shard", func(c *model.Change) { c.Add[0].Shard = "\x01" }},
		{"meta has 1025 bytes", func(c *model.Change) { c.Add[0].Meta = make([]byte, 1025) }},
		{"after maxTime", func(c *model.Change) { c.Add[0].Span.Min = 1 }},
		{"add[0]: the file has no id", func(c *model.Change) { c.Add[0].ID = model.ID{} }},
		{"the change has no id", func(c *model.Change) { c.ID = model.ID{} }},
		{"nothing", func(c *model.Change) { c.Add = nil }},
		{"add[1]: the change names file", func(c *model.Change) { c.Add = append(c.Add, c.Add[0]) }},
		{"remove[0]: the change names file", func(c *model.Change) { c.Remove = c.Add }},
		{"removes files takes no asOf", func(c *model.Change) { c.Remove, c.AsOf = c.Add, 1 }},
		{"remove[0]: table is empty", func(c *model.Change) { c.Remove = []model.File{{ID: c.ID}} }},
		{"limit is 20000", func(c *model.Change) { c.Remove = make([]model.File, model.MaxChangeFiles+1) }},
	} {
		change := model.Change{ID: model.NewID(), Add: []model.File{{ID: id, Key: name, Table: "t"}}}
		test.spoil(&change)
		err := change.Validate()
		refusal, refused := errors.AsType[*model.Refusal](err)
		if test.cause == "" && err != nil || test.cause != "" && (!refused || refusal.Reason != model.Invalid || !strings.Contains(err.Error(), test.cause)) {
			t.Errorf("got %v, want the cause %q", err, test.cause)
		}
	}
}
