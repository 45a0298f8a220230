# cgroup limits in admission

## Problem

A worker reported its host's memory and its CPU affinity. With six workers in cgroups of 150 MB each, a job that needed several times that was admitted, and the kernel killed one worker after another.

## Options

| Option | Verdict |
|---|---|
| Report the limit as the host's memory | Workers in separate cgroups would share one limit. |
| Give each worker its limit divided by the workers in its cgroup | A local cluster in a container could not give one worker most of the memory. |
| Count a job against every ancestor cgroup and the host | Exact, but placement would need a tree of budgets. |
| **One pool per cgroup that sets the lowest limit** | Placement stays as it was. Where a host's pools add up to more than its memory, each gets a proportional share, which can refuse a job that would fit alone. |

A cgroup is identified by its inode, because containers see their own as `/`.

## The margin

`plan` predicted between 0.88 and 1.05 of the measured peaks, so admission adds a tenth. It also adds 128 KiB per connection, which is a guess.

## Not done

A limit that changes after the worker starts is not seen. cgroups that are mounted elsewhere than `/sys/fs/cgroup` are ignored. Version 2 and CPU quotas were tested against files, and only the memory limit of version 1 against a kernel.
