# Errors quoted a source's token and a proxy's password

Case: `errors-quote-passwords`. **Found by** a tester of the guards, in 0.4.0.

**Symptom.** A token in a path, one before `;`, a `NAME=value` as the program, and a misplaced `proxy` were printed.

**Cause.** Arguments were split at only some separators, and the deserializer quotes a value.

**Fix.** Each alphanumeric part of an argument is hidden too, a program's name ends at `=`, and a config's error hides a URL with a login.

**Test.** `test_errors_quote_no_part_of_a_secret`.
