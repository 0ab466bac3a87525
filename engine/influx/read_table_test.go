package influx_test

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
)

const influxCSV = "application/csv"

var everyMedia = []string{api.CSV, api.Parquet, influxCSV, "application/json"}

// askAs returns the answer to a statement, which sees all that was saved, with times in milliseconds.
func (s server) askAs(media, statement string) reply {
	s.t.Helper()
	return s.send(http.MethodPost, "/query?db=grid&epoch=ms", "q="+url.QueryEscape(statement), "Accept", media, api.LinearizableHeader, "true")
}

// differenceAs is difference for an answer in some format. Its series may take turns, but the rows of each must be in order.
func (s server) differenceAs(media, statement string, want client.InfluxResult) string {
	s.t.Helper()
	if media == "application/json" {
		return difference(s.ask(statement), want)
	}
	r := s.askAs(media, statement)
	if (r.status == http.StatusOK) != (want.Error == "") {
		return fmt.Sprintf("as %s it got %d %.300s, want %.300s", media, r.status, r.body, spell(want))
	}
	if want.Error != "" {
		return ""
	}
	names, rows, err := readTable(media, r.body)
	if err != nil {
		return fmt.Sprintf("as %s: %v", media, err)
	}
	if len(want.Series) == 0 {
		return partIf(len(rows) > 0, "as %s it has %d rows, want none", media, len(rows))
	}
	// What stands before the statement's own columns tells the series.
	own := want.Series[0].Columns
	if !strings.HasPrefix(statement, "SHOW") {
		own = own[1:]
	}
	heads := len(names) - len(own)
	if heads < 0 || !slices.Equal(names[heads:], own) {
		return fmt.Sprint("as ", media, " its columns are ", names, ", want ", want.Series[0].Columns)
	}
	times := len(want.Series[0].Columns) - len(own)
	from := max(0, slices.Index(names[:heads], want.Series[0].Columns[0]))
	got := map[string][][]any{}
	for _, row := range rows {
		key := fmt.Sprint(slices.Delete(slices.Clone(row[:heads]), from, from+times))
		got[key] = append(got[key], slices.Concat(row[from:from+times], row[heads:]))
	}
	wanted := map[string][][]any{}
	for _, series := range want.Series {
		key := fmt.Sprint(headOf(media, series, heads-times))
		wanted[key] = append(wanted[key], series.Values...)
	}
	for key, rows := range wanted {
		if !slices.EqualFunc(got[key], rows, func(a, b []any) bool { return slices.EqualFunc(a, b, sameCell) }) {
			return fmt.Sprintf("as %s the rows of %s are %.500s, want %.500s", media, key, fmt.Sprint(got[key]), fmt.Sprint(rows))
		}
	}
	return partIf(len(got) != len(wanted), "as %s it has %d series, want %d", media, len(got), len(wanted))
}

// headOf returns the so many cells that tell a series.
func headOf(media string, series client.InfluxSeries, cells int) (head []any) {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(series.Tags)) {
		head = append(head, cellOf(series.Tags[name]))
		pairs = append(pairs, partIf(series.Tags[name] != "", "%s=%s", name, series.Tags[name]))
	}
	if media == influxCSV {
		return []any{cellOf(series.Name), cellOf(clause("", ",", pairs...))}
	}
	if cells > len(head) {
		return append([]any{series.Name}, head...)
	}
	return head
}

func cellOf(text string) any {
	if text == "" {
		return nil
	}
	return text
}

// sameCell allows for CSV, whose reader gives strings for all values, and cannot tell an empty one from null.
func sameCell(got, want any) bool {
	text, isText := got.(string)
	switch want.(type) {
	case json.Number:
		if isText {
			got = json.Number(text)
		}
	case bool:
		if isText {
			want = fmt.Sprint(want)
		}
	}
	return sameValue(got, want) || got == nil && want == ""
}

// readTable returns the names of the columns, and the rows with their values as JSON has them.
func readTable(media, body string) (names []string, rows [][]any, _ error) {
	if media == api.Parquet {
		return readParquet(body)
	}
	lines, err := csv.NewReader(strings.NewReader(body)).ReadAll()
	if err != nil || len(lines) == 0 {
		return nil, nil, err
	}
	for _, line := range lines[1:] {
		var row []any
		for _, cell := range line {
			row = append(row, cellOf(cell))
		}
		rows = append(rows, row)
	}
	return lines[0], rows, nil
}

func readParquet(body string) (names []string, rows [][]any, _ error) {
	file, err := parquet.OpenFile(strings.NewReader(body), int64(len(body)))
	if err != nil {
		return nil, nil, err
	}
	fields := file.Schema().Fields()
	for _, field := range fields {
		names = append(names, field.Name())
	}
	reader, batch := parquet.NewReader(file), make([]parquet.Row, 1000)
	for err == nil {
		var count int
		count, err = reader.ReadRows(batch)
		for _, stored := range batch[:count] {
			var row []any
			for i, value := range stored {
				row = append(row, plainValue(value, fields[i]))
			}
			rows = append(rows, row)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return names, rows, cmp.Or(err, reader.Close())
}

func plainValue(value parquet.Value, field parquet.Field) any {
	switch {
	case value.IsNull():
		return nil
	case value.Kind() == parquet.Boolean:
		return value.Boolean()
	case value.Kind() == parquet.Double && !math.IsInf(value.Double(), 0):
		return json.Number(strconv.FormatFloat(value.Double(), 'e', -1, 64))
	case field.Type().String() == parquet.Uint(64).Type().String():
		return json.Number(fmt.Sprint(value.Uint64()))
	case value.Kind() == parquet.Int64:
		return json.Number(fmt.Sprint(value.Int64()))
	}
	return value.String()
}
