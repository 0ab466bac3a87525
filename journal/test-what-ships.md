# The fault tests run what ships

**The problem.** The last release had a green CI and a clean last check, and testers then found some 90 bugs in it. A review of the tests showed why.
No seed of the simulator and no run of `keelson chaos` had an undo window, a standby, an addition or a window that is made ahead. Only scripts had each of these, one at a time.

## The simulator

Each seed now draws an undo window, three tiers and a standby, from a random stream of its own. So the scripts keep their histories, and so does a seed that draws none of the three.

- The model keeps, for each row, every delete that has matched it. An undo gives back the rows that only undone deletes have taken, and the table is compared at that entry.
  A refusal within the window is a violation too.
- The executor keeps the tag in the lowest bit of a sum, since the product adds only to rollups that keep tags.
- Each landing is compared with the rows of the history, or for an upper tier with the tier below. A check at the end of the run would mostly miss a wrong top window, since the next late point has it made again.
- The storm alone seldom lets one leader close a top window. So half of the seeds with tiers first close two in peace, with slow uploads and a late point.

With the fix of the top tier's sums taken out, seed 32 finds that bug. It is now one of the plants that every long run must catch.

**Wrong guesses.** I expected a mirror to pass over the files of the bulk table, which had no objects. It does so only outside the cluster's folder, so those files now get objects while there is a standby.
I first kept the standby through the timed phases. Once every commit waited for the archive beside one, seed 239 got no answer for 30 s: a bare majority on a bucket of a second a call had to land a checkpoint first, since its logs of two entries no longer reached the archive. The promises allow that, so the standby has a storm of its own after those phases.
I also took each refusal of an early undo for a violation, but an id that is minutes ahead of the cluster's clock is rightly refused.

## Real processes

`keelson chaos` and the scripted faults draw the window too, and their checker judges undos and the standby.

| Choice | Why |
|---|---|
| The run ends by making its hidden orders final. | Every older check of expiry and of deletes then holds as it was. The other way was to teach each of them the window, which would have loosened them. |
| 800 series with names of 2,000 characters make each window a MiB. | Folds, additions and windows that are made ahead begin at that size, in every tier. Ordinary series would need about 9,000 of them, and a core for each cluster. |
| Only two scripts have that ballast. | The scripts take most of CI's time. |
| Only those two have a standby, and half of the runs of `keelson chaos`. | For a while every commit waited for the archive beside one, so the scripts did not test plain commits. That has been taken back, and P4 is judged there too. |
| Late points pause for 3 s before some top windows close. | With a quarter of the load late, some earlier window was always due again, so none was ever made ahead. A print in a patched build showed that. |

Bugs that were planted in the program itself were caught on real processes: the top tier's sums, an addition that counts its window twice, and an undo window that ends early.
The checker does not promote the standby, and does not judge the lag that the cluster reports. The simulator does the first.

## Tests that passed by luck

Two expected failures searched from a seed that was known to show their bug. Any change of timing made that seed worthless, and one search then ran for over ten minutes.
That one now aims at its cause: three requests in ten that are refused in spells pass the budget in every seed that was tried. The other searches 32 seeds at a time.

A script that is late in one seed of a hundred was played in 27, and had to pass in all. It now plays 200, and fails at a count that chance gives once in 10,000 runs.
The four older tests of a share of seeds use the same bound, which is about half of what they allowed.

## What the new histories showed

Seed 91 found [a lost read that held a rollup](bugs/lost-read-holds-a-rollup.md).
Seed 24 of the restores showed a wrong check. A restore had fenced the archive and then failed, and the check demanded of the second attempt the entries that the fenced writers had saved since.
None of those had been confirmed, and the restore did not claim every commit. The check now demands what was saved before the fence, and all that was confirmed after it.
