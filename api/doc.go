// Package api is Keelson's Connect API: the messages and services generated from proto/keelson/v1,
// and their conversions to and from package model.
//
// A function named XOf converts from model and cannot fail. A Model method converts to model, and
// returns a *model.Refusal that names whatever is malformed.
package api
