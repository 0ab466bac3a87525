package bucket

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"

	"github.com/aws/aws-sdk-go-v2/config"
)

// byteOrderMarks are those of UTF-8 and UTF-16.
var byteOrderMarks = []string{"\xEF\xBB\xBF", "\xFF\xFE", "\xFE\xFF"}

// blameMarkedFile adds a likely cause to a failure to find keys. The SDK passes over a profile behind a byte order mark in silence.
func blameMarkedFile(err error) error {
	if err == nil {
		return nil
	}
	for _, file := range []string{
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename()),
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename()),
	} {
		text, _ := os.ReadFile(file) // One that cannot be read has no mark.
		if slices.ContainsFunc(byteOrderMarks, func(mark string) bool { return bytes.HasPrefix(text, []byte(mark)) }) {
			return fmt.Errorf("%s begins with a byte order mark, which AWS's library cannot read, so save it as plain UTF-8: %w", file, err)
		}
	}
	return err
}
