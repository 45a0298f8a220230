# Two of 5,000 new simulation seeds fail (open)

**Found** by `KeepsEveryPromiseUnderFaults` with the seeds 810001 to 815000, at commit 149079d9. Both repeat on another host. Neither has been shown on real processes, or traced to a line.

| Seed | Violation | What its log shows |
|---|---|---|
| 811724 | A worker deleted a replica of a retained cache that was not surplus | A third holder returned 2.6 s after another holder's machine had failed silently, before the leader had noticed. The deletion probably counted the failed one. The cache was of an earlier step than the saved one |
| 810639 | Caches were rebuilt although no piece had lacked a replica for over 1.8 s | Two workers had blocked disks, and others were restarting. The checker may count a blocked disk as readable, so it may be the one that is wrong |

No weights were lost in either. There is no test that is expected to fail, because a seed's faults change with the code.
