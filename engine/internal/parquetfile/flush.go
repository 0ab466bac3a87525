package parquetfile

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// flushKey is apart from footerKey, whose value files share and readers parse once.
const flushKey = "keelson.flush"

// Flush is what only the log would know of a flush's file, and a restore may have lost. It is zero for
// other files, and below level 4.
type Flush struct {
	// Index is the version of all its rows.
	Index uint64 `json:"index"`
	// Origin is set if its change named one for the table.
	Origin string `json:"origin,omitempty"`
}

// quickRows is the size from which a flush is dense. A smaller one would gain nothing, and doubles suit other tools better.
const quickRows = 1024

func newFlushWriter(table string, schema Schema, v *points.Vectors, level int) (*Writer, error) {
	if level < DenseLevel || len(v.Times) < quickRows || schema.Packed() {
		return NewWriter(table, schema)
	}
	digits := map[string]Digits{}
	for _, c := range v.Columns {
		if c.Kind == points.Float && len(c.Bits) >= quickRows {
			digits[c.Field] = Digits{}.With(c.Bits)
		}
	}
	return newDenseWriter(layout{Table: table, Quick: true}, schema, digits)
}

// Encode returns a file for a cluster at a level. It is soon to be merged, so it is compressed
// in two thirds of the time, into about 2% more bytes.
func (f Flush) Encode(table string, schema Schema, v *points.Vectors, level int) (model.Output, error) {
	if f.Index != 0 {
		v.Versions = slices.Repeat([]uint64{f.Index}, len(v.Times))
		maps.Copy(schema, RewriteSchema())
	}
	w, err := newFlushWriter(table, schema, v, level)
	if err != nil {
		return model.Output{}, err
	}
	w.KeepNanoseconds(level)
	if w.compress = s2.EncodeSnappy; f.Index != 0 {
		text, _ := json.Marshal(f) // A number and a string cannot fail.
		w.footer.KeyValueMetadata = append(w.footer.KeyValueMetadata, format.KeyValue{Key: flushKey, Value: string(text)})
	}
	for portion := range w.Portions(v) {
		if err := w.Write(portion); err != nil {
			return model.Output{}, err
		}
	}
	return w.Finish()
}

// Flush returns what the file says of its flush.
func (r *Reader) Flush() (f Flush, err error) {
	tail := r.object.tail.data
	meta, _, err := new(format.FooterDecoder).Decode(tail[int64(len(tail))-footerLength(tail) : len(tail)-trailerBytes])
	if err != nil {
		return f, err
	}
	if i := slices.IndexFunc(meta.KeyValueMetadata, func(pair format.KeyValue) bool { return pair.Key == flushKey }); i >= 0 {
		err = json.Unmarshal([]byte(meta.KeyValueMetadata[i].Value), &f)
	}
	return f, err
}

// Versioned reports whether the rows carry their own versions, as those of a rewrite do too.
func (r *Reader) Versioned() bool {
	return slices.ContainsFunc(r.columns, func(c column) bool { return c.Role == versionRole })
}
