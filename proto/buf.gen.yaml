version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: ..
    opt: module=github.com/tidewell-grid/keelson
  - local: [go, run, connectrpc.com/connect/cmd/protoc-gen-connect-go]
    out: ..
    opt: [module=github.com/tidewell-grid/keelson, package_suffix]
