# Five cases whose set-ups are now refused

These cases exit with 2, since an adoption in their set-up fails. A model checked each refusal against the rules for adoption, and ran a private copy of each case on the build of `27504143`. No refusal was needless.

| Case | Why the set-up is refused | The copy, with only `--allow-repeats` added |
|---|---|---|
| `statistics-with-no-null-count` | Two rows with no tag have one time. No row may be merged away unasked. | Passes, with 3 points. |
| `two-adoptions-at-once-let-the-earlier-file-win` | Each site's two files have the same point. | Passes. The earlier file wins at none of 2,250 sites. |
| `adopt-after-going-back-adopts-nothing` | Its first adoption leaves out the tag that tells 20 files apart. | Passes by a refusal, which the case allows: the originals were handed over, and may yet be deleted. |
| `adopt-straight-after-a-drop-adopts-nothing` | Its first adoption leaves out the tag that tells each file's two rows apart. | Passes, with 30,000 rows after each of 3 drops. This was on a later build: a first run, at a load average of about 200, was ended at 400 s after two good attempts. |
| `undo-of-a-drop-keeps-a-second-adoption` | It has no repeated rows. It adopts originals again after a drop, though a turbine was erased from them. An erased row may never return by adoption. | Still exits with 2. |

A second copy of the last case accepts exit code 3 from that one adoption, and has no flag added. It passes: the undo is exact, no erased row is back, and the correction stands.
