package requests

import "github.com/tidewell-grid/keelson/model"

// Change is a change of files on its way to the log, and then its outcome.
type Change struct {
	Command []byte
	// Durability is what its caller wants the answer to wait for.
	Durability model.Durability

	Saved model.Position
	// Err ends its way: each later step passes over a Change that has one.
	Err error
}
