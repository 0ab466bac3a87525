# The time that the tests take

**The problem.** The README's `go test ./...` took 13 to 18 minutes on two cores, with its compiling, and `.ci/run` took 30 on 32. The aims were 3 minutes once compiled, and 15.
All figures here are of single runs on a host that eight developers shared, at load averages of 50 to 170.

## The quick run

On four cores it took 166 s once compiled, and 495 s of CPU. No test stood out: about 120 took a second or more, and 77 tests of InfluxQL each spent 3 s starting and stopping a cluster.

| Option | Verdict |
|---|---|
| A higher `-parallel` for packages that sleep | It saves no CPU, and two cores have only 360 s of that in 3 minutes. Not built. |
| Mark each test of about a second as long, by its time with `-parallel 1` | Taken. The models of points, of restores and of released histories keep a few seeds each. |
| Mark the helpers that start a cluster, in `e2e` and `engine/influx` | Taken, since a new test is then long by itself. `keelson dev` and two tests of InfluxQL stay. |

It then took 138 s on two cores, with only Go on the PATH, and 213 s of CPU. No check was deleted.

## The whole run

It used to lint, then run `e2e/faults` alone, and only then start the simulations. Those are now lanes that run side by side.

| Change | Why |
|---|---|
| The simulations run at idle priority, and start before the installs | They use most of the CPU, and do not mind waiting. The lane of all other packages had used only about 2,600 s of it after 11 minutes. |
| The fault tests have the highest priority | They took 446 s beside all else, and passed. |
| `GOGC=400` for the simulations | Two scripts took 13 s of CPU in place of 18. |
| The slow tests of `e2e` are parallel | Go runs all tests that are not before any that is. Those were still running after 11 minutes. A test whose subtests alone are parallel counts among them. |
| Planted bugs are built and searched side by side | About a hundred were compiled one at a time. |
| The twelve seeds that must repeat themselves run side by side | They took 133 s of one core, while their package waited. |

To split a package's tests over several processes would have overlapped the serial ones with no edit. It was not built, since it would help only CI.

A whole run then took 1,466 s at load averages of 100 to 210. Lint ended at 411 s, the fault tests at 496 and all other real processes at 595.
The rest was the simulations, which at idle priority got few cores from the developers' own work. So the aim of 15 minutes on a machine with nothing else to do has not been measured.

**What went wrong.** The first run of the lanes ended after 13 minutes with a full disk. Each planted bug adds its builds to Go's cache, as each developer's changes did.
