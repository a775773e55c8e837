# In a fleet of 1,000 sites, an agent never resumed a broken upload

Case: `large-fleet-upload-never-resumes`. **Found by** a tester of the changes for overload. On 50 kbit/s with a reset every 6 s, an agent sent 500 kB without a receipt. It was never released.

**Cause.** Such a site repeated its patch after every failure, so that a busy node would not get whole files. A node keeps no part of a patch, so nothing could be resumed.

**Fix.** After two patches that failed for another cause than `busy`, the site sends the whole file. One is not enough, since a change of the leader fails every patch in flight once.

**Test.** `test_upload_resumes_after_broken_connections`.
