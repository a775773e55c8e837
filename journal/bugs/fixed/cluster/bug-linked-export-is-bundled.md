# A linked export in another format was bundled with the task

**Found by** a tester of the fixes, as a lead.

**Symptom.** A file in the task's directory, such as `exports/2023.xls`, to which a site's log directory linked, was in the bundle that viewers can download.

**Cause.** [An earlier fix](bug-site-link-removes-simulator-input.md) hid a link's target only if it had an extension that the import reads.

**Fix.** Every linked file is private, unless the reference command names it.

**Test.** `bundle_omits_a_linked_export_whatever_its_name`.

**Cost.** A simulator's input that a site links to, and the command does not name, is left out.
