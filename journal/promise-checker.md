# Checking the promises from outside

## Problem

The simulation checks the promises from inside, without TCP, TLS, HTTP or etcd, and its authors knew the code. The
checker in `tests/promises` was written from the documents alone, before reading any source, and had to work on real
machines too, where another tool injects the faults and a power loss kills the auditor with the worker.

All runs below shared a 32-core host whose load average was between 100 and 800.

## Design

| Question | Options | Choice |
|---|---|---|
| When to judge | While running, or from records | **Records.** One checker serves both settings, and a failure can be studied afterwards. |
| Was a piece on two machines when it was reported? | Read the replicas after the reply, or watch the directories | **Watch.** A read after the reply misses a replica that was 50 ms late, and races with deletion. The rename's `ctime` is compared with the first reply. |
| How to outlast the faults | One endless job, or a short job repeated | **Repeat.** Starts, results and deletions meet faults too, accuracy has a final step, and one reference serves every repetition. |
| Missing evidence | Pass, fail, or count apart | **Count apart.** A run fails if the undecided cases are as many as the confirmed ones. |

## It can fail

Each defect was planted in a scratch build, switched on in turn. The trainer's own check of row ages and its comparison
of reference checksums were removed. With no defect switched on, that build passed.

| Planted defect | Faults | Reported as |
|---|---|---|
| No wait for a late frame | 6 | 105 uses of rows older than S in the traces; 3 of 8 jobs with another digest |
| Commit after one replica | 3 | 60 of 255 pieces reported before their second copy existed. The copy did arrive, and every digest was right. |
| Caches of the previous checkpoint | 3 | 2 of 6 jobs differ, from the step after the restored one; in another run, also 324 uses of old rows |
| The same, with current version stamps | 3 | 2 of 6 jobs differ |
| First gradient after a recovery applied twice, with the counter corrected | 3 | 2 of 6 jobs differ |

The replies never showed the first defect, because a remaining internal check restarted the generation before the step
was reported. `falsifications.py` keeps 21 edits of correct records, at least one per promise, that must be reported.

## What it found

| Finding | Cause | Fix |
|---|---|---|
| Nearly every `recovering` reply had an empty `reason` | The outage's cause was dropped when the new generation started, which is before it trains | The generation keeps its cause |
| etcd had no quorum for over 3 minutes after all coordinators were killed | The kills were 50 ms apart, and the last coordinator removed the first one's member in between. That member had the longest log, was invited at every restart, applied its own removal and exited. | A removed member is passed over. 42 staggered kills on the old build did not hit the window again, so the regression test is a deterministic one in `tests/coordinator`. |
| A worker grew by 0.7 KB per step in the soak | The history was held as parsed protobuf records | `StepHistory` keeps it serialized. At step 97,000 of a small job with one recovery: 69 MB before, 48 MB after, from about 24 MB. Checkpoints have the same bytes. |

The history still grew, on disk too, until it moved into [append-only pieces](step-history.md).

## Where the checker was wrong

- **A manifest seemed late on the second machine, twice.** The leader revises a manifest at once when a job ends or a
  worker dies, and the first revision came and went between two scans. Excusing late manifests would have weakened the
  check. The auditor now reads inotify events, and a case is undecided only if such a file was seen.
- **An export exited with status 5** while every coordinator was down, as documented. The recorder now retries.
- **Soaks of 7 to 9 minutes failed on etcd's memory,** which rises for up to ten minutes and then swings between 100 and
  250 MB. One that restarted every coordinator every few seconds also failed on descriptors, when a follower first
  became the leader. The limits stayed, and a soak needs 25 minutes.

## Results

Six runs of 7 to 8 minutes (seeds 4 to 9), on builds with the first fix and, for seeds 7 to 9, the second:

| | |
|---|---|
| Faults; jobs; recoveries | 539; 436; 296 |
| Requests | 347,344 |
| Uses of rows within the bound | 4,281,740 |
| Pieces on two machines in time | 54,796, and 42 undecided |
| Step digests equal to the undisturbed run's | 330,613. 37 jobs diverged, each after a new map or a lost cache. |
| Jobs within one point of synchronous training | 436 |
| Violations | 0 |

Steps resumed 0.22 to 0.69 s after a SIGKILL of a worker (9 cases without another fault). In 115 cases of a brief pause,
a slow link or a coordinator's fault alone, no job rolled back. A separate run of 56 faults put all three coordinators
on old directories 11 times; the saved step never fell, and all 22,700 digests were equal.

