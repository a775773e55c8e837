# The leader created a lost archive again on its own disk

**Symptom.** When the directory of a `file://` archive disappeared, as with a lost mount, the leader could create it again within 15 ms, fill it, and report the archive as current.
On separate machines, it would then confirm changes that only its own disk had archived, and the real archive would lack them.

**Found by** the first [campaign with 2,000 sites](../../../measurements/promise-check-at-2000-sites.md), in which the leader writes almost all the time.
The scenario `lose_archive` had deleted such a directory as a matter of course, and small campaigns rarely hit the window.

**Cause.** Each write tested for the directory, and then called `object_store`, which creates all missing parents.

**Options.** A second test after the write cannot tell whether the directory is new. A descriptor of the directory would keep the mount busy, and `object_store` cannot use one.

**Fix.** The archive writes its files itself, and creates each subdirectory only inside an existing one. The earlier test is gone, and so is the scenario's deletion.

**Test.** `write_does_not_create_a_directory_that_disappears_during_it`.
