# Jobs on 300 machines

## Question

Two of three jobs of release 0.2.0 stalled on 997 machines, whose network opens idle links on demand. The leader has since
[waited for slow links](exclusion.md#broken-and-slow-links), and it now replaces silent workers earlier, which could bring the
stall back. Do jobs finish on that network, also through a lost machine?

One host cannot answer this: `test_wide_failover.py` passes there with 1,000 workers, but every link opens at once. The
network delays links only above 256 machines, so 300 workers and two spares are the smallest cluster that can.
