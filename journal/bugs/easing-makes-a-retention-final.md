# Easing makes an earlier retention final

**Who found it.** A tester of orders.

**How it showed.** A retention was set by mistake, a backup was taken, and the retention was lengthened. After the restore of that backup the mistake could not be undone, and 70 of 100 rows were destroyed within seconds.

**The cause.** The restore eased the retention by a final order, which ends the window of every earlier change, as `--erase` does.

**The fix.** Those orders can be undone themselves, if any order of the state can.

**The test.** `TestEasingARetentionMakesNoEarlierChangeFinal`.
