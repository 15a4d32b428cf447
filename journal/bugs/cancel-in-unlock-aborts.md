# cancel-in-unlock-aborts

State: fixed.

Found by a model that tested guards, ties and deadlines. A cancellation that was pending when a guard's destructor ran ended the whole process with SIGABRT.
Its cause, fix and test are those of [cancelled-waiter-costs-peers-locks](cancelled-waiter-costs-peers-locks.md).
