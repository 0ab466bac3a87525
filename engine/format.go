package engine

import (
	"io"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// Format is what a program that copies the engine's files must know of them.
type Format struct{}

// Check returns an error if an object is not what was written or adopted for a file. It passes the files of other databases.
func (Format) Check(file model.File, object *io.SectionReader) error {
	return parquetfile.CheckWhole(&file, object)
}

// Companion returns the key of an adopted file's model.Companion, or "" if it has none.
func (Format) Companion(file model.File) string { return parquetfile.CompanionKey(&file) }

// Owns reports whether the engine has written or adopted a file.
func (Format) Owns(file model.File) bool { return host.Owns(file) }
