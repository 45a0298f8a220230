# Stale rows only on evidence

## Problem

A job became stale unless one of four rules objected, and each release found another kind of job that missed: [late instability](bugs/late-instability-missed-accuracy.md), and [weight decay](bugs/weight-decay-lost-accuracy.md) after it. A rule for each kind does not converge.

## Decision

The evidence that [ended the start early](early-end-of-start.md) is now the only way out of it: no update after the first 8 raised the loss, and the validation loss is within 5% of the training loss. An independent study of 190 default jobs of 0.4.0 proposed this. Of its 98 jobs with stale rows, 16 missed at some last step. With this test, 30 would have stayed stale, and one of those missed, by 1.04.

That replaces three rules: the limit of 3% on one update's rise, the plateau that overfitting hides, and the special case of a rising loss with denoised rows. The rules on plateaus, dropout noise and running statistics remain, because such jobs can have both kinds of evidence.

A graph without validation nodes gives no evidence, so its jobs stay synchronous.

## Cost

Most jobs on small graphs now stay synchronous. Tests of stale rows, damping and averaging on such graphs set `--synchronous-steps`.

## What it does not fix

The narrow captured GAT on `relay-ring` has both kinds of evidence, and still ends 1.03 and 1.13 points behind on the validation and test splits with seed 3.

An independent test of this change found a GIN of width 16 on 100,000 nodes whose loss happened not to rise before step 64 with one of four seeds. It ended 1.10 points behind, while its reference moves by 2.5 points with the worker count. Untried: no early end for GIN.

## The main job

`bench/main_job.sh --nodes 2000000 --seed 41077` has the same digest as with 0.4.0, 335 stale steps, and 95.90% against 95.91% synchronous. Three alternating runs took 49.3, 49.3 and 48.8 s, against 49.9, 49.2 and 48.9 s with 0.4.0. Synchronous training took 56.7 s.
