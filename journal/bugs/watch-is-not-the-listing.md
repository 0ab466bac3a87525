# A watch's event was not the net effect of its entry

**Found** at e50b777 by a tester (a model), in a record of clients under plain load: `watch-keeps-a-replaced-rollup-file` and
`watch-omits-what-an-added-file-hides`.

**How it showed.** A client that followed a rollup's table kept a dead file for good, or showed a window's old rows beside its new ones.

**Cause.** Jobs that end together land by one entry, and an event is applied as remove, hide, add. A file that one job added and the next removed was
in both lists, so it stayed. An added file was annotated when its own job landed, so it missed what a later job of the entry hid.

**Fix.** `Edits.Of` drops a file that an entry both adds and removes. Outputs are annotated once the whole entry has been applied. Neither is
replicated state, so the fix holds at every level. One event for each job would also have worked, but two events would then share an index, and a
watch resumes by index.

**Cost.** One map for each event.

**Test.** `TestAnEventIsTheNetEffectOfTheJobsThatLandTogether`.
