# Reading step records took gigabytes in the leader, and failed for large models

**Found by** independent tests of the API and of the clients.

**Symptom.** One request for a piece of 32 MiB of empty records raised the leader's peak by 4.3 GiB, and 20 requests for a model of 130 MiB by 3.4 GiB. Above 256 MiB, `/steps` refused the piece and `/history` was silently empty.

**Cause.** Each request downloaded and parsed the whole piece, with its tensors. The size limit was the only protection.

**Fix.** `download_model_state` streams the piece in chunks of 4 MiB through `scan_model_state`, which skips the arrays and visits one record at a time. The size limit is gone. The two cases now raise the peak by 6 and 182 MiB.

Skipping the arrays without downloading them would be cheaper, but the checksum covers the whole file, and a damaged record would be a wrong answer.

**Cost.** A page of the latest steps still transfers the whole model piece, now also above 256 MiB.

**Test.** `test_the_leader_reads_the_records_of_a_large_state_in_little_memory`.
