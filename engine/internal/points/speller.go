package points

// Speller spells the series of many rows, having spelled each entry of each dictionary once.
type Speller struct {
	tags []spelledTag
	text []byte
}

type spelledTag struct {
	of []int32
	// Entry i is spelled in the text from ends[i] to ends[i+1].
	ends []int
}

// stride bytes are copied at a time. Most tags take one, where a call to copy would cost more than the rest.
const stride = 32

// Reset makes it spell the rows of the vectors.
func (s *Speller) Reset(v *Vectors) {
	s.tags, s.text = Resize(s.tags, len(v.Tags)), s.text[:0]
	for i := range v.Tags {
		ends := append(s.tags[i].ends[:0], len(s.text))
		for _, value := range v.Tags[i].Values {
			s.text = v.Tags[i].AppendSpelling(s.text, value)
			ends = append(ends, len(s.text))
		}
		s.tags[i] = spelledTag{v.Tags[i].Of, ends}
	}
	s.text = append(s.text, make([]byte, stride)...)
}

// Append is Vectors.AppendSeries, but may write to the spare capacity beyond what it appends.
func (s *Speller) Append(series []byte, row uint32) []byte {
	for i := range s.tags {
		tag := &s.tags[i]
		entry := tag.of[row]
		from, to, at := tag.ends[entry], tag.ends[entry+1], len(series)
		if to-from > stride || cap(series)-at < stride {
			series = append(series, s.text[from:to]...)
			continue
		}
		piece := [stride]byte(s.text[from:])
		*(*[stride]byte)(series[at : at+stride]) = piece
		series = series[:at+to-from]
	}
	return series
}
