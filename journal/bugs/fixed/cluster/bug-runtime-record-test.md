# The runtime record's corruption test failed now and then

Found by a developer, in one run of the crate's tests.

`record_is_valid_only_in_its_file_and_for_its_directory` flipped the file's last byte. A record is rewritten in place, and
its checksum is a variable-length integer, so that byte can be left over from a longer record and is then never read. The
test now flips the record's own last byte. The product did not change.
