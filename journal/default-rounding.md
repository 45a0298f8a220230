# Rounding cost default jobs 1 to 7 points

**Superseded** by [reduced-defaults](reduced-defaults.md).

**Found by** the outside check of 0.2.0, whose case with a count column beside embeddings still failed in bf16, and by independent tests of training.

**Symptom.** That case ended 1.15 points behind, where synchronous runs on other worker counts differ by 0.2. Single runs of chameleon-regression lost up to 6.8.

**Cause.** The defaults rounded products to bf16 and exchanged rows to 4 bits. Mean and worst gap, before jobs had a synchronous start:

| Products, bits per exchanged value | chameleon-regression, 10 seeds | A count beside embeddings, 3 seeds | 5-layer GCN with dropout on a random tree, 10 seeds |
|---|---|---|---|
| bf16, 4 | -0.5, -6.8 | -0.7, -1.2 | -0.9, -4.2 |
| bf16, 16 | +0.2, -0.7 | | -0.6, -4.4 |
| fp32, 4 | +0.3, -0.5 | 0.0, -0.2 | -0.8, -3.2 |
| fp32, 8 | | | -0.2, -2.9 |
| fp32, 16 | | | -1.2, -8.8 |
| fp32, 32 | +0.2, -0.2 | -0.1, -0.2 | -0.3, -2.0 |
| Synchronous on other worker counts | 0.0, -0.1 | -0.1, -0.2 | -0.2, -2.3 |

**Fix.** The defaults are fp32 and 32 bits, the only pair that stayed within the synchronous runs' own spread on the tree. They depend on neither the staleness, the dropout nor the processor. A started job keeps its formats.

**Tried.** Computing point 0 locally in fp32, as an int8 job does after its fallback, made no consistent difference on the count column: -0.8 against -0.1 over three seeds without the synchronous start, and -0.1 against -0.4 over six with it. It was not adopted.

**Cost.** By `plan`, for 300 million nodes with 256 features on 64 workers:

| Per worker | Hidden 64 | Hidden 256 |
|---|---|---|
| Memory | From 16 to 27 GB | From 33 to 72 GB |
| Checkpoint | From 1.0 to 2.0 GB | From 3.9 to 7.8 GB |
| Rows sent in a stale step | From 32 to 245 MB | From 123 to 980 MB |
| Stale step | From 0.06 to 0.20 s | From 0.40 to 0.86 s |

On 5 million nodes and 16 workers, a job took 98 to 108 s with bf16 and 4-bit rows, and 148 to 159 s with fp32 and the synchronous start, against 56 to 57 s for 0.2.0. [The final timing](../docs/benchmarks.md) is a separate run, in which both were faster.

**Still open** where a user asks for `--precision bf16` or fewer `--wire-bits`. Over 10 seeds of the tree, which now [stays synchronous](damping-costs-generalization.md), the worst gaps are -2.9 with bf16, -2.9 with 4 bits, and -1.5 for fp32 on another worker count.

**Tried and failed: [int8's measurement](bugs/quorum-and-int8.md#int8-lost-up-to-69-points-on-ordinary-data) and fallback.**

- **The error does not predict the miss.** Measured on one partition, bf16 stayed within int8's limits on both seeds that miss (gradient errors of 0.22 and 0.23). It exceeded them on five of the eight that do not, and never before step 225.
- **A fallback comes too late.** With fp32 and 32 bits from step 5 on, the worst gaps were still -2.8 and -3.2.

Only fp32 from the first step avoids it, with the memory that these flags are meant to save.

**Tests.** `test_defaults.py` and `JobConfigTest.JobsDefaultToFp32AndUnroundedRows`. `test_rounding_sensitivity.py` passes with the defaults, and is expected to fail with the former ones. One job of each pair in the promise checker keeps those.
