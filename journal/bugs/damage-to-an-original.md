# Damage to an original was read as data

**Found** at 13e2537, where the manual stated it as a limit.

**How it showed.** A changed byte in a value or a name gave a wrong answer and no error. NaN and the infinities were left out with no word.

**Cause.** Most writers store no checksums, and Parquet has none for a footer.

**Fix.** The adoption makes a seal like that of our own files. It lies in the file's meta for up to 256 KiB, and otherwise in an object that is named by its digest. A lost seal counts as none. The command also names the columns with NaN or infinite values. Those still give no point, since no point can hold one.

**Cost.** One more pass at adoption, and one more request to open a large original. Seals take 4 bytes for each 16 KiB, and are never deleted.

**Test.** `TestLaterDamageToAnOriginalIsNotReadAsData`, `TestValuesThatGiveNoPointAreRemarkedOn`.

A file that is damaged later still holds up its window's rollup until it is put back or dropped. To go on without it would make that rollup wrong.
