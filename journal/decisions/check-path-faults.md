# Faults of the check path

| Fault | Options | Choice |
| --- | --- | --- |
| A miss counted its hit, the hit started a read-ahead, and that replaced the page table under the miss's entry index. | Look the entry up again; or run every read-ahead as its own task. | The task. Cache hits already did that, and batch loads had their own workaround for the same reentrancy. |
| A page record was published by a plain store, so another thread could read location 0, the arena's first page. Found by reading, never observed. | Release and acquire accesses on the table; or make the default value invalid. | Location 0 is invalid, which costs a probe nothing. |
| A refused miss stopped the routing of later operands, so `local AND remote` failed where `remote AND local` answered. | Continue after every failure; or deliver the refusal like a failed request. | The latter. Continuing would make a wide batch that cannot succeed issue all its reads. Order can still matter beyond the window of 256 requests. |

A suspected fourth fault, endless prefetch of a corrupt page, did not reproduce: the first minute made 61 reads and the
second none.

## Cost of the correctness fixes

`roost bench --scale local --seed 51 --warm-up 100 --duration 70`, alternating on an idle 32-core AMD EPYC VM. c8729e8
has these fixes, the head guard on every store, object identity between readers and the new connection budgets.

| | f3adcc0 | c8729e8 |
| --- | --- | --- |
| p50, ms | 0.201, 0.203, 0.198 | 0.206, 0.200, 0.204 |
| p99, ms | 1.64, 1.34, 1.36 | 1.19, 1.13, 1.26 |
| Misses, % | 0.431, 0.436, 0.435 | 0.433, 0.433, 0.431 |
| Reader CPU per check, µs | 44.9, 44.9, 44.3 | 46.8, 45.1, 46.1 |
| Store requests per 1,000 checks | 5.10, 5.11, 5.11 | 5.33, 5.34, 5.29 |
| Peak RSS, MiB | 480, 484, 480 | 481, 482, 479 |

The driver changed between the two commits as well, so the lower p99 is not a gain of the product.
