# `recover --abandon` left the attached archive sealed under another path

Case: `abandon-leaves-seal-under-other-path`. **Found by** a tester of the operator's tools.

**Symptom.** With an unreachable archive, the command succeeded, and the archive never caught up.

**Cause.** It [may leave the seal of a copy](bug-deleted-archive-copy-blocks-abandon.md), and took any other URL for one.

**Fix.** The nodes' archive must also be current. Otherwise the command fails, and can be repeated.

**Test.** `test_abandonment_fails_while_the_attached_archive_is_unreachable_under_another_path`.
