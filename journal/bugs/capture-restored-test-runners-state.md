# A capture restored the state of the test runner

**Found** by repeated runs of the test suite. Most runs of one selection ended with an internal error of pytest-xdist, "list.remove(x): x not in list", and some ran a test twice.

**Cause.** `export_model` restores all Python state that a module can reach. pytest rewrites an `assert` in `forward` to use its own modules, through which the walk reached pytest's configuration. That holds the worker's queue of tests, which another thread changes. A probe showed the path to the configuration; that the restored queue caused the error is an inference.

**Wrong guess.** A test that forks.

**Fix.** The walk follows only global names that are identifiers, and so can occur in the user's source.

**Open.** A change that another thread makes to any reachable object during an export is still refused or undone, and `test_change_of_another_thread_outlasts_an_export` is expected to fail. Python does not record which thread wrote an attribute or an item. These designs were rejected without an implementation:

| Design | Fault |
|---|---|
| Restore only the module's own objects, or only values that hold a traced tensor | A global cache would keep the sample graph's node count, and the user's next pass would be wrong. |
| Refuse if another thread can reach the state | A notebook's threads reach every variable. |
| Capture in a forked process | A fork of a process with threads may deadlock in OpenMP or autograd, and that is the very case. |
| Capture a copy | [A copy](copied-hook-wrote-outside-the-copy.md) shares the global objects. |

**Test.** `test_rewritten_assertion_does_not_lead_to_the_state_of_the_test_runner`.
