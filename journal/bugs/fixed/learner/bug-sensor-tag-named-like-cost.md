# A sensor's tag with a cost's name stopped training (derived-input-name-stops-training, shared-reward-tag-stops-training)

Found by a tester of the unreleased 0.3.0.

**Symptom.** From the second run on, a site refused its unchanged first task as using a cost column.

**Cause.** A derived input's name, or a reward's tag, was recorded as a cost although an observation read a tag of that name.

**Fix.** `shared-columns.json` also records the tags that accepted tasks read outside the reward, and those never count as costs.

**Test.** `tests/operations/test_shared_tags.py`.

**Cost.** A new optional field. A record of 0.2.0 with a shared reward tag still needs the edit that the error names.
