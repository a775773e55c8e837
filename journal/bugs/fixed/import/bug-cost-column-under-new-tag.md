# A price left the site after its tag changed (`cost-leaks-after-tag-rename`)

Found by a tester of release 0.2.0.

**Symptom.** With `share_costs = false`, a later task observed the fuel price and the site uploaded its mean. The plant had renamed
the tag, or entered the constant after the first night.

**Cause.** Only a column's current tag was compared with `cost_columns`, which held only what the plant supplied on the first night.

**Fix.** The name and every tag of a column are compared with the name and every tag of each cost column. Each run adds new tags to
the record, since a later `site.toml` cannot map a column that its task has dropped. The record also holds the inputs with a
default that only the reward uses. A record of 0.2.0 gains those at the next run that uses them so.

**Tests.** `test_cost_column_stays_private_under_its_new_tag`, `test_price_entered_after_the_first_run_stays_private`.

**Cost.** None.
