# One quick call shortens a follower's luck

**Found** by `TestLuckWinsNoLeadOnABucketThatIsSlowAndThrottles`, in one of its twenty seeds, after other changes had redrawn them. Every writer's bucket took about 2 s and refused half of the requests, and the lead moved.

**Cause.** A follower must do better than its leader for as long as four of its calls take. Above one second, only its last call said how long that is. That call had taken 1.3 s, so the follower won after 5.4 s.
Its copies had hidden each refusal, since the first answer of each call was a success.

**Wrong guess.** The trace showed refusals of that follower, so the first fix lengthened the luck of a writer that has stumbled. It changed nothing: those refusals were of a trial, which does not count.

**Fix.** If the last two calls both took over a second, the longer one counts. `TestOneQuickerCallToASlowBucketDoesNotShortenAWritersLuck` shows that.

**What is left.** A longer run of luck still wins. Before the fix, that script moved the lead in 1 of 180 other seeds, and that is too rare to show how much the fix has gained.
