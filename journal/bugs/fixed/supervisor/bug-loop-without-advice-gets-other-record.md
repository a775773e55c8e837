# A loop that never got advice was measured with another loop's blocks

Case: `loop-without-advice-gets-other-record`. **Found by** a tester of the fixes to the accounts and savings. A log with such a loop, and without one of two advised loops, gave a saving of 17.8% instead of 33.1%. Release 0.4.0 did not have this fault.

**Cause.** The absent loop's record was taken for a former name of the only series without a record.

**Fix.** In a log of several series, a series continues a trial's record only if it has a record of its own.

**Cost.** In such a log, a renamed loop counts again once it has run under its new name. The night still keeps rows that may be advised out of the own controller's.

**Test.** `a_loop_without_advice_gets_no_record_of_a_loop_that_the_log_lacks`.
