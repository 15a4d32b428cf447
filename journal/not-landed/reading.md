# What was added to reading.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## A second look

Those figures were the best of nine rounds over the same rows. One pass over 256 MiB gave only 1.6 and 5.8 GB/s, and a profile of that pass showed two more causes.

| Change | Measured by itself, on a busy machine |
|---|---|
| The first line of each page is invalidated first, so that the pages are looked up side by side | Invalidating 256 MiB in a bare loop went from 21 ms to 9 |
| A load prefetches one page ahead | Loading them went from 21 ms to 16 |
| It also touches the pages of the next window | Both together went from 42 ms to 19 |
| A frame's check gives a boolean, and not an optional body | The decoder went from 115 ms to 72 for 4 million rows. Over half of its samples had been at copies of that optional, whose wide loads waited for narrow stores |

Loading four or eight pages in turn, line by line, was slower than one at a time: 25 to 28 ms. So was prefetching the whole window first.
