# A fault campaign read the lease of an earlier cluster

**Found by** the second of two CI runs on one machine: `fleet` failed with "too many values to unpack" in `read_leased_versions`.

**Cause.** A site's lease directory in `/dev/shm` is named by the path of its data directory, and pytest reuses the path of a run that passed.
The campaigns never deleted that directory, so it held the leases of two clusters. The product reads only its own cluster's file, and had no fault.

**Fix.** A campaign deletes the directory when it creates a site, and when it ends.

**Test.** The `fleet` campaign, twice with one `--basetemp`.
