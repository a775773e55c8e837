# A node without free file descriptors refused a run with a final error

Case: `exhausted-descriptors-final-400`. **Found by** a tester of the core as a lead, and reproduced by another.

**Symptom.** With 300 idle connections and a limit of 256 descriptors, `POST /v1/runs` got 400, so the client tried no other node. The same request succeeded later.

**Cause.** Every failure to read task.toml counted as invalid input.

**Fix.** A lack of descriptors or memory, and an I/O error, give 503. A missing or malformed file still gives 400. Failures to load the reference log or check are unchanged.

**Test.** `only_a_fault_of_the_node_is_retryable`. **Cost.** None.
