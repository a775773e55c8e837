# A link to a config of `local` reported no policy

**Found by** a tester of the fixes to reports and import. A regression of 3a4ce9a; 0.2.0 works.

**Symptom.** Through a symbolic link to `OUT/state/sites/SITE/site.toml`, `policy show` printed "No policy is installed", and `policy withdraw` failed.

**Cause.** 3a4ce9a made the directories in these configs relative, and relative paths start at the link's directory. The replicas' configs had the same mistake.

**Fix.** `local` starts its configs with a fixed comment line, and `resolve_config_path` follows a link only to such a file.

**Rejected.** Following every link would move the directories of a user's config that works in 0.2.0. Choosing the directory that exists would select other data while a disk is unmounted.

**Tests.** `test_link_to_a_site_config_acts_on_its_target`. The control is `paths_in_a_linked_config_of_a_user_start_at_the_link`.

**Cost.** A hard link or a copy of only the config still refers to the directories beside it.
