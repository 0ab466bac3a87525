package tables

import (
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Proto returns the form in which a reader is told what the entry at an index hid.
func (h Hidden) Proto(index uint64) *logpb.Hidden {
	p := &logpb.Hidden{Index: index, Table: h.Table, Span: &logpb.Span{MinTime: h.Span.Min, MaxTime: h.Span.Max}, Untold: h.Untold}
	if h.Delete != nil {
		p.Delete = deleteProto(h.Delete)
	}
	if f := h.Output; f != nil {
		p.Output = &logpb.Hidden_Output{Id: f.ID[:]}
		for i := range f.PendingDeletes {
			p.Output.Deletes = append(p.Output.Deletes, deleteProto(&f.PendingDeletes[i]))
		}
		for _, span := range f.Expired {
			p.Output.Expired = append(p.Output.Expired, &logpb.Span{MinTime: span.Min, MaxTime: span.Max})
		}
	}
	return p
}

// HiddenFromProto undoes Proto. Of an Output it has only the id and what is hidden, since the rest is among the entry's edits.
func HiddenFromProto(p *logpb.Hidden) Hidden {
	h := Hidden{Table: p.GetTable(), Span: spans.Of(p.GetSpan()), Untold: p.GetUntold()}
	if p.GetDelete() != nil {
		h.Delete = new(pendingDelete(p.GetDelete()).Delete)
	}
	if output := p.GetOutput(); output != nil {
		h.Output = &model.File{}
		copy(h.Output.ID[:], output.GetId())
		for _, d := range output.GetDeletes() {
			h.Output.PendingDeletes = append(h.Output.PendingDeletes, pendingDelete(d).Delete)
		}
		for _, span := range output.GetExpired() {
			h.Output.Expired = append(h.Output.Expired, spans.Of(span))
		}
	}
	return h
}

func deleteProto(d *model.Delete) *logpb.RowDelete {
	p := &logpb.RowDelete{Id: d.ID[:], Index: d.Index, MinTime: d.Span.Min, MaxTime: d.Span.Max, Shard: d.Shard, Striping: spans.StripingProto(d.Striping)}
	if d.Revocable {
		p.FinalIndex = notFinal
	}
	for _, name := range slices.Sorted(maps.Keys(d.Tags)) {
		p.Tags = append(p.Tags, &logpb.RowDelete_Tag{Name: name, Value: d.Tags[name], Key: d.TagKey})
	}
	return p
}
