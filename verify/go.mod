module github.com/tidewell-grid/keelson/verify

go 1.26.0
