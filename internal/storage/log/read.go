package log

// Read returns what Open would, and what Store.Spoiled then would. It changes nothing.
func (d Dir) Read() (contents Contents, spoiled bool, err error) {
	spoiled, err = d.segments().Read(contents.Add)
	return contents, spoiled, err
}
