// Package proto holds the protobuf sources of the API, the log and the peer protocol.
package proto

//go:generate go tool -modfile=../tools/go.mod buf generate
