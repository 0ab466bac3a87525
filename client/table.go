package client

import (
	"bytes"
	"context"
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
// has come. If it returns an error, what it has written is not the whole table.
func (c *Client) Export(ctx context.Context, statement, media string, fresh model.Freshness, to io.Writer) (exported Exported, _ error) {
	var broken error
	err := c.try(ctx, fresh.MinIndex, func(ctx context.Context) error {
		asked := time.Now()
		response, err := c.postQuery(ctx, statement, media, fresh)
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
		exported = Exported{Read: api.ParseReadHeaders(response.Header), Warning: response.Header.Get(api.WarningHeader)}
		if err := c.checkFresh(ctx, exported.Read, fresh.MaxStaleness, asked); err != nil {
			return err
		}
		broken = copyTable(to, response.Body)
		return nil
	})
	if err != nil {
		return Exported{}, err
	}
	return exported, broken
}

// copyTable returns the node's own reason for breaking off, if it has given one.
func copyTable(to io.Writer, from io.Reader) error {
	var end tail
	_, err := io.Copy(io.MultiWriter(to, &end), from)
	if err == nil {
		return nil
	}
	if _, reason, given := bytes.Cut(end, []byte(api.BrokenOff)); given {
		return fmt.Errorf("the table broke off: %s", reason)
	}
	return fmt.Errorf("the table broke off: %w", err)
}

// tail keeps enough of the last bytes that it is given to hold such a reason.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	const kept = len(api.BrokenOff) + api.MostReasonBytes
	*t = append(*t, p[max(0, len(p)-kept):]...)
	*t = slices.Delete(*t, 0, max(0, len(*t)-kept))
	return len(p), nil
}
