# `control` stayed active without control of the plant

Cases: K17 (`write-not-verified`, `second-writer`, `namespace-index-change`, `opc-ua-server-state`, `restart-ends-fallback`,
`sentinel-between-steps`), K18. **Found by** a tester of release 0.2.0.

**How it showed.** `active` stayed 1 after a clamped write, beside a second writer, at another loop, on a stopped server, in a
fallback or on a stale feed.

**Cause.** Writes were not read back, and those conditions were neither checked nor stored.

**Fix.** Already fixed; see [the connection's entry](../../../decisions/site/plant-connection.md).

**Test.** `tests/control/test_outputs.py`, `test_a_namespace_index_with_another_uri_is_refused_also_after_a_restart`,
`test_a_server_that_is_not_running_returns_control`, `test_a_restart_does_not_end_the_fallback_period`,
`test_a_missing_value_marker_or_a_value_out_of_range_returns_control_within_a_poll`,
`test_a_stale_feed_returns_control_without_a_clock_tag`.

**Cost.** Outputs must be readable.
