# A coordinator copied a damaged list of machines from the store

**Found by** a review of the store's checksums, as a lead.

**Symptom.** Only a read of the whole store is verified. A flipped bit in the list would thus reach the coordinator's file `machine_list`, under a valid checksum. With a raised version, that copy would never be updated, and would later pass for a rollback.

**Fix.** The list is stored with a checksum, and a list that fails it is not copied. Release 0.2.0 stores none.

**Test.** `RunningJobTest.DamagedMachineListIsNotCopiedFromTheStore`.
