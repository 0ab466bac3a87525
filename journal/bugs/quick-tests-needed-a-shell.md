# The quick tests needed a shell on the path

**Found** by a tester (a model), in [the check of the last build](../last-build.md).

**How it showed.** With only Go on the `PATH`, `go test ./...` failed `TestWhatIsLeftOut`. The other 83 packages passed.

**Cause.** The test took `sh` for a program that is surely there.

**Fix.** It takes `go`. The test itself shows it, when it is run with that `PATH`.
