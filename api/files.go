package api

import (
	"cmp"

	"github.com/tidewell-grid/keelson/model"
)

// FilesOf converts files. They share the message of a delete that they have in common.
func FilesOf(files []model.File) []*File {
	out := make([]*File, len(files))
	// One order may hide several spans under its id, and a restore may repeat it at another index.
	type key struct {
		id    model.ID
		index uint64
		span  model.Span
	}
	deletes := map[key]*PendingDelete{}
	for i, f := range files {
		out[i] = &File{
			Id: f.ID.String(), Key: f.Key, Table: f.Table, Shard: f.Shard,
			MinTime: TimeOf(f.Span.Min), MaxTime: TimeOf(f.Span.Max),
			Rows: f.Rows, Bytes: f.Bytes, Meta: f.Meta, Striping: StripingOf(f.Striping),
			Index: f.Index, AsOf: f.AsOf, Expired: SpansOf(f.Expired), Gaps: SpansOf(f.Gaps),
		}
		if alias, adopted := model.ParseAlias(f.Key); adopted {
			out[i].Key, out[i].Alias = alias.Object, new(f.Key)
		}
		for _, d := range f.PendingDeletes {
			k := key{d.ID, d.Index, d.Span}
			if deletes[k] == nil {
				deletes[k] = PendingDeleteOf(d)
			}
			out[i].PendingDeletes = append(out[i].PendingDeletes, deletes[k])
		}
	}
	return out
}

// SizeOf returns no less than the bytes that a file takes in a message, without converting it.
func SizeOf(f *model.File) int {
	// The most that the ids, times, numbers, tags and lengths of each kind of message take.
	const file, pendingDelete, tag, span = 132, 82, 9, 40
	size := file + len(f.Key) + len(f.Table) + len(f.Shard) + len(f.Meta) + pendingDelete*len(f.PendingDeletes) + span*len(f.Expired)
	if model.IsAlias(f.Key) {
		size += tag + len(f.Key)
	}
	if !f.Striping.All() {
		size += 2*tag + len(f.Striping.Tag)
	}
	for _, d := range f.PendingDeletes {
		if d.Shard != nil {
			size += tag + len(*d.Shard)
		}
		if !d.Striping.All() {
			size += 2*tag + len(d.Striping.Tag)
		}
		if d.TagKey != "" {
			size += tag + len(d.TagKey)
		}
		for key, value := range d.Tags {
			size += tag + len(key) + len(value)
		}
	}
	return size
}

// PendingDeleteOf converts a pending delete.
func PendingDeleteOf(d model.Delete) *PendingDelete {
	return &PendingDelete{
		Id: d.ID.String(), MinTime: TimeOf(d.Span.Min), MaxTime: TimeOf(d.Span.Max),
		Tags: d.Tags, Index: d.Index, Shard: d.Shard, Striping: StripingOf(d.Striping), Revocable: d.Revocable, TagKey: d.TagKey,
	}
}

// StripingOf converts a striping. One that picks every series is nil.
func StripingOf(s model.Striping) *Striping {
	if s.All() {
		return nil
	}
	return &Striping{Tag: s.Tag, Stripes: uint64(s.Stripes)}
}

// Model converts a striping, which may be nil.
func (s *Striping) Model() model.Striping {
	return model.Striping{Tag: s.GetTag(), Stripes: model.Stripes(s.GetStripes())}
}

// SpansOf converts spans.
func SpansOf(spans []model.Span) (out []*Span) {
	for _, span := range spans {
		out = append(out, &Span{MinTime: TimeOf(span.Min), MaxTime: TimeOf(span.Max)})
	}
	return out
}

// ParseFiles converts the files in the named field.
func ParseFiles(field string, files []*File) ([]model.File, error) {
	if len(files) == 0 {
		return nil, nil
	}
	out := make([]model.File, len(files))
	for i, f := range files {
		var err error
		if out[i], err = f.Model(); err != nil {
			return nil, model.Refuse(model.Invalid, "%s[%d]: %v", field, i, err)
		}
	}
	return out, nil
}

// Model converts a file.
func (f *File) Model() (model.File, error) {
	file := model.File{Key: cmp.Or(f.GetAlias(), f.GetKey()), Table: f.GetTable(), Shard: f.GetShard(), Rows: f.GetRows(), Bytes: f.GetBytes(), Meta: f.GetMeta(), Index: f.GetIndex()}
	var err error
	if file.ID, err = ParseID("id", f.GetId()); err != nil {
		return model.File{}, err
	}
	if file.Span.Min, err = ParseTime("minTime", f.MinTime); err != nil {
		return model.File{}, err
	}
	if file.Span.Max, err = ParseTime("maxTime", f.MaxTime); err != nil {
		return model.File{}, err
	}
	file.Striping, file.AsOf = f.Striping.Model(), f.AsOf
	if file.Gaps, err = parseSpans(f.Gaps); err != nil {
		return file, err
	}
	file.PendingDeletes, file.Expired, err = parseHiding(f.PendingDeletes, f.Expired)
	return file, err
}

