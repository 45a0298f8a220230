# A dataset server's maintenance page failed a job

**Found by** an independent test of the clients.

**Symptom.** A recovery failed the job with a damaged dataset.json while the server answered every request with an HTML page and status 200.

**Cause.** Any reply that did not parse counted as damage, and every machine confirmed it.

**Fix.** A reply without the manifest's key `checksum` counts as status 404, which only stalls a job. A second test found that a page that began during the download still failed the job. A damaged range now causes another request for the manifest, and then one more for the range.

A third test found that a round-robin proxy with the page on one backend passes that sequence. The file's first bytes are now requested too. If they are HTML, or the replies differ in the file's size, the range is no evidence of damage.

**Tests.** `HttpSourceTest.DoesNotReportAMaintenancePageAsDamage` and `RecognizesAMaintenancePageWhicheverBackendAnswersNext`.
