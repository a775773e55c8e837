# An existing plant page stayed readable (existing-plant-page-stays-readable)

Found by a tester of the unreleased 0.3.0.

**Symptom.** `dashboard --output` kept mode 0644.

**Cause.** `OpenOptions::mode` applies only to a new file.

**Fix.** The command sets a regular file's mode before writing.

**Test.** `tests/test_file_modes.py`.

**Cost.** A page that belongs to another user is refused.
