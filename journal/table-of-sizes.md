# The table of sizes

`metrics` once corrupted its heap above 1,024 domains, and no test noticed. `tests/cli/test_sizes.py` now runs every command on one region of 4,400 domains and 64 seats, by path and through two servers, and compares each answer with what was put in.

| Choice | Why |
|---|---|
| 4,100 columns, with datasets and held domains among them | The tools' batches have 1,024 or 4,096 domains, so the brief's own size passes only the first threshold |
| A small C++ program fills the region, and stays as 56 peers | It is built under the sanitizers as the command is. One process for each peer would not fit a small machine |
| The test notes each option that it passes, and compares that with `--help` | A list written by the author could say that an option is covered when it is not |
| One history, and not a test for each command | Filling the region through servers takes most of ten seconds |

It found no bug. Its seven early failures were all wrong expectations of ours. For example, a forced format does not start positions at 0, and a steward takes no office until eight columns have rows waiting.

It takes about 20 s by path and 60 s through servers on a crowded machine. Under the thread sanitizer the second half had not ended after five minutes, so there it runs only by path.

Options that only say how to connect, those of mirrors, and `self-test` are listed as having no size. Thresholds that need far more data are not passed, such as a restore's 262,144 lines past a tail.
