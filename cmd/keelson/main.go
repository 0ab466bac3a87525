// Keelson is the control plane for a database on object storage. Run `keelson --help`.
package main

import "github.com/tidewell-grid/keelson/internal/cli"

func main() { cli.Main() }
