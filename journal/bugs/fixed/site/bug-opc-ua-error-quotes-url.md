# An OPC UA source's error quoted its URL

Case: `opc-ua-error-quotes-url`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** The path of the URL was in the message.

**Cause.** The message was written for `control`.

**Fix.** It names the key instead.

**Test.** `test_errors_quote_no_part_of_a_secret`.
