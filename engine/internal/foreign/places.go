package foreign

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/model"
)

// Keys counts the first of the Columns, which are the time and the tags.
func (f *File) Keys() int { return f.keys }

// Places passes on those of a group's rows, in one or more slices that it then uses again. Only for model.ByPoint does it
// read the fields.
func (f *File) Places(source Source, group int, grain model.Grain, take func([]model.Place)) error {
	d := f.Decoder(group)
	if err := d.readKeys(source); err != nil {
		return err
	}
	series := d.numbering.hashes()
	switch grain {
	case model.BySeries:
		take(d.seriesPlaces(series))
		return nil
	case model.ByRow:
		take(d.appendRowPlaces(nil, series, 0, nil))
		return nil
	}
	var cells storedCells
	var places []model.Place
	for i := f.keys; i < len(f.Columns); i++ {
		if err := cells.read(source, &f.Groups[group], &f.Columns[i], false); err != nil {
			return err
		}
		places = d.appendRowPlaces(places[:0], series, xxhash.Sum64String(f.Columns[i].Name), cells.present)
		take(places)
	}
	return nil
}

// seriesPlaces has one for the span of each series, and one more within that if the series has twins.
func (d *Decoder) seriesPlaces(series []uint64) (places []model.Place) {
	for i, hash := range series {
		from, to := d.starts[i], d.starts[i+1]
		places = append(places, model.Place{Hash: hash, Span: model.Span{Min: d.times[from], Max: d.times[to-1]}})
		next, _ := slices.BinarySearch(d.twins, from)
		if next < len(d.twins) && d.twins[next] < to {
			places = append(places, d.placeAt(d.twins[next], hash))
		}
	}
	return places
}

// appendRowPlaces takes the stored rows that are present, or with nil all.
func (d *Decoder) appendRowPlaces(places []model.Place, series []uint64, field uint64, present []bool) []model.Place {
	for i, hash := range series {
		for at := d.starts[i]; at < d.starts[i+1]; at++ {
			if present == nil || present[d.order[at]] {
				places = append(places, d.placeAt(at, hash^field))
			}
		}
	}
	return places
}

func (d *Decoder) placeAt(position uint32, hash uint64) model.Place {
	return model.Place{Hash: hash, Span: model.Span{Min: d.times[position], Max: d.times[position]}}
}

// hashes returns one for each series, which is the same in every file with the same tags.
func (n *numbering) hashes() []uint64 {
	hashes := make([]uint64, n.count())
	var values []byte
	for i := range hashes {
		values = values[:0]
		number := int32(i)
		for _, l := range slices.Backward(n.levels) {
			values = append(append(values, l.values[l.links[number].entry]...), 0) // No value holds a zero byte.
			number = l.links[number].before
		}
		hashes[i] = xxhash.Sum64(values)
	}
	return hashes
}