On the build with all three fixes, the six pytest runs and runs of 43 and 27 faults (seeds 10 and 11) passed.

### Soaks

| Build | Minutes | Faults | Recoveries | Steps, all with the undisturbed digest | Resources |
|---|---|---|---|---|---|
| Before `StepHistory` | 60 | 580 | 184 | 206,150 | **Failed** 5 of 46 series |
| With it | 26 | 257 | 78 | 81,850 | Passed |

The hour broke no other promise. Four workers' memory failed: the peak of the one that never restarted went from 134 MB
in the first half to 199 MB. That worker's disk failed too, at 22 and then 47 MB, because each `model` piece had reached
13 MB of history; `StepHistory` does not change that. With it, the same worker's peak was 81 MB at step 82,000, against
about 102 MB before. The hour was not repeated.

Descriptors, threads and etcd's database (17 MB) and directory (274 MB) were flat. The coordinator that never restarted
went from 103 to 111 MB, which is within the limit but had not stopped. Without faults and with one malloc arena, a
leader was flat over 2,272 checkpoints, and heaptrack found under 2.5 MB live after 5 to 8 terms on loopback. With TLS,
the live heap rose from 9 to about 14 MB over 15 terms; the cause was not found.

Exporting these long jobs took from 31 to 203 s on the saturated host, which was not looked into.

## Review of the two corrections

An independent review found both slightly less strict than what they replaced. Both were then tightened.

- A transient file made a case undecided whatever its checksum and generation, and counted from the start of the
  previous scan (41 ms at the median). It must now match the piece's generation and checksum; the API gives no checksum
  of a manifest, so any revision of the right generation counts. inotify events have no timestamp. The time of reading
  one would raise false alarms whenever the auditor is descheduled, so a thread polls every 2 ms and records when it last
  found the queue empty. Three falsifications cover the checksum, the generation and the time.
- An export that wrongly exited with status 5 once was retried without a record, and had lost its `--retry-timeout`. It
  has the timeout again. Each retry is recorded with requests to every coordinator during the export, and is a violation
  if one of them answered throughout.

## The second check

Since the first check the system had gained history pieces, archive retries, connections that outlive generations, tree
all-reduces, relays, direct writes, a new guard and a new straggler detector. The promises were listed again from the
documents and compared with what the checker judged.

| Promise | Before | Now |
|---|---|---|
| The five promises; reasons; idempotency; flat resources; rollbacks of coordinators | Checked | Unchanged |
| The same with history pieces | Only in the soak, without moves or results | `--workload long` |
| The same with changes of mode, sliced all-reduces and direct writes | Small pieces and one-round all-reduces; mode changes were not counted | `--workload heavy` |
| The same with tree all-reduces and relays | Never reached: jobs had 3 or 4 workers | `--workload wide` |
| Faults change no loss, metric, guard decision or prediction | Only the weights were compared | Checked |
| A saved step is archived unless `archive_error` is set; an archived step is complete | No job had an archive | Checked by names and sizes, with a `fill_archive` fault |
| A deleted job's files disappear, also from a worker that was down | Not checked | Checked |
| An emptied store forgets no saved job | Only old directories | `empty_all_coordinators` |
| Times of failovers and moves; no rollback after a brief pause; re-created replicas; drains that lose no step; SIGTERM; `resume` and `--resume-from`; HTTP datasets; access control; input limits | Other tests | Other tests |

The archive is listed just after the reply, so a copy that is a few milliseconds late would pass. Five more
falsifications cover the new checks.

One run's check crashed: SIGTERM had interrupted an auditor's write and left a wrong gzip checksum. The auditor now ends
between writes, and that run was judged from the same records without the file's trailer.

### On one host

The load average was 50 to 830. No run had a violation, and none was repeated. Seeds 34 and 35 cover all four models.

