# Status dropped a removed writer before its removal was durable

**Found** by a model, in the simulator.

**How it showed.** All writers lost power just after `status` had stopped listing a removed one. A majority of those that it listed then elected nobody.

**Cause.** The disks learn that a change of voters is saved only with the next command. The answer to the removal waited for that, and `status` did not.

**Fix.** `status` lists the writer as leaving, with no vote, until a command has followed. It tells that from the state alone, so readers do so too.

**Cost.** None that shows: the next command comes within a quarter of a second.

**Test.** `TestARemovalThatStatusShowsOutlastsAPowerCut`.
