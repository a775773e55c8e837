# The pages omitted a plant's hold, and called a stalled round running

**Symptom.** A held plant read "Adopted", and left the estimated saving at the next release. A round whose plants were online but could not
train read "Running".

**Cause.** `PolicyState` stored the hold only with an earlier release, and the saving counted one exact state. The stall counted connections.

**Fix.** The hold is a field of its own. Every adopted policy counts unless the alliance took its release back, and the page says how many are of
an earlier release. A round is stalled if the reported and the able plants are fewer than its quorum. Each refused round names its missing plants.

**Tests.** `test_held_plant_is_shown_and_counts_until_its_release_is_taken_back` and `test_round_whose_plants_cannot_train_is_stalled_and_names_them`.
