package identity

import (
	"encoding/binary"
	"regexp"
	"strings"
	"unicode/utf16"
)

var byteOrderMarks = map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}

var (
	// startsUTF16 matches a name or a comment that PowerShell has appended with no byte order mark.
	startsUTF16 = regexp.MustCompile(`^(#\x00|[\x01-\x7f]\x00[\x01-\x7f](\x00|$))`)
	// startsUTF8 matches a line with no zero byte. In UTF-16 every name, comment sign and line end has one.
	startsUTF8 = regexp.MustCompile(`^([\x01-\x09\x0b-\x7f][^\x00\n]*)?(\n[^\x00]|\n?$)`)
)

// decodeLines splits text that may change between UTF-8 and UTF-16, since each shell appends in its own encoding.
// UTF-16 is read by whole characters, because the bytes of one can look like letters or a line's end.
func decodeLines(text string) []string {
	var lines []string
	var order binary.ByteOrder // nil in UTF-8
	for text != "" {
		var line string
		switch {
		case markedOrder(text) != nil:
			order, text = markedOrder(text), text[2:]
		case order != binary.LittleEndian && startsUTF16.MatchString(text):
			order = binary.LittleEndian
		case order == nil:
			line, text = cutUTF8(text)
		case startsUTF8.MatchString(text) || strings.HasPrefix(text, "\x00\x00"):
			order = nil
		default:
			line, text = cutUTF16(text, order)
		}
		if line != "" {
			lines = append(lines, line)
		}
	}
	return lines
}

// markedOrder is nil unless text begins with a byte order mark.
func markedOrder(text string) binary.ByteOrder { return byteOrderMarks[text[:min(2, len(text))]] }

// cutUTF8 also ends the line at a zero byte, and where UTF-16 begins.
func cutUTF8(text string) (line, rest string) {
	for i := range len(text) {
		if text[i] == '\n' || text[i] == '\r' || text[i] == 0 {
			return text[:i], text[i+1:]
		}
		if markedOrder(text[i:]) != nil || startsUTF16.MatchString(text[i:]) {
			return text[:i], text[i:]
		}
	}
	return text, ""
}

// cutUTF16 also ends the line before a zero or a byte order mark.
func cutUTF16(text string, order binary.ByteOrder) (line, rest string) {
	var units []uint16
	for text != "" && !strings.HasPrefix(text, "\x00\x00") && markedOrder(text) == nil {
		if len(text) == 1 { // Big-endian text with no mark is read from its second byte, so it ends in half a character.
			return string(utf16.Decode(units)) + strings.Trim(text, "\x00"), ""
		}
		unit := order.Uint16([]byte(text[:2]))
		text = text[2:]
		if unit == '\n' || unit == '\r' {
			break
		}
		units = append(units, unit)
	}
	return string(utf16.Decode(units)), text
}
