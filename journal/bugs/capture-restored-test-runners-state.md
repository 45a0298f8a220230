# A capture restored the state of the test runner

**Found** by repeated runs of the test suite. Most runs of one selection ended with an internal error of pytest-xdist, "list.remove(x): x not in list", and some ran a test twice.

**Cause.** `export_model` restores all Python state that a module can reach. pytest rewrites an `assert` in `forward` to use its own modules, through which the walk reached pytest's configuration. That holds the worker's queue of tests, which another thread changes. A probe showed the path to the configuration; that the restored queue caused the error is an inference.

**Wrong guess.** A test that forks.

**Fix.** The walk follows only global names that are identifiers, and so can occur in the user's source.

**Open.** A change that another thread makes to any reachable object during an export is still refused or undone, and `test_change_of_another_thread_outlasts_an_export` is expected to fail. Python does not record which thread wrote an attribute or an item. The first two designs were tried as prototypes against the 39 tests of Python state, and the others rejected without one:

| Design | Fault |
|---|---|
| Restore only what the module reaches without global variables and closures | It passed that test, but no longer refused three kinds of counter, which a program would freeze. |
| Restore only objects that a profile hook saw in the exporting thread's frames | It still undid the change, because `forward` names that object too. It also failed the tests of counters in a class and in a namespace. |
| Refuse if another thread can reach the state | A notebook's threads reach every variable. |
| Capture in a forked process | A fork of a process with threads may deadlock in OpenMP or autograd, and that is the very case. |
| Capture a copy | [A copy](copied-hook-wrote-outside-the-copy.md) shares the global objects. |

**Test.** `test_rewritten_assertion_does_not_lead_to_the_state_of_the_test_runner`.
