package parquetfile

import (
	"reflect"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// writtenFooter is a format.FileMetaData whose row groups are encoded already. Decoded, each column of each would
// take about 600 bytes until the file ends, which in a wide one can be more than its values.
type writtenFooter struct {
	Version          int32                              `thrift:"1,required"`
	Schema           thrift.Slice[format.SchemaElement] `thrift:"2,required"`
	NumRows          int64                              `thrift:"3,required"`
	RowGroups        thrift.Slice[writtenGroup]         `thrift:"4,required"`
	KeyValueMetadata thrift.Slice[format.KeyValue]      `thrift:"5,optional"`
	CreatedBy        string                             `thrift:"6,optional"`
	ColumnOrders     thrift.Slice[format.ColumnOrder]   `thrift:"7,optional"`
}

// writtenGroup is an encoded format.RowGroup. It implements the encoding half of thrift.Value.
type writtenGroup struct{ data []byte }

func writeGroup(meta *format.RowGroup) (writtenGroup, error) {
	data, err := thrift.Marshal(new(thrift.CompactProtocol), meta)
	return writtenGroup{data}, err
}

// moved returns the group with so many of its first columns further on in the file.
func (g writtenGroup) moved(columns int, by int64) (writtenGroup, error) {
	if columns == 0 {
		return g, nil
	}
	var meta format.RowGroup
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), g.data, &meta); err != nil {
		return g, err
	}
	move(meta.Columns[:columns], by)
	return writeGroup(&meta)
}

func (writtenGroup) Type() thrift.Type { return thrift.STRUCT }

func (writtenGroup) EncodeFunc(thrift.EncodeFuncCache) thrift.EncodeFunc {
	return func(w thrift.Writer, v reflect.Value, _ thrift.Flags) error {
		_, err := w.Writer().Write(v.Interface().(writtenGroup).data)
		return err
	}
}

func (writtenGroup) DecodeFunc(thrift.DecodeFuncCache) thrift.DecodeFunc { return nil }

func (writtenGroup) NullFunc() thrift.NullFunc { return nil }
