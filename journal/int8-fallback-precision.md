# int8 fell back to a precision that was also too low

**Found by** the study of [the default rounding](default-rounding.md).

**Symptom.** With a count column beside embeddings, an int8 job left int8 at step 1 and still ended up to 1.2 points behind.

**Cause.** It continued in bf16 with rounded rows. The inputs that int8 does not suit, such as uneven columns, sparse features and an input projection, are those on which bf16 lost most.

**Fix.** An int8 job exchanges 32-bit rows by default. It is then checked against fp32, and evaluates and falls back in fp32. With fewer bits it keeps bf16, so a job that 0.2.0 started needs no more memory.

That alone left the worst of six seeds at -1.3. With the synchronous start, their mean and worst gap are -0.1 and -0.8, against -0.3 and -1.0 with bf16.

**Cost.** Such a job needs the memory of fp32. `bf16_partition_count` keeps its name and counts both fallbacks.

**Tests.** `Int8CheckTest`. `SageTest` and `NetworkTest` run int8 beside both types.
