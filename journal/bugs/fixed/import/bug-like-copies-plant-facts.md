# `init --like` copied one plant's statements to all others

Case: `like-copies-plant-facts`. Found by a tester who followed the manual.

**Symptom.** The config of a 34 MW plant got a 2.4 MW plant's `meter_verified`, `share_costs`, constants and limits.

**Cause.** The copy removed a list of keys, which lacked these.

**Fix.** It keeps a list of keys instead: the format and the two directories. Each value that the task needs from a site, and that no log gives, is a question.

**Test.** `test_opaque_tags_are_answered_once_for_all_sites_with_that_export`.

**Cost.** With the heating template, each plant has four values to enter.
