# Reduced formats in stale steps as the default

**Problem.** [Rounding every step](default-rounding.md) cost points on unstable jobs, so the default had become fp32 with 32-bit rows. A stale row already has a far larger error than rounding adds, and only jobs with a stable start use any.

**The wire alone.** On 48 jobs that use stale rows, with hidden 32 and dropout 0 or 0.1, 8-bit rows changed the mean final gap from +0.07 to +0.08 points, the worst gap at any fifth step from -0.88 to -0.90, and the mean count of fresh steps from 174 to 171 of 400.
