# The plant's page denied that an upload holds money

**Symptom.** The page said "no amount of money", while the upload held the mean of `electricity_price`.

**Fix.** The page has the exception of [the manual](../../../../docs/security.md#what-leaves-a-site). It is unconditional, since a task need not
declare which observation is a price.

**Test.** `test_plant_page_admits_that_an_upload_summarizes_an_observed_price`.
