# After a change of `reward_unit`, the report had each month twice

Case: `corrected-reward-unit-reports-saving-twice`. **Found by** a tester of the clients.

**Symptom.** One site's February appeared in EUR and in DKK.

**Cause.** The cluster keeps a quantity by its name and unit, so that no month vanishes, and the report listed both.

**Fix.** A site's month counts only in the unit that it sent last. The ledger is unchanged, and a renamed metric keeps its earlier months under the earlier name.

**Test.** `test_month_in_a_corrected_unit_is_reported_once`.
