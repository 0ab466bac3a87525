package model

import "context"

type turnKey struct{}

// WithTurn returns a context whose requests to the bucket take their turns in the node's queue under one name, in place of
// their tables'. So work that spreads over many tables holds up the rest no more than one table would.
func WithTurn(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, turnKey{}, name)
}

// TurnOf returns the name that WithTurn has given, or "".
func TurnOf(ctx context.Context) string {
	name, _ := ctx.Value(turnKey{}).(string)
	return name
}
