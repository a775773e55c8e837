# After an expression was reformatted, a changed task released a worse policy

**Found by** a tester of the fix for [a release after a restore](../cluster/bug-forbidden-release-after-restore.md), which exposed it. It was never released.

**How it showed.** Under the fleet check, an observation's `a-b` became `a - b`. After a later change of the discount, a policy that scored -0.948
replaced one that scored -0.833, without a comparison.

**Cause.** The task's hash ignores whitespace, but the comparison of two tasks' columns and rewards did not. A model keeps the text of its first night.

**Fix.** `describe_variable` and `has_same_objective` remove whitespace. An edit that also changes something else now inherits the policy too.

**Test.** `whitespace_in_expressions_changes_neither_the_columns_nor_the_objective`.

**Cost.** None.
