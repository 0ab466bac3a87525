package tables

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Below level 4 a write's object does not say where it stands in the log, so after a restore its id is compared with the
// time of each delete. Where that would put an earlier delete last, the writer leaves an empty object that names the delete.

// OrderSlack is how far the time of an order may lag, as the log's clock moves in ticks.
const OrderSlack = time.Second

// Stamp names an order. It has the time too, since disks that are rolled back use an index twice.
type Stamp struct {
	Index uint64 `json:"index"`
	At    int64  `json:"at"`
}

// CloseDelete returns the last delete or drop of a file's time that came before the file was added at an index, if the
// file's id does not show that it did.
func (v *View) CloseDelete(file model.File, index uint64) (_ Stamp, found bool) {
	for order := range v.Orders() {
		if !time.Unix(0, order.At).After(file.ID.Timestamp().Add(-OrderSlack)) {
			break
		}
		rows := order.GetDelete()
		if order.Index > index || rows == nil && order.GetDrop() == nil {
			continue
		}
		span := model.AllTime()
		if rows != nil {
			span = WholeWindows(spans.Of(rows), v.Table(order.Table).Grain, true)
		}
		if v.Root(order.Table) == file.Table && span.Overlaps(file.Span) {
			return Stamp{order.Index, order.At}, true
		}
	}
	return Stamp{}, false
}

const afterInfix = ".after-"

// Mark returns the key of the object which says that another's write came after the order.
func (s Stamp) Mark(key string) string {
	return fmt.Sprintf("%s%s%d-%d", key, afterInfix, s.Index, s.At)
}

// CutMark is the reverse of Stamp.Mark.
func CutMark(mark string) (key string, s Stamp, found bool) {
	at := strings.LastIndex(mark, afterInfix)
	if at < 0 {
		return "", s, false
	}
	_, err := fmt.Sscanf(mark[at:], afterInfix+"%d-%d", &s.Index, &s.At)
	return mark[:at], s, err == nil
}
