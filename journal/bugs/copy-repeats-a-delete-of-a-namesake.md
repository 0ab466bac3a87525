# A copy repeats the delete of a namesake

**Who found it.** A tester of deletes.

**How it showed.** A table was backed up and dropped, and its name was used again. The copy from that backup repeated a delete from the later table, and had 60 of 120 rows.

**The cause.** A delete was matched with the source by the name alone.

**The fix.** A delete is left out if every table of the source, and every table that it reached, had been dropped in between. That holds only if no older row can have come back under those names, so a later copy, adoption, restore or upgrade keeps the old rule.
The first fix also skipped an erasure under a drop that was only hidden, which had removed those very rows. A tester found that, and a delete that is final before the drop is now repeated.

**The tests.** `TestACopyRepeatsADeleteFromANamesakeOnlyIfThatMayHaveItsRows`.
