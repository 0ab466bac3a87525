package model

// Hides reports whether the delete takes a row, as File.Hides does.
func (d *Delete) Hides(time int64, tag func(key string) string) bool {
	return (&File{PendingDeletes: []Delete{*d}}).Hides(time, tag)
}
