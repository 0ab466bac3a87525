package parquetfile

import (
	"os"
	"strings"
)

// These leave out parts of the dense format, so that each can be measured alone.
var (
	variant    = os.Getenv("KEELSON_DENSE_WITHOUT")
	noDecimals = strings.Contains(variant, "decimals")
	noZstd     = strings.Contains(variant, "zstd")
	noBytes    = strings.Contains(variant, "bytes")
)
