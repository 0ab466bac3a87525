package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// Exported describes a table that was written whole.
type Exported struct {
	Read model.Read
	// Warning says what the table leaves out, or gives otherwise than was asked.
	Warning string
}

// Export writes the rows of one statement of InfluxQL as api.CSV or api.Parquet. It tries again only until the first byte
// has come. It returns an error unless the node has marked the end, and what it has written is then not the whole table.
func (c *Client) Export(ctx context.Context, statement, media string, fresh model.Freshness, to io.Writer) (exported Exported, _ error) {
	var broken error
	err := c.try(ctx, fresh.MinIndex, func(ctx context.Context) error {
		asked, mark := time.Now(), rand.Text()
		response, err := c.postQuery(ctx, statement, http.Header{"Accept": {media}, api.EndMarkHeader: {mark}}, fresh)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			_, err := parseInfluxResponse(response)
			return err
		}
		if !strings.HasPrefix(response.Header.Get("Content-Type"), media) {
			return model.Refuse(model.Invalid, "the node cannot answer in %s: upgrade it", media)
		}
		if response.Header.Get(api.EndMarkHeader) != mark {
			return model.Refuse(model.Invalid, "the node would not mark the table's end, so a cut one could pass for whole: upgrade it, or have its proxy pass on the header %s", api.EndMarkHeader)
		}
		exported = Exported{Read: api.ParseReadHeaders(response.Header), Warning: response.Header.Get(api.WarningHeader)}
		if err := c.checkFresh(ctx, exported.Read, fresh.MaxStaleness, asked); err != nil {
			return err
		}
		broken = copyTable(to, response.Body, mark)
		return nil
	})
	if err != nil {
		return Exported{}, err
	}
	return exported, broken
}

// copyTable copies all but the mark, which must end the body. It returns the node's own reason for breaking off, if it has given one.
func copyTable(to io.Writer, from io.Reader, mark string) error {
	end := tail{to: to}
	_, err := io.Copy(&end, from)
	if last, marked := bytes.CutSuffix(end.kept, []byte(mark)); marked && err == nil {
		_, err := to.Write(last)
		return err
	}
	if _, reason, given := bytes.Cut(end.kept, []byte(api.BrokenOff)); given {
		return fmt.Errorf("the table broke off: %s", reason)
	}
	return fmt.Errorf("the table broke off: %w", cmp.Or(err, io.ErrUnexpectedEOF))
}

// tail passes on all that it is given but for the last bytes, which are enough to hold such a mark or reason.
type tail struct {
	to   io.Writer
	kept []byte
}

func (t *tail) Write(p []byte) (int, error) {
	t.kept = append(t.kept, p...)
	passed := max(0, len(t.kept)-len(api.BrokenOff)-api.MostReasonBytes)
	if _, err := t.to.Write(t.kept[:passed]); err != nil {
		return 0, err
	}
	t.kept = slices.Delete(t.kept, 0, passed)
	return len(p), nil
}
