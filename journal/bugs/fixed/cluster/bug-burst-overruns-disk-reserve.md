# A burst of uploads overruns the disk reserve

Case `burst-overruns-disk-reserve`, found by a tester of release 0.2.0.

- **Symptom:** a replica with room for five uploads admitted up to eight simultaneous ones.
- **Cause:** the test for free space and the reservation were not atomic. Also, bytes stopped counting as reserved when
  they were buffered, before the disk had them, and the reservation was read after the free space.
- **Fix:** one lock covers the test and the reservation, bytes count until they are written, and the reservation is read first.
- **Tests:** `simultaneous_writers_do_not_reserve_the_same_space` and `buffered_bytes_stay_reserved_until_they_are_written`.
- **Cost:** a node creates its staging files one at a time. The effect on speed was not measured.
