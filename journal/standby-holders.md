# Standby holders

## Problem

A change of the metadata needed 5 of the 8 holders, and so did replacing one. With four idle holders of 32 machines gone, nothing was saved or accepted until an administrator ran `remove-machine`. A random quarter of 64 machines includes four holders in 9.9% of the cases (hypergeometric).

## What any solution must give up

Suppose that the cluster continues without four holders. Later the store is restored from a snapshot, and those four return beside a fifth holder with an old disk. Under the [restart rule](restart-rule.md) these five were a read quorum, and none shows a later change. So a cluster that replaces four holders by itself must refuse to restart on five holders alone. The only choice is which restarts to refuse.

## Options

| Option | Outcome |
|---|---|
| etcd alone approves new holders while it has kept its quorum | The first idea. It loses confirmed changes in the history above. The model finds that as `kNoJointQuorum` and `kUnaskedStandbys`. |
| The coordinators' directories witness the replacement | Not built. A rollback is a loss of just those directories. |
| 16 or more holders | Not built. Every commit would cost twice the syncs, and half of a cluster would still stop it. |
| A smaller write quorum for replacements, such as 4 of 8 | Not built. Every restart would need 6 holders, and five lost ones would still stop the cluster. |
| All workers witness a replacement by storing the new list | Not built. A list is no version, so promises, adoption and abandonment would each have needed a second path. The header would also name 1,000 workers. |
| **Up to 24 standbys vote, and get the copy only when they are needed** | Chosen. It is the same protocol with another quorum system. |

## The rule

A write quorum is W holders, or two holders and Q of the T holders and standbys together, where Q is half of T, and at least W. A restart needs replies that meet both kinds despite one old disk.

- **Q is at least 5,** so a restart still works without any three machines.
- **Two holders are in every quorum,** so the replies of all holders suffice while they have their files. A cluster that was stopped machine by machine restarts as before. The price is that seven lost holders still need an administrator: 0.01% of the random quarters of 64 machines, and 2.7% of the halves.
- **The refused restarts** are those with an absent holder and at least Q − 1 absent machines, such as 15 of 32.
- **Standbys get the copy after 3 s** without a quorum of responsive holders, not after the failure timeout. A job replaces a silent member after 3 s, and its next generation needs a confirmation.
- **Standbys always store the promise of a term,** because the leader's machine may be among the lost ones.
- **A standby that is not available leaves at once,** also after a SIGTERM, because it only enlarges Q.

In normal operation, a standby costs its name in each commit's header, and one sync per term.

## A wrong guess: all holders have replied

Without standbys, a leader serves once no holder is absent, however many are empty, because no other machine could have a copy. We first kept that exception for the two holders of a quorum with standbys. If one of them returned empty and the other with an old disk, beside the six replaced ones, the leader served without a confirmed change that eight absent standbys had. `remove-machine` of those two had the same effect. The exception now needs the replies of the standbys too. The model missed this because it has no empty disks; tests of the leader and of the quorum functions cover them.

## Checks

The model of the restart rule now has standbys, and uses the product's quorum functions. With the product's sizes, the smallest case is five holders and one standby, which it visits without changes of the set. Changes run on three holders and one standby with W = N, because six machines have too many states. It finds a lost change if the leader does not ask the standbys, accepts one reply fewer from them, or changes the set in one step. A second test compares the read and write quorums for every count of up to 32 machines. It shows that the rule refuses a restart exactly when the absent machines and one old disk could be a write quorum.

`standby_holders_test.cc` runs the leader's code through seeded histories in which the lost machines are the ones that return after a rollback. The simulation adds outages of four holders to its other faults.

On 32 machines with TLS and one network namespace each, four idle holders were switched off. The job saved a later step after 20 s (one run, on a busy host). Before, it saved none.

## The first change of a new cluster still waits 2.5 s

We tried to prove that wait needless, and could not. A coordinator that was installed anew with the bootstrap marker, beside two emptied workers, has the same bytes as a new cluster. Only a running holder that connects can tell them apart, and the wait is its time to do so. It would be needless if the leader knew all machines of the cluster, which it does not. Local clusters start every node themselves, and do not wait.
