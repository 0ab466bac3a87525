package foreign

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
)

// value is one that is stored, and not null. The library's own type for that took most of the time of a read.
type value struct {
	// number holds an integer with its sign extended, a boolean, or the bits of a float as a double.
	number uint64
	bytes  []byte
}

// valuesOf returns the means to get each of those in a page or a dictionary.
func valuesOf(data encoding.Values) func(i int) value {
	switch data.Kind() {
	case encoding.Boolean:
		packed := data.Boolean()
		return func(i int) value { return value{number: uint64(packed[i/8] >> (i % 8) & 1)} }
	case encoding.Int32:
		numbers := data.Int32()
		return func(i int) value { return value{number: uint64(numbers[i])} }
	case encoding.Int64:
		numbers := data.Int64()
		return func(i int) value { return value{number: uint64(numbers[i])} }
	case encoding.Float:
		numbers := data.Float()
		return func(i int) value { return value{number: math.Float64bits(float64(numbers[i]))} }
	case encoding.Double:
		numbers := data.Double()
		return func(i int) value { return value{number: math.Float64bits(numbers[i])} }
	case encoding.ByteArray:
		all, offsets := data.ByteArray()
		return func(i int) value { return value{bytes: all[offsets[i]:offsets[i+1]]} }
	case encoding.Int96:
		all, _ := data.Data()
		return fixedValues(all, 12)
	}
	return fixedValues(data.FixedLenByteArray())
}

func fixedValues(all []byte, size int) func(i int) value {
	return func(i int) value { return value{bytes: all[i*size:][:size]} }
}

// vector holds what each of a group's rows has in one column.
type vector[T any] struct {
	// A row that is not present has the zero value.
	values  []T
	present []bool
}

// read decodes a column. It converts an entry of a dictionary once, and only if a row has it.
func (v *vector[T]) read(source Source, g *Group, c *Column, convert func(value) T) (err error) {
	defer recoverDamage(&err)
	stored := openWindow(source, g.Chunks[c.place])
	pages := g.chunk(c).PagesFrom(stored)
	defer pages.Close()
	v.values, v.present = append(v.values[:0], make([]T, g.Rows)...), append(v.present[:0], make([]bool, g.Rows)...)
	var dictionary vector[T]
	for row := -int(g.first); row < g.Rows; { // The rows below zero are an earlier Group's.
		page, err := pages.ReadPage()
		if stored.failure != nil {
			return stored.failure
		}
		if errors.Is(err, io.EOF) {
			err = errors.New("the file is damaged: the pages end before their row group")
		}
		if err != nil {
			return fmt.Errorf("column %q: %w", c.Name, explainPadding(g.chunk(c), err))
		}
		end := min(row+int(page.NumValues()), g.Rows)
		if end > 0 && page.NumNulls() < page.NumValues() {
			v.spread(row, end, page.DefinitionLevels(), dictionary.converted(page, convert))
		}
		parquet.Release(page)
		row = end
	}
	return nil
}

// explainPadding adds the likely cause to the failure of a page of fastparquet's.
func explainPadding(stored *parquet.FileColumnChunk, err error) error {
	if stored.Type().Kind() != parquet.Int96 || !strings.HasPrefix(stored.File().Metadata().CreatedBy, "fastparquet") {
		return err
	}
	return fmt.Errorf(`%w: fastparquet pads its pages of INT96, so write the file with times="int64"`, err)
}

// converted is valuesOf for a page that may use a dictionary, of which the vector holds the entries that have been converted.
func (v *vector[T]) converted(page parquet.Page, convert func(value) T) func(i int) T {
	data := page.Data()
	if page.Dictionary() == nil {
		at := valuesOf(data)
		return func(i int) T { return convert(at(i)) }
	}
	if size := page.Dictionary().Len(); v.values == nil {
		v.values, v.present = make([]T, size), make([]bool, size)
	}
	indexes, at := data.Int32(), valuesOf(page.Dictionary().Page().Data())
	return func(i int) T {
		entry := indexes[i]
		if !v.present[entry] {
			v.values[entry], v.present[entry] = convert(at(int(entry))), true
		}
		return v.values[entry]
	}
}

// spread gives a page's values to its rows. It has no levels if its column cannot be null.
func (v *vector[T]) spread(first, end int, levels []byte, at func(i int) T) {
	next := 0
	for row := first; row < end; row++ {
		if levels != nil && levels[row-first] == 0 {
			continue
		}
		if row >= 0 {
			v.values[row], v.present[row] = at(next), true
		}
		next++
	}
}
