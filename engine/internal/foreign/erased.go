package foreign

import (
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// MayHoldErased reports whether one of some deletes may have taken rows of a group during an earlier adoption. That may have
// had another mapping, so the times prove nothing. Only a value of a tag that differs from the delete's rules a row out.
func (f *File) MayHoldErased(source Source, group int, deletes []model.Delete) (bool, error) {
	d := f.Decoder(group)
	if err := d.readKeys(source); err != nil {
		return false, err
	}
	for series := range len(d.starts) - 1 {
		hashes := tagHashes{}
		if slices.ContainsFunc(deletes, func(erased model.Delete) bool { return d.mayHaveCarried(series, erased, hashes) }) {
			return true, nil
		}
	}
	return false, nil
}

// tagHashes remembers what model.HashTag makes of a key and a value, since thousands of deletes share one key.
type tagHashes map[[2]string]string

func (h tagHashes) of(key, value string) string {
	if key == "" {
		return value
	}
	hash, known := h[[2]string{key, value}]
	if !known {
		hash = model.HashTag(key, value)
		h[[2]string{key, value}] = hash
	}
	return hash
}

// mayHaveCarried reports whether some mapping could give a row of a series all of a delete's tags.
func (d *Decoder) mayHaveCarried(series int, erased model.Delete, hashes tagHashes) bool {
	for name, want := range erased.Tags {
		value, isTag := d.numbering.valueOf(series, name)
		switch {
		case want == hashes.of(erased.TagKey, value):
		case want == "": // It may have been no tag.
		case isTag && value == "" && want == hashes.of(erased.TagKey, "NULL"): // See nullSpellings.
		case !isTag: // Its column or folder may have had that name.
		default:
			return false
		}
	}
	return true
}

// valueOf returns that of a tag, or "" if the series lacks it.
func (n *numbering) valueOf(series int, name string) (value string, isTag bool) {
	number := int32(series)
	for i, l := range slices.Backward(n.levels) {
		if n.file.Columns[1+i].Name == name {
			return l.values[l.links[number].entry], true
		}
		number = l.links[number].before
	}
	return "", false
}
