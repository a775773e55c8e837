# `init` drafted limits and units that were wrong

Cases: `init-limit-examples-in-task-unit`, `init-guesses-wrong-unit`. **Found by** a tester of release 0.2.0.

**How it showed.** A Legionella limit of 60 °C was drafted as 60 for a plant in °F. A pressure in mbar was declared as kPa without
a question.

**Cause.** The examples were not converted, and the guess considered only some of the known units.

**Fix.** Examples use the column's drafted unit, and have no number while that is open. A unit is drafted only if no other known
one fits.

**Test.** `test_limit_examples_are_in_the_plants_units`,
`test_a_unit_that_the_range_does_not_settle_is_a_question_and_gives_no_limit_example`.

**Cost.** Most pressures without a stated unit become a question.
