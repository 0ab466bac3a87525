// Package lint holds the tests that keep the tree and its documents true to each other. The rules
// for packages are read from the table in docs/internals/packages.md, so that page cannot drift.
package lint
