# One function decides how a job continues

**Problem.** Five places decided whether a job had stopped and which model it returns: the trainer, the leader's `resume`, the CLI's `--resume-from`, the export and `status`. Each inferred it from the present settings and `stopped_early`. Release 0.3.0 fixed such bugs one by one, and independent tests then found four more: [two wrong summaries](bugs/jobs.md#two-summaries-are-wrong-after-a-change-of-the-stopping-rule), [a refused replay](bugs/jobs.md#the-replay-of-an-unfinished-job-claimed-to-have-reached-its-target), and a second Slurm job that reported a learning rate of 0.0001 with the weights of 0.01.

**Cause.** A checkpoint said neither which settings had computed it nor which weights its `final_metrics` describe. Its manifest cannot say so: a backup has the job's pending settings on purpose.

**Decision.** `ModelState` records `applied_settings` and `result_model`. `plan_continuation` maps settings and facts to a stop reason, a result model, comparability and a refusal. The export reads `result_model`, after the trainer's own restoration if the manifest is not final.

| Option | Outcome |
|---|---|
| Add `early_stopping_evaluations` to the arithmetic hash | Not built. A hash cannot tell a raised limit, which keeps a job comparable, from a lowered one, and the CLI cannot compute it. |
| Record the longest plateau, so that a lowered limit stays comparable if it never applied | Not built. `digest_comparable` promises only "true only if". |
| Accept an unused learning rate, and report the one that was used | Not built. A sweep would succeed with equal models under different names. |
| Refuse every changed setting of a job that takes no step | Too strict. An added rule may end an unfinished job at once, `--early-stopping-evaluations 0` selects a whitened job's last model, and `--threads` computes the results. |
| Let the leader read an uploaded model state | Not built. It has up to 2 GiB. The CLI checks before the upload, and the workers check again, which fails a job that only the API or `resume` admitted. |
| Store the task in the checkpoint | Needless. The keys of `best_metrics` determine it, also in checkpoints of earlier releases. |

**Tests.** `tests/training/continuation_test.cc` continues every checkpoint of 54 settings with each of the 54, for two optimizers, and compares with the undisturbed job. `tests/e2e/continuation/test_routes.py` runs four stopping rules by seven routes.

## The rules

| Change | If the job takes a further step | If it does not |
|---|---|---|
| None | It ends as if undisturbed | `--resume-from` restores the results |
| More `--steps` | The final evaluation is undone, so it stops where a longer job would have | Refused if it had stopped early. To train on, pass `--resume-from` with another stopping rule |
| `--steps` of the saved step | | It ends there |
| `--learning-rate` | `digest_comparable` becomes false | Refused |
| `--early-stopping-evaluations`, `--target-metric` | `digest_comparable` becomes false, unless early stopping is only relaxed, or is disabled without having kept the job synchronous | Refused, unless the new rule ends a job that would have trained on, or changes whether a whitened job returns its best model |

Only the workers can find that the stopping rule ends an extension by `resume` at once, or check a checkpoint that the API uploaded. The job then fails with the refusal, and keeps its checkpoint.

For a checkpoint of release 0.3.0 or earlier, the workers take the settings of the last step from its manifest. Its restored result keeps the averaged weights that those releases returned.
