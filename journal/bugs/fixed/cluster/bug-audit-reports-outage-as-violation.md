# `audit` reported an outage as broken promises

**Found by** a tester of the core. 0.2.0 has it too.

**How it showed.** All replicas were down for 15 s while the audit downloaded the models. It listed 14 violations, and the next audit none.

**Cause.** `check_models` took every error but `not_found` for a violation.

**Fix.** If no replica answers, the audit ends with that error, as it does for the upload lists. A model with a wrong hash remains a violation.

**Regression.** A tester of that fix found `audit-calls-lost-model-an-outage`. With one replica down, a model that the other two had lost ended the audit without a report:
`not_found` needs every node's reply, so they answer `unavailable`. That reply from a node in a quorum is a violation again. Earlier builds send the same message.

**Tests.** `test_outage_during_the_model_downloads_is_no_violation` and `model_that_the_running_majority_has_lost_is_no_download_outage`.

**Cost.** None.