| Commit | Workload | Seed | Faults | Jobs | Recoveries | Moves | Also reached |
|---|---|---|---|---|---|---|---|
| 6d579d8 | `small`, before the new checks | 21 | 56 | 46 | 29 | 2 | |
| 6d579d8 | `heavy` | 22 | 28 | 9 | 13 | 2 | Pieces of 6.7 MB |
| 6d579d8 | `long` | 23 | 29 | 4 | 17 | 4 | 8 history pieces |
| dbe72eb | `wide`; kills, pauses and cuts | 24 | 9 | 11 | 6 | 0 | |
| 16f2dc3 | `small`; full archives, slow workers and links | 25 | 47 | 21 | 15 | 0 | 9 jobs with an `archive_error` |
| 16f2dc3 | A 4-minute soak; 13 empty or old stores | 26 | 32 | 1 | 25 | 0 | |
| 16f2dc3 | `long`; slow workers and links, drains | 27 | 25 | 4 | 6 | 6 | 8 history pieces |
| 18a7ebd | `small`; each fault once | 32 | 49 | 56 | 26 | 2 | |
| 18a7ebd | `heavy` on ext4, without namespaces | 33 | 50 | 19 | 32 | 4 | 42 switches to fresh, 35 returns |
| 4036ec5 | `small` | 34 | 55 | 42 | 27 | 2 | |
| 4036ec5 | `heavy` | 35 | 43 | 15 | 25 | 3 | 1 switch to fresh |

The report does not say what caused a move, so no run shows that a slow link did. That `wide` relays rows follows from
its neighbor counts, and was not observed.

### The hour

At commit 16f2dc3, seed 31, with an archive and unchanged limits: 532 faults, 127 recoveries, 22 moves to a spare and 25
history pieces. All 215,900 steps had the undisturbed digest. **The run failed** on 1 of 46 resource series, and was not
repeated.

| Series | Peak in the first half | In the second |
|---|---|---|
| Memory of the etcd member whose coordinator never restarted | 200 MB | **334 MB**, against a limit of 253 |
| Memory of the other two members | 237 and 201 MB | 153 and 189 MB |
| That coordinator's memory; descriptors | 64 MB; 85 | 69 MB; 86 |
| Its etcd database; directory | 19 MB; 273 MB | 17 MB; 274 MB |
| Memory of the worker that never restarted; its disk | 56 MB; 13 MB | 58 MB; 22 MB, within the history's allowance |

