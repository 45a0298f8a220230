# The Python client did not retry a proxy's 502 or 504

Found by an independent test of the clients. One such reply with a JSON body ended `wait_for_success`.

**Cause.** Only 503 and bodies that are not JSON counted as unavailable.

**Fix.** It retries 502 to 504, as the commands do, and accepts any JSON value as an error's body. It has no cost.

**Test.** `test_query_is_retried_after_the_json_error_of_a_proxy`.
