# Keeping the runbooks true

A model that followed the manual as an operator found the commands' messages clear, and the runbooks hard to use. Seven pages had a transcript that a test ran.
That test started a new shell for each command and set up one fault before the page began. So it could not follow a page that sets a variable, starts a process, or has something happen between two commands.

## Options

These were argued, and only the last was built.

| Option | Against it |
|---|---|
| A Go test for each runbook, beside the page | Several already existed. They show that the procedure works, and not that the page gives it correctly. |
| Generate the pages from a run | The output is mostly noise, and changes with every run. |
| Run the page itself, in one shell | The page must mark what happens outside the shell, and what varies. |

A comment line in a transcript, such as "The bucket answers again", tells the reader and the test the same thing. Where a page goes on with a command that the program has suggested,
the test runs the suggestion that was really printed. So the filled-in commands are checked too: after a restore that goes back, the printed `vouch` commands must make the rollup whole again.

The 33 pages take 79 s on three cores of a busy machine, twelve at a time. Most of that is the 45 s for which each of three restores watches the bucket.

## What following the pages found

- A cluster that had yet to form reported that retention was 57 years behind, and blamed the bucket for refusing changes.
- With a zone lost and the bucket down, `status` had nine problems and showed eight. Five were about single writers, and the cause came seventh. Each kind now has its own limit.
- A reader's status left out the archive, so it could not report `archive_behind`.

## What the test misses

It demands the lines that a page shows, and allows others. So it passed while `restore --confirm-time now` left the clock 47 s behind, which a tester (a model) saw at once. That page now shows the count of problems.
Times, indexes and the numbers of writers match anything. Prose, and the pages on deploying and sizing, are not run.
