# Recording an optional tag dropped the history

Case: `optional-tag-drops-history`. **Found by** a tester of release 0.2.0.

**Symptom.** `control` recorded 40 rows with an optional reward input or action that the historian lacks. Import then gave 38
transitions instead of 19,975, with exit status 0. The files stayed intact.

**Cause.** One value made a column present. The rule that a column on under half of the rows is absent covered only optional
observations.

**Fix.** The rule covers every optional column that a transition needs: also actions, and the inputs of the reward, of `running` and of
other expressions. Only rows of the running plant count, since a setpoint or a meter may be blank all summer. A column that only a
constraint reads drops no transition, and stays present. The rule was later [narrowed to tags that no export has](bug-sparse-optional-input.md).

**Test.** `an_optional_tag_that_the_export_lacks_drops_no_transition`. Two tests beside it cover the blank summer and the constraint.

**Cost.** A new optional actuator is not controlled until half of the rows have it, or its tag is given under `[format.columns]`.
