# Rewriting the manual

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## The problem

The manual was exact, and a newcomer could not use it. A review of format 3's manual found that tables held 41% of its 38,000 words, that pages gave the
mechanism before the task, and that several sentences could not be decoded without the source. Nothing said which back end to use. Two thirds of the README
was a list of known issues. Each fixed bug had added a clause to some sentence, and that sentence had then been squeezed to keep the page short.

## The options

None of these was measured on readers. The choice rests on that review and on running the examples.

| Option | Verdict |
|---|---|
| Edit the sentences and keep the pages | Rejected. A guide would still mix what a user must do with how the library does it, and the second part is most of the hard text |
| Delete the rare cases | Rejected. They are true, and an operator who meets one needs them |
| Generate the reference from the headers | Not built. The headers already are the contracts. What was missing was a map between the three languages, and a remedy for each error |
| Sort every fact by who needs it, and then rewrite | Chosen |

A fact stays in a guide if it changes what the reader does. It goes to the reference if the reader would look it up after something had happened, and to the
internals if it only explains why.

## What changed

| Words | Before | After |
|---|---:|---:|
| README | 3,500 | 900 |
| Changelog | 6,100 | 3,100 |
| Tutorial and concepts | 1,300 | 1,900 |
| Guides | 22,000 | 17,000 |
| Reference | 3,800 | 10,100 |
| Internals | 27,400 | 33,100 |

The wrong guess was that saying each fact once would make the whole manual shorter. It removed the repeated tables of calls and limits, but a sentence that
names its subject is longer than one that says "one" or "that", and the tutorial and the pages of calls, options and errors are new. What became shorter is
the text that a newcomer must read before doing a task.

The format pages were edited only where a passage could not be decoded. They are still dense.

## Keeping it true

Reading the pages against the program found two stale statements in the man page. It gave 4,096 for the default of `--max-connections`, and said that a file
needs a restore after every restart. The page on mirrors also said that `fablock cat` joins a region, which it does not.

Tests now hold the parts that drift most easily:

- `tests/install/test_manual.py` runs every example, checks the tutorial's output, and refuses a code block in a guide that is not a whole program.
- `tests/structure/test_links.py` requires a row for every error code, and requires that each name in the table of calls occurs in that language's sources.
- The README's figures and chart are made by `scripts/chart` from one table in `docs/performance.md`, and a test fails if they differ from it. The chart
  shows ranges on a logarithmic scale, because the times span four powers of ten and a bar of the median would hide the bad runs.