func parseHiding(pending []*PendingDelete, expired []*Span) (deletes []model.Delete, spans []model.Span, err error) {
	for _, message := range pending {
		d, err := message.Model()
		if err != nil {
			return nil, nil, err
		}
		deletes = append(deletes, d)
	}
	spans, err = parseSpans(expired)
	return deletes, spans, err
}

func parseSpans(messages []*Span) (spans []model.Span, _ error) {
	for _, message := range messages {
		span, err := ParseSpan(message.MinTime, message.MaxTime)
		if err != nil {
			return nil, err
		}
		spans = append(spans, span)
	}
	return spans, nil
}

// Model converts a pending delete.
func (d *PendingDelete) Model() (model.Delete, error) {
	id, err := ParseID("the id of a pending delete", d.Id)
	if err != nil {
		return model.Delete{}, err
	}
	span, err := ParseSpan(d.MinTime, d.MaxTime)
	return model.Delete{ID: id, Index: d.Index, Span: span, Tags: d.Tags, Shard: d.Shard, Striping: d.Striping.Model(), Revocable: d.Revocable, TagKey: d.TagKey}, err
}

// CommitRequestOf converts a change.
func CommitRequestOf(c model.Change) *CommitRequest {
	request := &CommitRequest{Id: c.ID.String(), Add: FilesOf(c.Add), Remove: FilesOf(c.Remove), Origins: c.Origins, AsOf: c.AsOf, Durability: Durability(c.Durability)}
	if c.NotAfter != 0 {
		request.NotAfter = TimeOf(c.NotAfter)
	}
	if !c.Trims.IsZero() {
		request.Trims = c.Trims.String()
	}
	request.Schemas = mapValues(c.Schemas, func(s model.SchemaChange) *SchemaChange {
		return &SchemaChange{
			KnownBytes: uint32(s.KnownBytes), KnownHash: s.KnownHash, Added: []byte(s.Added), CompleteAsOf: s.CompleteAsOf, Digest: []byte(s.Digest),
		}
	})
	return request
}

// Model converts a change.
func (r *CommitRequest) Model() (model.Change, error) {
	id, err := ParseID("id", r.Id)
	if err != nil {
		return model.Change{}, err
	}
	add, err := ParseFiles("add", r.Add)
	if err != nil {
		return model.Change{}, err
	}
	change := model.Change{ID: id, Add: add, Origins: r.Origins, AsOf: r.AsOf, Durability: model.Durability(r.Durability)}
	if r.NotAfter != nil {
		if !r.NotAfter.IsValid() {
			return model.Change{}, model.Refuse(model.Invalid, "notAfter is not a valid timestamp")
		}
		change.NotAfter = cmp.Or(saturate(r.NotAfter), -1) // zero would lift the limit
	}
	if r.Trims != "" {
		change.Trims, err = ParseID("trims", r.Trims)
		if err != nil {
			return model.Change{}, err
		}
	}
	change.Schemas = mapValues(r.Schemas, func(s *SchemaChange) model.SchemaChange {
		return model.SchemaChange{
			KnownBytes: int(s.GetKnownBytes()), KnownHash: s.GetKnownHash(), Added: model.Columns(s.GetAdded()),
			CompleteAsOf: s.GetCompleteAsOf(), Digest: string(s.GetDigest()),
		}
	})
	change.Remove, err = ParseFiles("remove", r.Remove)
	return change, err
}

// mapValues converts the values of a map, and leaves an empty one nil.
func mapValues[From, To any](from map[string]From, convert func(From) To) map[string]To {
	if len(from) == 0 {
		return nil
	}
	to := make(map[string]To, len(from))
	for key, value := range from {
		to[key] = convert(value)
	}
	return to
}

// WatchResponseOf converts an event.
func WatchResponseOf(e model.Event) *WatchResponse {
	r := &WatchResponse{Index: e.Index, Add: FilesOf(e.Add), Remove: FilesOf(e.Remove), Expired: SpansOf(e.Expired)}
	for _, d := range e.Deletes {
		r.Deletes = append(r.Deletes, PendingDeleteOf(d))
	}
	return r
}

// Model converts an event.
func (r *WatchResponse) Model() (model.Event, error) {
	add, err := ParseFiles("add", r.Add)
	if err != nil {
		return model.Event{}, err
	}
	remove, err := ParseFiles("remove", r.Remove)
	if err != nil {
		return model.Event{}, err
	}
	deletes, expired, err := parseHiding(r.Deletes, r.Expired)
	return model.Event{Index: r.Index, Add: add, Remove: remove, Deletes: deletes, Expired: expired}, err
}

// WatchingHeader is set on the response to a Watch once the node has accepted it.
const WatchingHeader = "Keelson-Watching"
