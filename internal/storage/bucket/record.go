package bucket

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

// A record is a JSON object whose last field sums all that comes before. Writers halt, and give up their
// directories, on a record's word, so one flipped bit must not pass. Earlier releases ignore the field.
const (
	sumField = `,"crc32":"`
	sumBytes = len(sumField + `00000000"}`)
)

var errWrongSum = errors.New("the checksum is wrong")

// MarshalRecord returns the stored form of a struct.
func MarshalRecord(v any) ([]byte, error) {
	body, err := json.Marshal(v)
	if err != nil {
		return nil, err
	}
	fields := body[:len(body)-1]
	return append(fields, sumOf(fields)...), nil
}

// UnmarshalRecord sets nothing of v if the sum is wrong. It takes a record with none, as earlier releases write.
func UnmarshalRecord(body []byte, v any) error {
	end := max(len(body)-sumBytes, 0)
	if sum := body[end:]; bytes.HasPrefix(sum, []byte(sumField)) && !bytes.Equal(sum, sumOf(body[:end])) {
		return errWrongSum
	}
	return json.Unmarshal(body, v)
}

func sumOf(fields []byte) []byte {
	return fmt.Appendf(nil, `%s%08x"}`, sumField, crc32.ChecksumIEEE(fields))
}
