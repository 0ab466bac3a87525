package foreign

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/model"
)

// erasedKey holds, in a meta, each delete that took rows of the object during an earlier adoption. Those rows stay, so that
// the file adds up to what its footer says, and have no cells.
const erasedKey = "erased"

// WithErased adds some deletes to a meta. Each is its tags, as the query of a URL, behind its span unless that is all time.
func WithErased(meta []byte, deletes []model.Delete) []byte {
	for _, d := range deletes {
		tags := url.Values{}
		for name, value := range d.Tags {
			tags.Set(name, value)
		}
		text := tags.Encode()
		if d.Span != model.AllTime() {
			text = fmt.Sprintf("%d %d %s", d.Span.Min, d.Span.Max, text)
		}
		meta = fmt.Appendf(meta, "&%s=%s", erasedKey, url.QueryEscape(text))
	}
	return meta
}

func parseErased(texts []string) (deletes []model.Delete, _ error) {
	for _, text := range texts {
		d := model.Delete{Span: model.AllTime(), Tags: map[string]string{}}
		tagsFrom := strings.LastIndexByte(text, ' ') + 1
		tags, err := url.ParseQuery(text[tagsFrom:])
		if err == nil && tagsFrom > 0 {
			_, err = fmt.Sscan(text, &d.Span.Min, &d.Span.Max)
		}
		if err != nil {
			return nil, err
		}
		for name := range tags {
			d.Tags[name] = tags.Get(name)
		}
		deletes = append(deletes, d)
	}
	return deletes, nil
}

// checkErasedTags refuses a mapping under which an erased row could no longer be told from the others.
func (f *File) checkErasedTags(tags []string) error {
	for _, d := range f.erased {
		for name := range d.Tags {
			if !slices.Contains(tags, name) && (f.footer.Root().Column(name) != nil || slices.Contains(f.OtherFolders, name)) {
				return fmt.Errorf("rows were deleted from it by the tag %q, and would return without --tag %s", name, name)
			}
		}
	}
	return nil
}

// erasedRows returns the stored rows of the group that have no cells. It follows readKeys.
func (d *Decoder) erasedRows() (rows []uint32) {
	for _, erased := range d.file.erased {
		for series := range len(d.starts) - 1 {
			if !model.Carries(erased.Tags, func(name string) string { return d.numbering.valueOf(series, name) }) {
				continue
			}
			for at := d.starts[series]; at < d.starts[series+1]; at++ {
				if erased.Span.Holds(d.times[at]) {
					rows = append(rows, d.order[at])
				}
			}
		}
	}
	return rows
}

// valueOf returns that of a tag, or "" if the series lacks it.
func (n *numbering) valueOf(series int, name string) string {
	number := int32(series)
	for i, l := range slices.Backward(n.levels) {
		if n.file.Columns[1+i].Name == name {
			return l.values[l.links[number].entry]
		}
		number = l.links[number].before
	}
	return ""
}
