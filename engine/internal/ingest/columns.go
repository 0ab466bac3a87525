package ingest

import "fmt"

// A column takes about 500 bytes until it is saved, and as few as 4 in the text, so the buffer does not bound them.
const (
	// requestColumns fits a request with the most tables and names, if each field has one type.
	requestColumns = 1 << 20
	// bufferColumns bounds those of all writes that are not yet answered.
	bufferColumns = requestColumns * 5 / 4
	// freeColumns are paid for by requestBytes.
	freeColumns = 16
)

var errTooManyColumns = fmt.Errorf("the tables have over %d tags and fields in all, counting each type of a field: split the body into several requests", requestColumns)

// columnCharge is what one request holds of a writer's bufferColumns.
type columnCharge struct {
	held    charge
	columns int
}

func (c *columnCharge) widen(columns int) error {
	if c.columns += columns; c.columns > requestColumns {
		return errTooManyColumns
	}
	return c.held.add(max(0, int64(c.columns-freeColumns)-c.held.bytes))
}

// reset gives all back.
func (c *columnCharge) reset() {
	c.held.release()
	c.held.bytes, c.columns = 0, 0
}
