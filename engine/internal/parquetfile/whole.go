package parquetfile

import (
	"errors"
	"fmt"
	"io"

	"github.com/tidewell-grid/keelson/engine/internal/foreign"
	"github.com/tidewell-grid/keelson/model"
)

// CheckWhole returns an error if all of an object fails the checksum table of its file. It passes a file that has none.
func CheckWhole(file *model.File, object *io.SectionReader) error {
	own, label := string(file.Meta) == Meta, checksumsLabel(file)
	switch {
	case !own && label == "":
		return nil
	case uint64(object.Size()) != file.Bytes:
		return fmt.Errorf("it has %d bytes, and not %d", object.Size(), file.Bytes)
	case own:
		return checkOwn(object)
	}
	var s summer
	if err := eachExtent(object, func(e extent) error { s.add(e.data); return nil }); err != nil {
		return err
	}
	if labelOf(s.sums) != label {
		return errors.New("it fails the checksums that were taken when it was adopted")
	}
	return nil
}

func checkOwn(object *io.SectionReader) error {
	s, err := readChecksums(object.Size(), func(offset int64) ([]byte, error) {
		if offset < 0 {
			return nil, errors.New("its footer is longer than the file")
		}
		return io.ReadAll(io.NewSectionReader(object, offset, object.Size()-offset))
	})
	if err != nil {
		return err
	}
	return eachExtent(object, s.check)
}

// eachExtent passes on an object a few blocks at a time, in one buffer.
func eachExtent(object *io.SectionReader, take func(extent) error) error {
	buffer := make([]byte, min(4*blockBytes, object.Size()))
	for at := int64(0); at < object.Size(); at += int64(len(buffer)) {
		data := buffer[:min(int64(len(buffer)), object.Size()-at)]
		if _, err := object.ReadAt(data, at); err != nil {
			return err
		}
		if err := take(extent{at, data}); err != nil {
			return err
		}
	}
	return nil
}

// CompanionKey returns that of the object which holds the checksum table of an adopted file, or "" if it needs none.
func CompanionKey(file *model.File) string {
	label := checksumsLabel(file)
	if label == "" || blocksIn(int64(file.Bytes)) <= blocksInLabel {
		return ""
	}
	return checksumsPrefix + label
}

func checksumsLabel(file *model.File) string {
	if !foreign.IsMeta(file.Meta) {
		return ""
	}
	return foreign.ChecksumsIn(file.Meta)
}
