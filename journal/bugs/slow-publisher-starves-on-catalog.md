# A slow publisher starved on the catalog head

An independent model tester published at 250 ms of store latency beside a writer at 40 ms that made 14 additions a second. Every
publish ended with `outcome_unknown` after about 34 s, and `rebuild-catalog` failed likewise. The head and its guard never stood
still for two of the slow process's round trips.

| Cause | Fix |
| --- | --- |
| Only a loser listed hints, and the fast writer never lost. | A process that announces continuously lists them once a second. |
| A hint was posted once, and ignored after 4 s. | A loser posts it again every 2 s, by its own clock or the last winner's, whichever is later. |
| With its entry in the head, the loser still had to win the guard. | After a lost swap of the guard, it succeeds if the guard has passed its position and the current head continues both. |
| No hint can express a rebuild, a fence, a snapshot or a batch of over 16 entries. | After four losses the process writes `catalog/pending/pause`, and deletes it when it is done. Announcers wait while they list it. |

A pause alone would have covered every case, but each remote publish would then delay all unsubscribes. Neither hints nor pauses
decide anything: the swaps and the guard do. The content of the head and the guard is unchanged.

`SlowPublisherTest` lets a writer announce between any two requests of the slow process. Its test of a guard on another branch
failed at first because all its entries had the same ETag hash, which is the only input of the log's digest.
Seed 207 of the storage simulation then showed that nothing deleted the pause of a crashed process. The collector now does.

The costs are one LIST a second in a busy writer's announcements, and a delay of up to 5 s for an announcement that meets a pause.
A pause counts for 4 s after its modification time, so a writer whose clock is further ahead of the store's ignores it. A writer of
b050df6 helps nobody until it loses a swap.
