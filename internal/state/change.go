package state

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// A change is encoded by hand, because every replica decodes every one, and generated code would
// make seven allocations a file. Numbers are uvarints, and text follows its length.
//
//	command   0, with which no protobuf message starts; the format as a byte; the id; from level 3 on, terms; change
//	terms     NotAfter, number of origins, each one's table and origin, in order of table; from level 4 on, AsOf,
//	          and 1 if its rows are taken back or else 0; from level 5 on, number of schemas, those in order of table;
//	          from level 6 on, Trims and its CopyPart
//	schema    table, KnownBytes, KnownHash as 8 bytes, the added columns
//	change    number of additions, number of removals, additions, removals
//	span      minTime as 8 bytes, maxTime - minTime
//	identity  id, table, span
//	addition  identity, key, shard, rows, bytes, meta; from level 3 on, stripes and, unless those are 0, their tag;
//	          from level 5 on, number of gaps, those spans
//	removal   identity, number of pending deletes, their ids, number of expired spans, those spans
//
// A removal has no key: what is deleted is always what the catalog holds.
const (
	minSpanBytes   = 8 + 1
	minSchemaBytes = 1 + 1 + 8 + 1 + 1 + 1
	minFileBytes   = len(model.ID{}) + 1 + minSpanBytes + 1
)

// CopyPart says whether a change holds files that were copied from a backup.
type CopyPart uint64

// A copy is saved in one change or more. To name either part needs level 6.
const (
	NoCopy CopyPart = iota
	FirstOfCopy
	RestOfCopy
)

func encodeChange(c model.Change, takenBack uint64, part CopyPart) []byte {
	data := append(append(make([]byte, 0, 48+128*len(c.Add)+64*len(c.Remove)), 0, level1Format), c.ID[:]...)
	level6 := !c.Trims.IsZero() || part != NoCopy
	level5 := level6 || len(c.Schemas) > 0 || c.Adopts() || slices.ContainsFunc(c.Add, func(f model.File) bool { return len(f.Gaps) > 0 })
	modern := level5 || c.AsOf != 0 || c.NotAfter != 0 || len(c.Origins) > 0 || slices.ContainsFunc(c.Add, func(f model.File) bool { return !f.Striping.All() })
	if modern {
		data[1] = byte(formatOf(level.Three))
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(c.NotAfter)), uint64(len(c.Origins)))
		for _, table := range slices.Sorted(maps.Keys(c.Origins)) {
			data = appendText(appendText(data, table), c.Origins[table])
		}
	}
	if level5 || c.AsOf != 0 {
		data[1] = byte(formatOf(level.Four))
		data = binary.AppendUvarint(binary.AppendUvarint(data, c.AsOf), takenBack)
	}
	if level5 {
		data[1] = byte(formatOf(level.Five))
		data = appendSchemas(data, c.Schemas)
	}
	if level6 {
		data[1] = byte(formatOf(level.Six))
		data = binary.AppendUvarint(append(data, c.Trims[:]...), uint64(part))
	}
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(len(c.Add))), uint64(len(c.Remove)))
	for i := range c.Add {
		f := &c.Add[i]
		data = appendText(appendText(appendIdentity(data, f), f.Key), f.Shard)
		data = appendText(binary.AppendUvarint(binary.AppendUvarint(data, f.Rows), f.Bytes), f.Meta)
		if !f.Striping.All() {
			data = appendText(binary.AppendUvarint(data, uint64(f.Striping.Stripes)), f.Striping.Tag)
		} else if modern {
			data = append(data, 0)
		}
		if level5 {
			data = appendSpans(data, f.Gaps)
		}
	}
	for i := range c.Remove {
		f := &c.Remove[i]
		data = binary.AppendUvarint(appendIdentity(data, f), uint64(len(f.PendingDeletes)))
		for _, d := range f.PendingDeletes {
			data = append(data, d.ID[:]...)
		}
		data = appendSpans(data, f.Expired)
	}
	return data
}

func appendSchemas(data []byte, schemas map[string]model.SchemaChange) []byte {
	data = binary.AppendUvarint(data, uint64(len(schemas)))
	for _, table := range slices.Sorted(maps.Keys(schemas)) {
		schema := schemas[table]
		data = binary.AppendUvarint(appendText(data, table), uint64(schema.KnownBytes))
		data = appendText(binary.LittleEndian.AppendUint64(data, schema.KnownHash), string(schema.Added))
		data = appendText(binary.AppendUvarint(data, schema.CompleteAsOf), schema.Digest)
	}
	return data
}

func appendIdentity(data []byte, f *model.File) []byte {
	return appendSpan(appendText(append(data, f.ID[:]...), f.Table), f.Span)
}

func appendSpan(data []byte, span model.Span) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(data, uint64(span.Min)), uint64(span.Max-span.Min))
}

func appendSpans(data []byte, spans []model.Span) []byte {
	data = binary.AppendUvarint(data, uint64(len(spans)))
	for _, span := range spans {
		data = appendSpan(data, span)
	}
	return data
}

