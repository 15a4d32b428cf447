# The test loop

## The problem

There was one way to run the tests, whose seven stages ran in turn for 24 to 29 minutes. Two of the last four runs of CI failed on an unsteady test, and the log named neither. Every test had a limit of 900 s, so a hang cost a quarter of an hour and showed nothing.

## Where the time went

A review had estimated 4,200 s of compiling for one tree, and proposed to give the exhaustive tests one seed and a stride in a quick loop. We measured first, on 32 cores with some other work:

| Part | Core-seconds |
|---|---:|
| Compiling and linking one tree | 2,100 |
| All 1,813 C++ tests, with every seed | 1,850 |
| The searches | 1,740 |
| `tests/bugs` | 2,000, mostly asleep |
| The benchmark's chaos test | 580 |
| The command and Python | 460 |
| The models | 370 |
| The audit, which runs alone | 120 s of the whole machine |

So all of the simulated tests together take under two minutes of 32 cores.

## Options

| Option | Verdict |
|---|---|
| One seed and a stride for the exhaustive tests | Not needed. It would save under a minute, and the quick loop would then miss removals that the suite catches |
| Choosing tests by the linker's dependencies | Every test links the library, so it chooses them all |
| Filing `tests/bugs` by area | Not done. Its modules are by symptom, and most cross several areas. The quick loop takes those of up to 20 s, and any whose own file changed |
| **Every simulated test, and the short real ones** | Chosen. The quick loop then has every recorded catcher of a removal, which `sim.catchers` checks |
| A scheduler of our own | CTest already has one. The runner only writes one graph from several trees |
| A wrapper around each test, for its limit | It would inherit the sanitizers' preloaded libraries, and change the tests' parent. The runner watches CTest's children instead |

The whole run has two graphs: the release build's tests with the stages that install and emulate, and then both sanitizers. One graph would have to wait for all three builds.

## The result

On 32 otherwise idle cores, after a change to `src/lock/repair.cpp`, the quick loop ran 2,213 tests and the lint in 200 s, of which 8 were the build. A change to a widely used header adds about 75 s of compiling.
The whole run took 1,068 and 1,188 s with a mostly warm compiler cache and some other work beside it, for 6,413 tests. The release took 1,432 s in CI with a cold one, so the two do not compare exactly.

## What went wrong

- Writing a hung test's stacks to its standard error lost them, since pytest points that at a file of its own. The runner now keeps them itself.
- The first whole run had no times for the sanitizers, and shared the machine with a load of 100 to 250. Eleven sound tests passed their limits. A limit that is too near is a new way to fail by luck, so a sanitizer's test with no time of its own gets five times its plain one.
- At idle priority the sanitizers' builds made no progress at all beside other people's work. That is right for CI, and slow on a shared machine.
