# What was added to tick.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

That part was only reasoned. Once measured, it did harm, and was taken out.
The averages behind the tick now fall by halves when a sample is far lower, so that an overload ends with its cause.
