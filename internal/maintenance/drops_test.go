package maintenance

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// spanDoubter finds that the original "wrong" has rows beyond its span.
type spanDoubter struct{ toy }

func (spanDoubter) DoubtsSpan(file *model.File) bool { return model.IsAlias(file.Key) }

func (spanDoubter) CheckSpan(_ context.Context, _ model.Objects, file *model.File) error {
	if model.ObjectKey(file.Key) == "wrong" {
		return errors.New("it has a later time")
	}
	return nil
}

func TestRetentionDropsNoFileByASpanThatIsWrong(t *testing.T) {
	dropBySpans(t, func(c *cluster) { c.retain("raw", time.Hour) })
}

func TestADeleteDropsNoFileByASpanThatIsWrong(t *testing.T) {
	dropBySpans(t, func(c *cluster) { c.delete("raw", model.Span{Max: time.Now().UnixNano()}, "") })
}

func dropBySpans(t *testing.T, order func(*cluster)) {
	scenario(t, func(c *cluster) {
		old := time.Now().Add(-5 * time.Hour).UnixNano()
		change := model.Change{ID: model.NewID(), AsOf: c.view().Position().Index}
		for _, key := range []string{"right", "wrong"} {
			_, err := c.store.Create(c.ctx, key, []byte("rows"))
			c.check(err)
			alias := model.Alias{Object: key, ID: model.NewID(), ETag: "e", Owned: true}
			change.Add = append(change.Add, model.File{ID: alias.ID, Key: alias.Key(), Table: "raw", Span: model.Span{Min: old, Max: old}, Rows: 1, Bytes: 4})
		}
		_, err := c.apply(state.EncodeCommit(change))
		c.check(err)
		order(c)
		c.elect(func(n *node) { n.executor = spanDoubter{} })
		time.Sleep(5 * time.Minute)
		c.equal("the files that are left", len(c.files("raw")), 1)
		c.equal("the size of the wrong one", c.size("wrong"), 4)
		c.equal("it is named", len(c.setbacks()) > 0, true)

		c.delete("raw", model.AllTime(), "")
		c.until("a delete of all time takes it", time.Hour, func() bool { return len(c.files("raw")) == 0 })
	})
}
