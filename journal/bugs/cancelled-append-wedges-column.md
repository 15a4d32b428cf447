# cancelled-append-wedges-column

State: fixed.

Found by a model that tested guards, ties and deadlines. Its cause, fix and test are those of [cancelled-waiter-costs-peers-locks](cancelled-waiter-costs-peers-locks.md).
