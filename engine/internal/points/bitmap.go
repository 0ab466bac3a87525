package points

// Bitmap has a bit for each row.
type Bitmap []uint64

// Reset returns one for so many rows with no bit set, in the same memory if that will do.
func (b Bitmap) Reset(rows int) Bitmap {
	b = Resize(b, (rows+63)/64)
	clear(b)
	return b
}

// Set sets a row's bit.
func (b Bitmap) Set(row int) { b[uint(row)/64] |= 1 << (uint(row) % 64) }
