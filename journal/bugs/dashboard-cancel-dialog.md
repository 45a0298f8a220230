# The cancel dialog offered to keep a job that was being cancelled

**Found by** an independent test of the dashboard.

**Symptom.** "Keep the job" only closed the dialog. At the width of a phone, its buttons also touched.

**Cause.** The dialog ignored `pending_stop`, and wrapped buttons had no margin.

**Fix.** It says that a cancellation is under way, and offers only to close or to cancel without saving.

**Test.** `test_dialog_of_a_pending_cancellation_does_not_offer_to_keep_the_job` and `test_buttons_of_the_dialog_do_not_touch_on_a_phone`.
