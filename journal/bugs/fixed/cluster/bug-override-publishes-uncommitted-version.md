# An override gave a published version a second hash (override-publishes-uncommitted-version)

Found by a tester of the unreleased 0.3.0. Release 0.2.0 has it too.

**Symptom.** A leader was cut off during its reference check. The others published versions 4 to 6 and then lost their disks. After
`override-quorum` on the old leader, the ledger had another version 4 than every site, and refused their history.

**Cause.** The override, like the restore of a `consensus.replaced-*` directory, applied the whole log, including the publication that
the isolated leader had appended and never committed.

**Fix.** `list_recoverable_entries` blanks a publication unless a later proposal comes from a node that had applied it. The driver
proposes its next command at once, so only the log's last moments lack that proof. Other commands stay, since an acknowledged one can
end the log for hours. An uncommitted release had the same flaw, and hid a withdrawal with its number: the sites' later one now replaces it.

**Rejected.** Replacing the version when a site returns another. If those sites are silent, a forced restore keeps the second hash.

**Tests.** `override_omits_a_publication_unless_it_is_known_to_be_committed` and
`returned_withdrawal_replaces_an_uncommitted_release_with_its_number`.

**Cost.** A committed publication at the very end of the log returns from the sites without its upload list, as if the survivor lagged by one entry.
A second tester measured it: with a kill within 4 ms of a publication, an override dropped that logged version, which no operator had read,
in 19 of 85 runs, against 0 of 78 before the fix.
