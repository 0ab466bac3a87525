package ingest

import "github.com/tidewell-grid/keelson/engine/internal/points"

const (
	// A column takes about columnBytes until it is saved, and as few as 4 in the text.
	columnBytes = 500
	// requestColumns is as many as a flush can encode in time.
	requestColumns = 1 << 20
	// freeColumns are paid for by requestBytes.
	freeColumns = 16
	// A flush holds a string as a page, as a compressed page and in a file, which takes encodedPerByte more than
	// its text was charged. The first freeTextBytes fit in the buffers that encoders keep.
	encodedPerByte, freeTextBytes = 2, 256 << 10
)

// columnCharge is what one request has been charged for its columns.
type columnCharge struct {
	held    *account
	columns int
	// text is the length of their strings and of their tags' values.
	text  int
	bytes int64
}

func (c *columnCharge) widen(columns int) error {
	if c.columns += columns; c.columns > requestColumns {
		return errNeedsParts
	}
	return c.settle()
}

func (c *columnCharge) addTexts(tables map[string]*points.Pile) error {
	for _, pile := range tables {
		c.text += pile.TextBytes()
	}
	return c.settle()
}

// reset gives up the charge for an earlier batch.
func (c *columnCharge) reset() {
	c.columns, c.text = 0, 0
	_ = c.settle() // Only a charge that grows can fail.
}

func (c *columnCharge) settle() error {
	bytes := int64(max(0, c.columns-freeColumns)*columnBytes + max(0, c.text-freeTextBytes)*encodedPerByte)
	if err := c.held.charge(bytes - c.bytes); err != nil {
		return err
	}
	c.bytes = bytes
	return nil
}
