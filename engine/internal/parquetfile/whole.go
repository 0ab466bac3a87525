package parquetfile

import (
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/engine/internal/foreign"
	"github.com/tidewell-grid/keelson/model"
)

// CheckWhole returns an error if all of an object fails the checksum table of its file. It passes a file that has none.
func CheckWhole(file *model.File, object []byte) error {
	own, label := string(file.Meta) == Meta, checksumsLabel(file)
	switch {
	case !own && label == "":
		return nil
	case uint64(len(object)) != file.Bytes:
		return fmt.Errorf("it has %d bytes, and not %d", len(object), file.Bytes)
	case own:
		return checkOwn(object)
	}
	var s summer
	s.add(object)
	if labelOf(s.sums) != label {
		return errors.New("it fails the checksums that were taken when it was adopted")
	}
	return nil
}

func checkOwn(object []byte) error {
	s, err := readChecksums(int64(len(object)), func(offset int64) ([]byte, error) {
		if offset < 0 {
			return nil, errors.New("its footer is longer than the file")
		}
		return object[offset:], nil
	})
	if err != nil {
		return err
	}
	return s.check(extent{0, object})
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
