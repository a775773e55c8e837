# A site's audit accepted an upload from a copy of its key

Case: `audit-accepts-foreign-upload`. Found by a tester of the site agent.

**Symptom.** A copy of the credentials uploaded once from another log. The site's audit passed, and its agent then recorded that receipt as its own.

**Cause.** The audit compared the cluster's lists with receipts, which also come from the cluster.

**Fix.** The agent appends each upload's round and hash to `sent-uploads.txt` before it fills its outbox. From that file's first round on, the audit accepts no other upload.

**Test.** `test_audit_names_an_upload_from_a_copy_of_the_key`.

**Cost.** Two fsyncs and 140 bytes per round. After the restore of an older backup, even one later upload needs `--from`.