That member's memory is a sawtooth that falls to between 44 and 89 MB in every five minutes. Its peaks were 160 to 204 MB
for 45 minutes, then 228, 293 and 334 MB. The cause was [the size of the transactions](etcd-supervisor.md#memory) that etcd keeps in memory.

### On real machines

Ten one-core virtual machines, three of them also coordinators, were deployed as in `docs/operations/cluster.md`, except that
the units' commands were started by hand, under the `halograph` account and with a fixed worker port. An eleventh
recorded two concurrent jobs on 300,000 nodes: GCN on a fixed map, and GraphSAGE of hidden width 128 with rebalancing,
whose pieces reached 39 MB. There was no shared file system, and so no archive.

| At commit 18a7ebd | |
|---|---|
| Faults | 41: 14 power losses (4 of all machines), 11 pauses, 10 partitions (6 one-way), 6 emptied worker directories |
| Jobs; recoveries; moves | 21; 27; 8 |
| Requests | 37,994 |
| Uses of rows within the bound | 242,645 |
| Pieces on two machines in time | 2,298, and none undecided |
| Step digests equal to the undisturbed run's | 10,699. 3 jobs diverged, each after a new map. |
| Violations | 0 |

The clocks were 15 to 94 ms behind the recorder's, and one drifted by 43 ms in 17 minutes. Each machine's median offset
was applied, with a tolerance of 5 ms. The synchronous reference of the second job ran on one host.

The cluster was then upgraded in place to 4036ec5, and GIN and GAT jobs met 12 more faults, three of them power losses
of all machines. **That run cannot be judged:** the recorder's files were not copied before the machines were given
up. The workers' traces remain, with 64,374 uses of rows within the bound and no unmatched frame. The leaders' logs show
that 12 of the 13 jobs had succeeded and the last was running.

### Review of the changed fault tests

Every change since 8eb8085 was compared with the test that it replaced.

| Change | Finding |
|---|---|
| The noisy-machine test allowed 60 steps until a move, where 80 of 100 seeds had needed 30 | Less strict. Restored: all 100 within 30. |
| The all-reduce test lost its bound on bytes for most sizes | Less strict. Restored. |
| The simulated firewall retransmits a blocked request to connect, after seed 595 failed | A milder fault, but the first model was not TCP. Seeds and limits are unchanged. |
| `block_leader_ports` leaves etcd's ports open, after it failed a soak | It had required an election without a quorum. It still requires a new leader. |
| A poll in the etcd tests may take 10 s instead of 1 s | The assertions and the overall timeouts are unchanged. |
| The straggler tests expect other speeds and thresholds | They follow the new policy. |
| A new kind of fault changes what each simulation seed draws | No seed was removed. |

All other changes add checks or follow an interface.

## The third check

Since the second check the guard damps loss spikes, small jobs have more roundings of their weights, etcd holds a job in
segments, and three faults of the leader were closed. The promises were again listed from the documents alone.

| Promise | Before | Now |
|---|---|---|
| Damping survives recoveries | The digests would have shown it, but no job was known to be damped | `--workload damped`; the report counts the generations that start at a damped step |
| The factor's range and growth; no damping without the guard or in the first 9 steps; `damped_step_count` | Not checked | Checked, also after a new map, where digests say nothing |
| `--resume-from` takes the latest step of the latest generation | Any archived step at or above the saved one passed, even a discarded one | The latest one must be the saved step or a successor |
| An emptied etcd with only empty workers denies no job | Only with an external etcd | `empty_store_with_empty_workers`, with supervised members |
| A leader whose HTTP port is blocked resigns | `block_leader_http_port` | Unchanged |
| Roundings of three-partition jobs; segments | Every digest, and every failover | Unchanged |
| etcd's memory stops rising | The soak | Unchanged, and not part of this check |

Three more falsifications cover the new checks, which makes 34.

### On real machines

Three machines were deployed from the Debian package as in `docs/operations/cluster.md`, and an ordinary user took Cora, as CSV
files, to predictions. The machines do not boot with systemd: `systemd-analyze verify` accepts the units, and their
`ExecStart` lines ran unchanged under the `halograph` account, so **no unit has run under systemd**. `rsync` copied from
a local path. The page lacked two facts: that users must be able to write to the dataset root, and when to copy the
dataset if there is no shared file system.

Seven more workers then joined. Two jobs at a time ran on 150,000 nodes for 19 minutes: GIN and GCN on a fixed map,
GraphSAGE and GAT with rebalancing, all with the guard. There was no archive. The synchronous references ran on one host.

| At commit 239685d | |
|---|---|
| Faults | 39: 12 power losses (3 of all machines), 7 pauses, 10 partitions (6 one-way), 5 emptied directories, 3 slow or lossy links, 2 replaced machines (1 with a coordinator) |
| Jobs; recoveries | 22; 41 |
| Moves | 4. Two left a link of 5 Mbit/s: one to a spare, and one to the other workers. |
| Switches to fresh; damped steps; generations that started at one | 11; 406; 1 |
| Requests | 57,412 |
| Uses of rows within the bound | 470,992 |
| Pieces on two machines in time | 3,295, and none undecided |
| Step digests equal to the undisturbed run's | 24,376. 1 job diverged, after a new map. |
| Violations | 0 |

The clocks were 35 to 96 ms behind the recorder's. Each machine's median offset was applied, with a tolerance of 5 ms.
Four machines drifted by 5 to 15 ms from their medians, so a replica that was late by that much could have passed there.

### On one host

Commit 8a2541c adds two values to the damper's saved state, and 70d5f59 includes a later rule of the guard. Neither was
checked on real machines.

| Commit | Workload | Seed | Faults | Jobs | Recoveries | Moves | Also reached | Verdict |
|---|---|---|---|---|---|---|---|---|
| 239685d | The first `damped` | 41 | 47 | 46 | 25 | 0 | 842 damped steps, 1 generation started at one | **Failed** on accuracy |
| 239685d | A 3-minute soak; 13 empty or old stores | 43 | 17 | 1 | 14 | 0 | | Passed |
| 239685d | `small` | 44 | 44 | 20 | 18 | 2 | | Passed |
| 239685d | `heavy` | 45 | 26 | 8 | 14 | 2 | 115 damped steps | Passed |
| 8a2541c | `damped`; kills, drains and empty directories | 47 | 37 | 15 | 33 | 4 | 329 damped steps, 8 generations started at one | Passed |
| 8a2541c | `small` | 49 | 32 | 24 | 13 | 1 | 1,116 damped steps | Passed |
| 70d5f59 | `damped` | 50 | 33 | 20 | 13 | 2 | 240 damped steps, 1 generation started at one; 20 switches to fresh | Passed |

A `long` run, seed 46, was stopped while it computed its references, before any fault. `wide` was not run.

### The failed run

The first `damped` workload had 3 layers, 300 steps, a learning rate of 0.05 and dropout 0.5. Seed 41 drew GIN with S = 4,
and its 22 jobs all ended at 71.7 or 71.8%, against 95.6% for synchronous training. So did the undisturbed run, so no
fault caused it. Every other promise held. The loss overshoots to 8.3 in the second step, and then stays near 0.55, where
the synchronous run reaches 0.26. Commit 8a2541c gives 71.7% too.

| The same job, at 239685d | Below 90% in seeds 41 to 60 | In seeds 41 to 120 | Mean accuracy |
|---|---|---|---|
| With S = 4 | 5 | 18 | 87.2 |
| With `--guard off` | 5, the same seeds | | |
| Synchronous | 2 | 18 | 87.0 |
| Synchronous in bf16 | 5 | | |

The gap over 80 seeds is +0.2 ± 1.9 points, with a median of -0.1; 14 seeds are more than a point behind, and 11 ahead.
The first 20 seeds suggested a bias, and the next 60 did not. A change of precision alone moves a seed between the two
outcomes, so these runs show no harm from staleness, but promise 5 does not hold there seed by seed.

The check was not repeated or relaxed. The workload was replaced: since the damper ignores the noise of dropout, three of
the four models had no damped step in a trial of it. The new one uses only GCN, so it no longer reaches the case that failed.
That hid a failure which the system has not fixed, so the first workload is back, unchanged, as `unstable`. An untried
remedy is to let the guard damp the first updates too, which would also address the inactive units of the wide variant.

### Review of the changed fault tests

Every change since 3b2554e was compared with the test that it replaced.

| Change | Finding |
|---|---|
| The test of a cache rebuild takes one checkpoint, waits for the repair, and pauses the survivors while it deletes | As strict. The assertions and timeouts are unchanged, and the first set-up could leave a replica, in which case no rebuild is right. Periodic checkpoints after a rebuild are left to `lose_cache`. |
| The bounded store has 15 keys instead of 5 | As strict: the count is still exact. Over 3,000 checkpoints it stays at 15 or 16, and segments that were never deleted would make it 19 at the test's 300. |
| The soak excludes `block_leader_http_port` | The soak has the faults that it had, so the new fault's resource use is not measured. |
| The simulation has no list of machines and no HTTP | As strict, but it covers neither fix. |
| `HALOGRAPH_TEST_TIMEOUT_FACTOR` lengthens waits | It is 1 unless set. A run that sets it checks no timeout. |

All other changes to fault tests add checks or follow an interface.

## Totals of release 0.1.0

| Setting | Faults | Jobs | Recoveries | Moves | Violations |
|---|---|---|---|---|---|
| Ten one-core virtual machines, for 19 minutes: power losses, pauses, partitions, slow links and replaced machines | 39 | 22 | 41 | 4 | None |
| One host, seven runs | 236 | 134 | 130 | 11 | Promise 5, in one run |

That run trained a GIN at `--learning-rate 0.05 --dropout 0.5`, and ended 24 points behind synchronous training, with and without faults. At those settings both modes end below 90% for 18 of 80 seeds, but not for the same seeds. [The third check](#the-third-check) has each run's commit and counts.

The soak: with `--seed 31`, on 8 cores shared with other tests, an hour had 489 faults and 126 recoveries. All 135,250 steps had the undisturbed digest, and all 46 resource series passed. These are the peaks on the machine that is never restarted:

| | First half | Second half |
|---|---|---|
| etcd's memory | 94 MB | 92 MB |
| etcd's directory | 132 MB | 133 MB |
| The coordinator's memory | 62 MB | 65 MB |
| The worker's memory | 54 MB | 56 MB |
| The worker's disk | 10 MB | 16 MB |

## The check of 0.4.0

The promises were listed again from the documents, and the checker was read for what it could not report. `suite` now runs eight scenarios side by side, and fails if one does not reach what it is for, such as an early replacement or a switch of modes.

| Gap | Now |
|---|---|
| No cluster had racks | Eight machines in four racks. Each saved piece must be in two racks, and a job succeeds with five replicas of its weights |
| A crash lost no unsynced write | Each disk of that layout is an ext4 image, which a power cut shuts down without its journal |
| The default timeout of 3 s allows no early replacement | Scenarios have 6 or 10 s |
| Any recovery excused the lost steps of a preemption, and SIGTERM was not judged | A generation that only a planned stop ended must keep every step that it reported. That is judged only with timeouts above 3 s |
| The loss of the store met only the soak's one job | It meets repeated jobs, while a client adds and removes users. Each list of users or jobs must show the confirmed changes |
| Any earlier damage of a machine excused a torn piece | The damage must overlap the file's lifetime |
| Nothing exported a running job, resized, cancelled or resumed one, or switched off a drained machine | Each is a fault. An early export must be a prefix of the final history |

The check of accuracy stays weak, because these graphs are small and easy.

### What it found

The first round had 39 runs with 860 faults, among them a soak of 26 minutes, at a load average of up to 370. No run lost a saved step or gave a wrong answer.

| Finding | Cause | Outcome |
|---|---|---|
| A shutdown lost 49 unsaved steps on links of 2 Mbit/s with a queue of 2 s | A transfer's timeout counted only received bytes. A chunk of 256 KiB that needed longer was sent again without end, until its sender was excluded | Fixed: acknowledged bytes count too. On such links, 13 shutdowns before the fix logged 32 timeouts and one lost steps; 10 after it logged one and lost none |
| A rack failed 3 s after another's coordinator had returned, and no leader was elected | [Two voters need both](bugs/etcd.md#two-voters-need-both). The remaining members kept running, so the API reported only etcd's timeouts | The limit stays, and the error names the awaited coordinator. Faults of racks now wait for three voters |
| After one of 13 power cuts, a job waited for the rack that stayed off. The other 12 trained again after 23 to 36 s | Its three workers were that rack and the machine with the old disk. Further replicas follow the commit by 0.2 s, and this job saved every 0.3 s | A documented limit, which the fault now avoids. Placing five replicas before the commit would close it, at the cost of another transfer and sync in each save of a small job. That was not built |
| One idempotency key gave two jobs | An abandoned attempt was still being planned when its retry's job was deleted | A key ends with its job, which the documents now state. `Halograph-Attempt`, which the commands send, prevents it, so that fault sends it too |
| `update --workers` was accepted for a stalled job with `--rebalance off`, and never applied | Only a training job began the move. Found by reading | Fixed |

The checks were wrong three times. One missed replicas that came and went while restarted auditors waited minutes for a core: the kernel divides cores among sessions, and each node has its own. A scenario now has one too, and such a case is undecided. Another expected the soak's two clusters to list each other's jobs. The third allowed one manifest per step, but a job that is cancelled at its last step and resumed saves that step again; only a resumed job's final checkpoint may now do so.

### After the last fixes

`suite --seed 4470` at ceb10525 took 14 minutes on 8 shared cores. Its only report was that third error, and the same records pass the corrected check.

| | |
|---|---|
| Faults; jobs; requests | 192; 117; 171,233 |
| Recoveries; preemptions; early replacements | 132; 35; 10 |
| Shrinks; growths; switches to fresh rows | 16; 11; 43 |
| Uses of rows within the bound | 742,830 |
| Pieces on two machines in time | 15,125, and none undecided |
| Step digests equal to the undisturbed run's | 79,289. 16 jobs diverged after a new map or a lost cache, and equal their replays |
| Generations that a planned stop ended without a lost step | 51 |

### Review of the changed tests

The three open findings are [known issues](../docs/known-issues.md), each with a test that is expected to fail.

| Change | Verdict |
|---|---|
| Faults of racks wait for three voters | Too wide. Now only those that stop a coordinator wait. |
| A power cut restores no old disk if only that and the absent rack have a model piece | Slightly wide, and kept: a piece of an unsaved or superseded step counts too. The rest of the fault still happens. |
| The urgent job's submission sends `Halograph-Attempt` | As strict for the documented limit. The recorder's repeated submissions still send only the key. |
| A resumed job may save its final step twice | Too wide: any request to resume excused it, even a refused one. Now the job must also have been cancelled at that step. |
| 409 is accepted for a cancellation | Too wide. Now every later progress must be `succeeded` or `failed`. For `update` and `resume`, any 409 is still accepted. |
| The test of diverged etcd members damages every copy of the record, and writes while it waits | As strict: its assertions and timeouts are unchanged. |
| `planned-stops` has 400 steps at `--hidden 32 --wire-bits 32`, instead of 300 at `--hidden 128` | Reverted. With the earlier workload, one of 14 shutdowns on congested links reached the checker's `--shutdown-timeout` of 100 s and lost 54 unsaved steps, without a warning in the log. The checker now uses the default of 600 s. The same seed then passed, with shutdowns of 102 and 149 s, as did two further seeds. |
