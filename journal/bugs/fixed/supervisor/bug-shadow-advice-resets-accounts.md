# One row of a shadow process erased the accounts

Case: `shadow-advice-resets-accounts`. **Found by** a tester of the plant's live advice. `advise --live --shadow` without the site's config ended the pause of the real advice.

**Cause.** The shadow process recorded its parameters in the shared journal, and any other `equipment_changed`, even none, reset the accounts.

**Fix.** Shadow mode has its own files. For any process, only a date at least 23 hours after the recorded one resets the accounts, so neither removing the key nor another time zone does. [The decision](../../../decisions/supervisor/account-inputs.md) has the alternatives.

**Cost.** Time in shadow mode refills no account of real advice, and what it has learned about the sensors starts anew with real advice.

**Test.** `only_a_later_equipment_change_resets_the_accounts`.
