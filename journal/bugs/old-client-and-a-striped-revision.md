# The second release's client misreads a revision by stripes

**Found** at e50b777 by a tester (a model): `old-client-and-a-striped-revision`.

**How it shows.** A revision by stripes is a pending delete that only its field `striping` narrows. A program from before that field drops it, and hides the whole window of that file until it is rewritten.

| Tried on paper | Why not |
|---|---|
| Refuse a client that does not say that it knows the field | The third release's client knows it and does not say so. Its requests are the same as the second's, byte for byte, so programs that are right would fail now and then. |
| A form that the second release cannot parse | Both parse a pending delete with the same checks. |
| Tell the two by their transport | They have the same version of Connect, and so the same `User-Agent`, and set no header of their own. |
| A fault in an old field that a new one overrides | The third release's new fields only add, and it checks the old ones first. |
| Spell the stripe out as tags | The catalog does not know the tag's values. |
| Never leave such a delete pending | Every late point would make its whole window again, which is what stripes are there to avoid. |

The last idea was to make both clients wait for a state with no such delete, and refuse them if none came. That was measured on processes, with 200 series, 30 windows and uploads of 50 ms.
At 1, 5 and 20 late points a second, 8%, 40% and 81% of the listings had one, and the longest wait for a clean one rose from 0.1 to 3.8 s. So on a busy table the last release's programs, which are right,
would be refused for the sake of older ones.

So at first it was only listed as a break.

**Fix.** Only the last release's clients are now owed service, and those ask for packed listings, which no client did that drops the field. So the first idea in the table became possible.
A caller names its features in `Keelson-Knows`, and a page that needs another is refused. One that names none is served, as the manual promised to curl and to gRPC clients, unless its request is that of an old Go client.

**Cost.** The clients of the third and fourth releases are refused too, while a revision by stripes is pending. A program on stubs that were generated before the field existed is still served, since it looks like any other that names nothing.
To refuse every binary caller that names nothing would have covered it, and broken all that are right.

**Test.** `TestAClientThatKnowsNoStripingHidesNoOtherStripe`.