func appendText[T string | []byte](data []byte, text T) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

// encodedChange is a command that encodeChange wrote.
type encodedChange struct {
	id     model.ID
	format uint32
	rest   []byte
}

var changeFormats = []uint32{level1Format, formatOf(level.Three), formatOf(level.Four), formatOf(level.Five), formatOf(level.Six)}

func cutChange(data []byte) (c encodedChange, ok bool) {
	if len(data) < 2+len(c.id) || data[0] != 0 || !slices.Contains(changeFormats, uint32(data[1])) {
		return c, false
	}
	return encodedChange{model.ID(data[2:]), uint32(data[1]), data[2+len(c.id):]}, true
}

// change decodes a change, and reports whether it was well formed. The next call overwrites the files.
func (d *decoder) change(encoded encodedChange) (c model.Change, takenBack, ok bool) {
	clear(d.files)
	*d = decoder{data: encoded.rest, text: string(encoded.rest), files: d.files[:0]}
	if c.ID = encoded.id; encoded.format != level1Format {
		c.NotAfter, c.Origins = int64(d.number()), d.origins()
	}
	if encoded.format >= formatOf(level.Four) {
		c.AsOf, takenBack = d.number(), d.number() != 0
	}
	if encoded.format >= formatOf(level.Five) {
		c.Schemas = d.schemas()
	}
	if encoded.format >= formatOf(level.Six) {
		c.Trims, d.part = d.id(), CopyPart(d.number())
	}
	added, removed := d.count(minFileBytes), d.count(minFileBytes)
	d.files = slices.Grow(d.files, added+removed)[:added+removed]
	for i := range d.files {
		f := &d.files[i]
		f.ID, f.Table, f.Span = d.id(), d.string(), d.span()
		if i < added {
			f.Key, f.Shard, f.Rows, f.Bytes, f.Meta = d.string(), d.string(), d.number(), d.number(), d.fixed(d.count(1))
			if encoded.format != level1Format {
				f.Striping = d.striping()
			}
			if encoded.format >= formatOf(level.Five) {
				f.Gaps = d.spans()
			}
			continue
		}
		for range d.count(len(model.ID{})) {
			f.PendingDeletes = append(f.PendingDeletes, model.Delete{ID: d.id()})
		}
		f.Expired = d.spans()
	}
	c.Add, c.Remove = d.files[:added], d.files[added:]
	return c, takenBack, !d.failed && d.at == len(d.data)
}

func (d *decoder) striping() (s model.Striping) {
	if s.Stripes = model.Stripes(d.number()); s.Stripes != 0 {
		s.Tag = d.string()
	}
	return s
}

func (d *decoder) origins() (origins map[string]string) {
	for range d.count(2) {
		if origins == nil {
			origins = map[string]string{}
		}
		table := d.string()
		origins[table] = d.string()
	}
	return origins
}

func (d *decoder) schemas() (schemas map[string]model.SchemaChange) {
	for range d.count(minSchemaBytes) {
		if schemas == nil {
			schemas = map[string]model.SchemaChange{}
		}
		table, known := d.string(), min(d.number(), model.MaxSchemaBytes+1)
		schemas[table] = model.SchemaChange{
			KnownBytes: int(known), KnownHash: binary.LittleEndian.Uint64(d.fixed(8)), Added: model.Columns(d.string()),
			CompleteAsOf: d.number(), Digest: d.string(),
		}
	}
	return schemas
}

// decoder reads fields. Once one is malformed, the rest are nonsense.
type decoder struct {
	data   []byte
	text   string // a copy of data, of which strings are slices
	at     int
	failed bool
	files  []model.File
	// part is that of the last change.
	part CopyPart
}

func (d *decoder) number() uint64 {
	n, width := binary.Uvarint(d.data[d.at:])
	d.at, d.failed = d.at+max(0, width), d.failed || width <= 0
	return n
}

// count reads a number of items, which must fit in what is left.
func (d *decoder) count(itemBytes int) int {
	n := d.number()
	if left := uint64(len(d.data) - d.at); n > left || n*uint64(itemBytes) > left {
		d.failed = true
		return 0
	}
	return int(n)
}

func (d *decoder) fixed(length int) []byte {
	if length > len(d.data)-d.at {
		d.failed = true
		return make([]byte, length)
	}
	d.at += length
	return d.data[d.at-length : d.at]
}

func (d *decoder) id() model.ID { return model.ID(d.fixed(len(model.ID{}))) }

func (d *decoder) span() model.Span {
	start := int64(binary.LittleEndian.Uint64(d.fixed(8)))
	return model.Span{Min: start, Max: start + int64(d.number())}
}

func (d *decoder) spans() (spans []model.Span) {
	for range d.count(minSpanBytes) {
		spans = append(spans, d.span())
	}
	return spans
}

func (d *decoder) string() string {
	length := d.count(1)
	d.at += length
	return d.text[d.at-length : d.at]
}
