# A scheduler for the CI

`.ci/run` took 33 minutes on 32 cores. Its stages ran in turn, and each test package held eight cores, even if it had one slow test or none.

All figures below are from a machine with a load average of 80 to 280 on 32 cores. Elapsed times are upper bounds, and CPU times are inflated by shared physical cores.

## Where the time went

| Work | CPU minutes | Notes |
| --- | --- | --- |
| Go tests without the simulator | 37 | 1,241 tests. With two cores each they reserved 157 core minutes, so most of them wait for timers |
| The same with the race detector | About 115 | 22 for the black-box test, and 9 each for the 4,000 shards and the connection flood |
| Safeguards | 77 | 240 removals, nearly all of it compilation |
| Release | 17 | Four platforms and one installation, from a cold cache |
| Models; linter | 5; 4 | |

## Design

Each test is a process of a prebuilt binary. One queue gives each real-time job cores of its own. A second runs the deterministic jobs on all cores under `SCHED_IDLE`.

| Option | Outcome |
| --- | --- |
| Separate cores for the deterministic stages | Not built. Tests with nodes use a quarter of their cores, and the rest would be lost, most of all on two cores |
| One job for each package | Not built. The longest package bounds the run, and a failure names no test |
| Two cores for every test | All 1,219 passed, although two schedulers shared the same eight cores. A test without the detector therefore gets one. 1,245 of them then took 6 min 34 s on eight cores, and none failed for lack of time |
| Order by duration | A job that needs 16 cores then waits behind long narrow ones while cores idle. The order is by core time |

`GOMAXPROCS` stays at least 4 where the machine has that many cores. With 2, a node has one worker, and the detector would miss races between workers.

## Waste

| Waste | Change | Gain |
| --- | --- | --- |
| Archived nodes have fixed ports and IDs, so their tests ran in turn: 370 s for ten archives without the detector, and again with it | A job for each archive, with its own network namespace and `/dev/shm` | The longest such job takes 23 s with the detector |
| A removal recompiles every package above it | No inlining or debug information for the module's packages | From 25.5 to 17.4 CPU seconds for one edit in `shard`. Debug information alone gave 23.4, and `-N` no further gain (16.8). `GOGC=400` for the compiler was not measured alone |
| The unmodified test of each safeguard was linked again | It runs from the package's one binary | One link in two; not measured alone |
| A program with the detector sleeps for a second at its exit | `atexit_sleep_ms=0` | A second for each CLI command and each job |
| A test of 600 clocks takes 144 CPU seconds without the detector | It shares nothing between goroutines, so it skips the detector | Not run to its end with the detector |

The builds of earlier releases, about a CPU minute each, are still repeated by each test that needs one.
One run of the safeguards leaves several GB in the Go build cache.

## The README's command

`go test -short ./...` skips a test when it asks for real nodes, so new tests need no mark. From a cold cache it took 14.6 CPU minutes, of which 8.5 were compilation and 3.7 the simulator.
It therefore runs a quarter of the scenarios, chosen by a hash of their names. It then took 8 min 21 s and 12.6 CPU minutes on two shared cores, with an empty build cache and the modules downloaded.

## Safeguards

An edit was a path and a literal string, so each move or rename broke it. Two alternatives were not built. An edit inside the comment would clutter the protocol's code.
An edit by position in the syntax tree, such as "drop the second operand", would silently change its meaning when a condition gains a term.
The edit now matches tokens in the statement after a comment, and an identifier that has vanished from that statement counts as renamed.

48 removals expected only an assertion's generic text, such as `Not equal`, so an unrelated failure counted as a catch. Each assertion now has a message, and a test refuses generic patterns.
