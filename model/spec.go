package model

// MaxSpecBytes bounds a rollup's spec. That of a delete counts among the 1,024 bytes of its tags.
const MaxSpecBytes = 4096

// SpecTag is the key in a Delete's Tags under which its spec travels. Like a tag, a spec only narrows a delete. So
// Keelson drops no file for it unread, and a reader that knows nothing of specs hides no row that should stay.
const SpecTag = "\x00spec"

// SpecChecker is an Executor whose rollups and deletes may carry a spec: text that means nothing to Keelson, such as SQL.
// Without it, an order with a spec is refused. A spec must mean the same on every node, and at every time.
type SpecChecker interface {
	// CheckRollupSpec returns an error unless the executor can do each RollupTask of the table that has this Spec.
	CheckRollupSpec(table, spec string) error
	// CheckDeleteSpec returns an error unless the database can tell which of the table's rows the spec picks. Every read
	// must then go by File.HidesWith.
	CheckDeleteSpec(table, spec string) error
}

// Row is one row, as a delete sees it.
type Row struct {
	Time int64
	// Tag returns the value of one of its tags, or "" if it lacks that.
	Tag func(key string) string
	// Matches reports whether the spec of a delete picks it. If it is nil, none does.
	Matches func(spec string) bool
}

// TakenByAny reports whether one of some deletes takes the row, which is in the given shard.
func (r Row) TakenByAny(deletes []Delete, shard string) bool {
	for i := range deletes {
		if d := &deletes[i]; (d.Shard == nil || *d.Shard == shard) && d.Span.Holds(r.Time) && r.isPickedBy(d) {
			return true
		}
	}
	return false
}

func (r Row) isPickedBy(d *Delete) bool {
	for key, value := range d.Tags {
		if key != SpecTag && HashTag(d.TagKey, r.Tag(key)) != value {
			return false
		}
	}
	spec, narrowed := d.Tags[SpecTag]
	return d.Striping.Holds(r.Tag) && (!narrowed || r.Matches != nil && r.Matches(spec))
}
