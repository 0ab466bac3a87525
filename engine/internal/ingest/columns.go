package ingest

import (
	"fmt"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// A column takes about columnBytes until it is saved, and as few as 4 in the text.
	columnBytes = 500
	// requestColumns fits a request with the most tables and names, if each field has one type.
	requestColumns = 1 << 20
	// freeColumns are paid for by requestBytes.
	freeColumns = 16
)

var errTooManyColumns = fmt.Errorf("the tables have over %d tags and fields in all, counting each type of a field: split the body into several requests", requestColumns)

// columnCharge is the memory that one request holds for its columns.
type columnCharge struct {
	held    model.Reservation
	columns int
}

func (c *columnCharge) widen(columns int) error {
	if c.columns += columns; c.columns > requestColumns {
		return errTooManyColumns
	}
	return charge(c.held, max(0, int64(c.columns-freeColumns)*columnBytes-c.held.Bytes()))
}

// reset gives all back.
func (c *columnCharge) reset() {
	c.held.Release()
	c.columns = 0
}
