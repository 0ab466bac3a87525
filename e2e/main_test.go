// Package e2e_test checks Keelson from outside, on real processes and through real clients.
package e2e_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }
